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
/// A request that has waited this long for busy drives needs no turn. It is below the waits that count as
/// a lack of space. Below the lower watermark, turns apply however long a request has waited.
pub(crate) const MAX_TURN_WAIT: Duration = Duration::from_secs(1);
/// Below the lower watermark, a paced request has this multiple of the weight of a sustained one.
const PACED_WEIGHT_FACTOR: f64 = 8.0;

/// The requests that are served together, in arrival order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Turn {
    uid: u32,
    is_sustained: bool,
}

#[derive(Clone, Copy)]
pub(crate) struct TurnUser {
    pub turn: Turn,
    weight: f64,
}

impl TurnUser {
    pub fn new(requester: Requester, is_sustained: bool) -> Self {
        let divisor = if is_sustained {
            PACED_WEIGHT_FACTOR
        } else {
            1.0
        };
        Self {
            turn: Turn {
                uid: requester.uid,
                is_sustained,
            },
            weight: requester.get_relative_weight() / divisor,
        }
    }
}

/// The granted bytes for each unit of weight with exponential decay, and their time.
#[derive(Default)]
pub(crate) struct UserTurns(BTreeMap<Turn, (f64, Instant)>);

impl UserTurns {
    fn get_usage(&self, turn: Turn, now: Instant) -> f64 {
        let decay = |time: Instant| (-(now - time).as_secs_f64() / HISTORY_SECONDS).exp();
        self.0
            .get(&turn)
            .map_or(0.0, |&(usage, time)| usage * decay(time))
    }

    pub fn choose_turn(&self, turns: impl Iterator<Item = Turn>, now: Instant) -> Option<Turn> {
        let turns = std::collections::BTreeSet::from_iter(turns);
        let usages = turns
            .into_iter()
            .map(|turn| (turn, self.get_usage(turn, now)));
        Some(usages.min_by(|left, right| left.1.total_cmp(&right.1))?.0)
    }

    pub fn record_grant(&mut self, user: TurnUser, length_bytes: usize, now: Instant) {
        if !self.0.contains_key(&user.turn) {
            (self.0).retain(|_, (_, time)| (now - *time).as_secs_f64() < 10.0 * HISTORY_SECONDS);
        }
        let usage = self.get_usage(user.turn, now) + length_bytes as f64 / user.weight;
        self.0.insert(user.turn, (usage, now));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quiet_user_goes_first_for_a_burst_and_then_by_weight() {
        let (mut turns, mut now) = (UserTurns::default(), Instant::now());
        let users = [(0, 100), (1, 300)].map(|(uid, weight)| {
            let weight = weight.try_into().unwrap();
            TurnUser::new(Requester { uid, weight }, false)
        });
        let mut count_grants = |users: &[TurnUser], grant_count| {
            let mut counts = [0_u32; 2];
            for _ in 0..grant_count {
                let turn = turns.choose_turn(users.iter().map(|user| user.turn), now);
                let index = turn.unwrap().uid as usize;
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
