//! Limits hedged requests to a share of all requests, so that hedging cannot feed an overload.

use parking_lot::Mutex;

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
        let mut token_count = self.token_count.lock();
        let has_token = *token_count >= 1.0;
        if has_token {
            *token_count -= 1.0;
        }
        has_token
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
}
