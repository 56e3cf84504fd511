//! Limits hedged requests to a share of all requests, so that hedging cannot feed an overload.

use parking_lot::Mutex;
use tokio::time::Instant;

/// The time constant of the count of recent reads.
const READ_HISTORY_SECONDS: f64 = 10.0;

/// A token bucket that requests fill and hedges drain.
pub(crate) struct HedgeBudget {
    hedges_per_request: f64,
    max_token_count: f64,
    token_count: Mutex<f64>,
}

impl HedgeBudget {
    pub(crate) fn new(hedges_per_request: f64, max_token_count: f64) -> Self {
        Self {
            hedges_per_request,
            max_token_count,
            token_count: Mutex::new(max_token_count),
        }
    }

    pub(crate) fn record_request(&self) {
        let mut token_count = self.token_count.lock();
        *token_count = self
            .max_token_count
            .min(*token_count + self.hedges_per_request);
    }

    pub(crate) fn try_take_token(&self) -> bool {
        self.try_take_token_of_burst(self.max_token_count)
    }

    /// Fails if the bucket would then lack more than `burst_count` tokens.
    fn try_take_token_of_burst(&self, burst_count: f64) -> bool {
        let mut token_count = self.token_count.lock();
        let has_token = *token_count >= 1.0 + (self.max_token_count - burst_count).max(0.0);
        if has_token {
            *token_count -= 1.0;
        }
        has_token
    }
}

/// A [`HedgeBudget`] whose burst is one token and the share of the process's recent reads. The full bursts
/// of a job's many mounts, each with one reader, would be a multiple of their reads.
pub(crate) struct ReadHedgeBudget {
    tokens: HedgeBudget,
    /// With exponential decay, and the time of that value.
    recent_read_count: Mutex<(f64, Instant)>,
}

impl ReadHedgeBudget {
    pub(crate) fn new(hedges_per_read: f64, max_token_count: f64) -> Self {
        Self {
            tokens: HedgeBudget::new(hedges_per_read, max_token_count),
            recent_read_count: Mutex::new((0.0, Instant::now())),
        }
    }

    /// Adds `read_count` to the recent reads, and returns their count.
    fn add_recent_reads(&self, read_count: f64) -> f64 {
        let (count, time) = &mut *self.recent_read_count.lock();
        let now = Instant::now();
        let age = now - std::mem::replace(time, now);
        *count = *count * (-age.as_secs_f64() / READ_HISTORY_SECONDS).exp() + read_count;
        *count
    }

    pub(crate) fn record_start(&self) {
        self.add_recent_reads(1.0);
    }

    /// Only such reads refill the bucket.
    pub(crate) fn record_unqueued_read(&self) {
        self.tokens.record_request();
    }

    pub(crate) fn try_take_token(&self) -> bool {
        let burst_count = crate::knob("BURST", 1.0) + self.tokens.hedges_per_request * self.add_recent_reads(0.0);
        self.tokens.try_take_token_of_burst(burst_count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hedge_count_follows_share_after_initial_burst() {
        let budget = HedgeBudget::new(0.25, 2.0);
        while budget.try_take_token() {}
        let request_then_hedge = |_: &i32| {
            budget.record_request();
            budget.try_take_token()
        };
        assert_eq!((0..100).filter(request_then_hedge).count(), 25);
    }

    #[tokio::test(start_paused = true)]
    async fn burst_of_hedged_reads_follows_the_recent_reads() {
        for (read_count, pause_seconds, expected) in [(30, 0, 1), (224, 0, 5), (999, 0, 6), (999, 60, 1)] {
            let budget = ReadHedgeBudget::new(0.02, 6.0);
            (0..read_count).for_each(|_| budget.record_start());
            tokio::time::sleep(std::time::Duration::from_secs(pause_seconds)).await;
            let hedge_count = (0..10).filter(|_| budget.try_take_token()).count();
            assert_eq!(hedge_count, expected, "read_count={read_count}");
        }
    }
}
