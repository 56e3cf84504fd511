//! Finds the users whose reads wait for their own computation, and not for the drives.
//!
//! Such a user's demand is bounded, but its data is spread unevenly, so it needs more than half of some
//! drives. It gets a higher weight. A user who then still falls behind stops pausing, and loses that.

use std::collections::BTreeMap;
use std::num::NonZeroU16;

use shinglefs_protocol::share::Requester;
use tokio::time::Instant;

const WEIGHT_FACTOR: NonZeroU16 = NonZeroU16::new(8).unwrap();
/// The time constant of the sums. It outlasts the catching up after a checkpoint.
const HISTORY_SECONDS: f64 = 20.0;
const MIN_PACED_FRACTION: f64 = 0.25;

/// Sums with exponential decay.
struct History {
    paced_bytes: f64,
    total_bytes: f64,
    update_time: Instant,
}

#[derive(Default)]
pub struct PacedUsers(BTreeMap<u32, History>);

impl PacedUsers {
    pub fn record_read(&mut self, uid: u32, length_bytes: u64, is_paced: bool) {
        let now = Instant::now();
        let get_age =
            |history: &History| (now - history.update_time).as_secs_f64() / HISTORY_SECONDS;
        if !self.0.contains_key(&uid) {
            self.0.retain(|_, history| get_age(history) < 3.0);
        }
        let history = self.0.entry(uid).or_insert(History {
            paced_bytes: 0.0,
            total_bytes: 0.0,
            update_time: now,
        });
        let (decay, length_bytes) = ((-get_age(history)).exp(), length_bytes as f64);
        *history = History {
            paced_bytes: history.paced_bytes * decay + if is_paced { length_bytes } else { 0.0 },
            total_bytes: history.total_bytes * decay + length_bytes,
            update_time: now,
        };
    }

    /// Returns `requester` with the weight of its reads.
    pub fn adjust_weight(&self, mut requester: Requester) -> Requester {
        if (self.0.get(&requester.uid))
            .is_some_and(|history| history.paced_bytes > MIN_PACED_FRACTION * history.total_bytes)
        {
            requester.weight = requester.weight.saturating_mul(WEIGHT_FACTOR);
        }
        requester
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn user_keeps_its_weight_through_a_short_backlog_only() {
        let (mut users, mut weights) = (PacedUsers::default(), Vec::new());
        for (seconds, is_paced) in [(5, false), (30, true), (10, false), (30, false)] {
            for _ in 0..seconds {
                users.record_read(1, 1000, is_paced);
                tokio::time::sleep(Duration::from_secs(1)).await;
            }
            weights.push([1, 2].map(|uid| {
                users
                    .adjust_weight(Requester::with_default_weight(uid))
                    .weight
                    .get()
            }));
        }
        assert_eq!(weights, [[100, 100], [800, 100], [800, 100], [100, 100]]);
    }
}
