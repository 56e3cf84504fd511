//! Chooses the user whose requests get the next stripes: the one with the least recent grants for its weight.
//!
//! A zone takes its appends in the order of their grants, so no drive can let a checkpoint overtake another
//! user's sustained writes. That is decided here.

use std::collections::BTreeMap;
use std::time::Duration;

use shinglefs_protocol::share::Requester;
use tokio::time::Instant;

/// The time constant of the sums. A quiet user goes first until it has had what a sustained one got in this time.
const HISTORY_SECONDS: f64 = 3.0;
/// A request that has waited this long needs no turn. It is below the waits that count as a lack of space.
pub(crate) const MAX_TURN_WAIT: Duration = Duration::from_secs(1);

/// By user id: the granted bytes for each unit of weight with exponential decay, and their time.
#[derive(Default)]
pub(crate) struct UserTurns(BTreeMap<u32, (f64, Instant)>);

impl UserTurns {
    fn get_usage(&self, uid: u32, now: Instant) -> f64 {
        let decay = |time: Instant| (-(now - time).as_secs_f64() / HISTORY_SECONDS).exp();
        self.0
            .get(&uid)
            .map_or(0.0, |&(usage, time)| usage * decay(time))
    }

    pub fn choose_uid(
        &self,
        requesters: impl Iterator<Item = Requester>,
        now: Instant,
    ) -> Option<u32> {
        let uids = std::collections::BTreeSet::from_iter(requesters.map(|requester| requester.uid));
        let usages = uids.into_iter().map(|uid| (uid, self.get_usage(uid, now)));
        Some(usages.min_by(|left, right| left.1.total_cmp(&right.1))?.0)
    }

    /// Whether `uid` has had under half as much as another user.
    pub fn is_quiet(&self, uid: u32, now: Instant) -> bool {
        let usage = self.get_usage(uid, now);
        (self.0.keys()).any(|&other| self.get_usage(other, now) > 2.0 * usage)
    }

    pub fn record_grant(&mut self, requester: Requester, length_bytes: usize, now: Instant) {
        if !self.0.contains_key(&requester.uid) {
            (self.0).retain(|_, (_, time)| (now - *time).as_secs_f64() < 10.0 * HISTORY_SECONDS);
        }
        let usage = self.get_usage(requester.uid, now)
            + length_bytes as f64 / requester.get_relative_weight();
        self.0.insert(requester.uid, (usage, now));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quiet_user_goes_first_for_a_burst_and_then_by_weight() {
        let (mut turns, mut now) = (UserTurns::default(), Instant::now());
        let users = [(0, 100), (1, 300)].map(|(uid, weight)| Requester {
            uid,
            weight: weight.try_into().unwrap(),
        });
        let mut count_grants = |users: &[Requester], grant_count| {
            let mut counts = [0_u32; 2];
            for _ in 0..grant_count {
                let index = turns.choose_uid(users.iter().copied(), now).unwrap() as usize;
                turns.record_grant(users[index], 1, now);
                counts[index] += 1;
                now += Duration::from_millis(10);
            }
            counts
        };
        count_grants(&users[..1], 1000);
        assert_eq!(count_grants(&users, 100), [0, 100]);
        count_grants(&users, 1000);
        assert!(count_grants(&users, 1000)[0].abs_diff(250_u32) <= 2);
    }
}
