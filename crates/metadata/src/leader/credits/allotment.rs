//! Decides how much of one quota a shard keeps or asks for.
//!
//! Invariant: the allotments of all shards sum to at most the limit. So a shard logs a lower allotment before
//! it reports it, and a higher one only after the root's shard has granted it.

use serde::{Deserialize, Serialize};
use shinglefs_protocol::quota::Amount;

/// What a shard reports about one quota.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Claim {
    /// The most that its usage can reach without another grant.
    pub allotment: Amount,
    /// Its usage, its outstanding credit, and its waiting requests.
    pub need: Amount,
}

/// Asks for a higher allotment. A field that cannot reach `min` stays as it is, so that two shards do not each
/// keep half of what one request needs.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Demand {
    pub min: Amount,
    pub desired: Amount,
}

impl Demand {
    /// Returns the allotment that follows `current`, if the other shards leave `max`.
    pub fn compute_grant(self, current: Amount, max: Amount) -> Amount {
        Amount::from_fields(|get| match get(max) >= get(self.min) {
            true => get(self.desired).min(get(max)).max(get(current)),
            false => get(current),
        })
    }
}

/// One quota as one shard sees it.
#[derive(Clone, Copy, Debug, Default)]
pub struct QuotaShare {
    pub limit: Amount,
    pub allotment: Amount,
    pub local_usage: Amount,
    pub remote_usage: Amount,
    pub outstanding: Amount,
    pub waiting: Amount,
    /// The sum of the other shards' [`Claim::need`].
    pub remote_need: Amount,
}

impl QuotaShare {
    /// Returns what the committed usage leaves.
    pub fn get_headroom(&self) -> Amount {
        self.limit - self.local_usage - self.remote_usage
    }

    fn get_held(&self) -> Amount {
        self.local_usage + self.outstanding
    }

    fn get_need(&self) -> Amount {
        self.get_held() + self.waiting.min_fields(self.get_headroom())
    }

    /// Returns what the shard may grant now.
    pub fn get_grantable(&self) -> Amount {
        self.allotment.min_fields(self.limit - self.remote_usage) - self.get_held()
    }

    /// Returns what no shard needs.
    pub fn get_remainder(&self) -> Amount {
        self.limit - self.remote_need - self.get_need()
    }

    /// Whether unspent credit keeps a write on any shard waiting.
    pub fn is_oversubscribed(&self) -> bool {
        (self.get_need() + self.remote_need).bytes > self.limit.bytes
    }

    /// Whether the requests that wait would not fit beside `added_bytes` of further credit.
    pub fn would_delay_waiters(&self, added_bytes: u64) -> bool {
        let may_have_waiters =
            self.waiting.bytes > 0 || self.remote_need.bytes > self.remote_usage.bytes;
        may_have_waiters
            && (self.get_need() + self.remote_need).bytes + added_bytes > self.limit.bytes
    }

    pub fn get_claim(&self) -> Claim {
        Claim {
            allotment: self.allotment.combine_fields(self.get_held(), u64::max),
            need: self.get_need(),
        }
    }

    /// Returns the allotment to keep, and the demand for more. `min_request` is the smallest that waits.
    ///
    /// Each shard aims at its need plus 1/(2n) of the remainder, within a factor of two. So a shard's spare
    /// shrinks by itself when another needs it, and half of the remainder is free for a burst.
    pub fn plan_allotment(
        &self,
        min_request: Amount,
        shard_count: usize,
    ) -> (Amount, Option<Demand>) {
        let (held, need, remainder) = (self.get_held(), self.get_need(), self.get_remainder());
        let spare = Amount::from_fields(|get| get(remainder) / (2 * shard_count.max(1) as u64));
        let (min, desired) = (held + min_request, need + spare);
        let kept = Amount::from_fields(|get| match get(self.allotment) {
            current if current > get(desired + spare) => get(desired),
            current if current < get(min) && get(remainder) == 0 => current.min(get(held)),
            current => current,
        });
        let threshold = need + Amount::from_fields(|get| get(spare) / 2);
        let is_short = threshold.exceeds_limit(kept.combine_fields(held, u64::max));
        (kept, is_short.then_some(Demand { min, desired }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_share(allotment_bytes: u64, waiting_bytes: u64, remote_bytes: u64) -> QuotaShare {
        QuotaShare {
            limit: Amount::for_bytes(1000),
            allotment: Amount::for_bytes(allotment_bytes),
            waiting: Amount::for_bytes(waiting_bytes),
            remote_need: Amount::for_bytes(remote_bytes),
            ..QuotaShare::default()
        }
    }

    #[test]
    fn idle_shard_gives_up_the_allotment_that_another_needs() {
        let plan =
            |remote_bytes| create_share(250, 0, remote_bytes).plan_allotment(Amount::default(), 2);
        assert_eq!(plan(400), (Amount::for_bytes(250), None));
        assert_eq!(plan(1000), (Amount::default(), None));
    }

    #[test]
    fn one_of_two_rival_requests_gets_its_whole_allotment() {
        let request = Amount::for_bytes(800);
        let (kept, demand) = create_share(250, 800, 800).plan_allotment(request, 2);
        assert_eq!(kept, Amount::default());
        let grant = |max_bytes| (demand.unwrap()).compute_grant(kept, Amount::for_bytes(max_bytes));
        assert_eq!([grant(1000), grant(200)], [request, Amount::default()]);
    }
}
