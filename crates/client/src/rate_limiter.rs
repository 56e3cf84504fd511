//! Holds each limited user's reads and writes to this mount's part of the user's limit.
//!
//! A call waits before it starts, so a limit occupies no drive queue and no buffer, and causes no timeout.

use std::collections::BTreeMap;
use std::num::NonZeroU64;
use std::time::Duration;

use parking_lot::Mutex;
use shinglefs_protocol::share::RateLimit;
use shinglefs_rpc::get_requester;
use tokio::time::{Instant, sleep};

/// An idle user saves the allowance of this time.
const MAX_CREDIT_SECONDS: f64 = 0.1;
/// A waiting call sees a changed limit after this time.
const MAX_SLEEP_SECONDS: f64 = 1.0;

/// Its arrays hold bytes and calls.
struct Account {
    rates: [Option<NonZeroU64>; 2],
    /// A call may start if none is negative.
    balances: [f64; 2],
    update_time: Instant,
}

impl Account {
    /// Returns the seconds until a call may start.
    fn refill_balances(&mut self, now: Instant) -> f64 {
        let elapsed = now - std::mem::replace(&mut self.update_time, now);
        let waits = (self.balances.iter_mut().zip(self.rates)).map(|(balance, rate)| {
            let Some(rate) = rate.map(|rate| rate.get() as f64) else {
                *balance = 0.0;
                return 0.0;
            };
            *balance = (*balance + rate * elapsed.as_secs_f64()).min(rate * MAX_CREDIT_SECONDS);
            -*balance / rate
        });
        waits.fold(0.0, f64::max)
    }
}

#[derive(Default)]
pub(crate) struct RateLimiter(Mutex<BTreeMap<u32, Account>>);

impl RateLimiter {
    /// `limits` is indexed by user id. Other users have none.
    pub fn set_limits(&self, limits: BTreeMap<u32, RateLimit>) {
        let mut accounts = self.0.lock();
        accounts.retain(|uid, _| limits.contains_key(uid));
        for (uid, limit) in limits {
            let rates = [limit.bytes_per_second, limit.calls_per_second];
            let account = accounts.entry(uid).or_insert(Account {
                rates,
                balances: [0.0; 2],
                update_time: Instant::now(),
            });
            account.rates = rates;
        }
    }

    /// Charges a call to the current requester, or returns how long it must wait first.
    pub fn try_admit_call(&self, length_bytes: u64) -> Result<(), Duration> {
        let mut accounts = self.0.lock();
        let Some(account) = get_requester().and_then(|requester| accounts.get_mut(&requester.uid))
        else {
            return Ok(());
        };
        let wait_seconds = account.refill_balances(Instant::now());
        if wait_seconds > 0.0 {
            // The minimum is the resolution of the timer.
            return Err(Duration::from_secs_f64(
                wait_seconds.clamp(1e-3, MAX_SLEEP_SECONDS),
            ));
        }
        account.balances[0] -= length_bytes as f64;
        account.balances[1] -= 1.0;
        Ok(())
    }

    pub async fn admit_call(&self, length_bytes: u64) {
        while let Err(duration) = self.try_admit_call(length_bytes) {
            sleep(duration).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use shinglefs_protocol::share::Requester;
    use shinglefs_rpc::run_for_requester;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn tighter_of_both_limits_paces_only_its_user() {
        let limiter = RateLimiter::default();
        let limit = RateLimit {
            bytes_per_second: NonZeroU64::new(1000),
            calls_per_second: NonZeroU64::new(10),
        };
        limiter.set_limits([(1, limit)].into());
        for (uid, length_bytes, expected_seconds) in [(1, 1, 10.0), (1, 500, 50.0), (2, 500, 0.0)] {
            let start = Instant::now();
            let calls =
                futures::future::join_all((0..101).map(|_| limiter.admit_call(length_bytes)));
            run_for_requester(Some(Requester::with_default_weight(uid)), calls).await;
            assert_eq!(start.elapsed().as_secs_f64().round(), expected_seconds);
        }
    }
}
