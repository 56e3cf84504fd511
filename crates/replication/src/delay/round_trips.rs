//! A leader's round trips to its followers, from which it learns that its own link is slow or lossy.
//!
//! A client's calls are serial, so their time follows the mean round trip, whether a constant delay,
//! retransmissions or short outages raise it.

use std::collections::BTreeMap;
use std::time::Duration;

use shinglefs_environment::MovingMean;
use tokio::time::Instant;

use crate::delay::RECENT_DURATION;
use crate::types::ReplicaId;

/// A checkpoint makes about 45 calls in succession on each mount. This delay doubles its time.
pub(crate) const SLOW_ROUND_TRIP: Duration = Duration::from_millis(15);
const USUAL_DURATION: Duration = Duration::from_secs(10);
/// At most two nodes are faulty, so the leader is one of them if more peers than that are slow.
const MAX_FAULTY_PEER_COUNT: usize = 2;

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct RoundTrip {
    pub recent: Duration,
    pub usual: Duration,
}

struct PeerLink {
    recent: MovingMean,
    usual: MovingMean,
    reply_time: Instant,
}

/// The samples of one term.
#[derive(Default)]
pub(crate) struct RoundTrips(BTreeMap<ReplicaId, PeerLink>);

impl RoundTrips {
    /// `round_trip` excludes the time that the peer took, and what the load of this process explains.
    pub fn record_reply(&mut self, peer: ReplicaId, round_trip: Duration) {
        let link = self.0.entry(peer).or_insert_with(|| PeerLink {
            recent: MovingMean::default(),
            // The recent mean of a link that was slow from the start then never seems to have risen.
            usual: MovingMean::new(round_trip),
            reply_time: Instant::now(),
        });
        // A peer that has had no requests says nothing about the time between them.
        let elapsed = link.reply_time.elapsed().min(RECENT_DURATION);
        link.reply_time = Instant::now();
        (link.recent).add_timed_sample(round_trip, elapsed, RECENT_DURATION);
        (link.usual).add_timed_sample(round_trip, elapsed, USUAL_DURATION);
    }

    pub fn get_recent_mean(&self, peer: ReplicaId) -> Duration {
        (self.0.get(&peer)).map_or(Duration::ZERO, |link| link.recent.get_mean())
    }

    /// Returns the means of the slowest of `peers` that faults of the others do not explain. With too few
    /// peers for that, it is the fastest.
    pub fn estimate_own_link(&self, peers: impl Iterator<Item = ReplicaId>) -> RoundTrip {
        let get_means = |peer| {
            let link = self.0.get(&peer)?;
            Some(RoundTrip {
                recent: link.recent.get_mean(),
                usual: link.usual.get_mean(),
            })
        };
        let mut means = Vec::from_iter(peers.filter_map(get_means));
        means.sort_by_key(|means| means.recent);
        let index = means.len().saturating_sub(MAX_FAULTY_PEER_COUNT + 1);
        means.get(index).copied().unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Gives each peer a reply every 10 ms for `duration_ms`.
    async fn record_replies(
        trips: &mut RoundTrips,
        duration_ms: u64,
        delays_ms: [u64; 4],
    ) -> RoundTrip {
        for _ in 0..duration_ms / 10 {
            tokio::time::advance(Duration::from_millis(10)).await;
            for (peer, delay_ms) in (0..).zip(delays_ms) {
                trips.record_reply(peer, Duration::from_millis(delay_ms));
            }
        }
        trips.estimate_own_link(0..4)
    }

    #[tokio::test(start_paused = true)]
    async fn own_link_is_slow_only_if_more_than_two_peers_are() {
        let mut trips = RoundTrips::default();
        record_replies(&mut trips, 1000, [1; 4]).await;
        let link = record_replies(&mut trips, 5000, [1, 900, 1, 900]).await;
        assert!(link.recent <= Duration::from_millis(1), "{link:?}");
        let link = record_replies(&mut trips, 100, [150, 900, 1, 900]).await;
        assert!(
            link.recent > SLOW_ROUND_TRIP.max(4 * link.usual),
            "{link:?}"
        );
    }

    #[tokio::test(start_paused = true)]
    async fn link_that_is_slow_from_the_start_is_usual() {
        let link = record_replies(&mut RoundTrips::default(), 3000, [40; 4]).await;
        assert!(
            link.recent > SLOW_ROUND_TRIP && link.recent <= link.usual,
            "{link:?}"
        );
    }
}
