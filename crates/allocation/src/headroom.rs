//! Keeps writable segments for the paced writes of other users, by throttling sustained writers.
//!
//! A request is *sustained* once its mount has sent a whole segment for its user without a pause, and
//! *paced* before. The *headroom* of a sustained request is the number of segments that it must leave
//! writable. At or above its headroom it is not throttled, so its user gets whatever the cleaner frees
//! beyond the paced demand. Below it, [`crate::admission`] holds its user's further writes to a minimum rate.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use shinglefs_placement::Placer;
use shinglefs_protocol::drive::AllocationClass;
use shinglefs_protocol::grant::GrantStripe;
use shinglefs_protocol::version::PROTOCOL_VERSION_10;
use shinglefs_protocol::{MAX_COLUMN_COUNT, SessionId};
use tokio::time::Instant;

use crate::Context;

/// A paced grant counts for one to two windows, which exceeds the usual interval of checkpoints.
const DEMAND_WINDOW_DURATION: Duration = Duration::from_secs(3600);
/// Bounds a shard's report, which every node receives.
const MAX_REPORTED_USER_COUNT: usize = 8;

/// Returns the bytes by which a burst of `sent_bytes` exceeds one segment, or `None` if it is paced.
pub(crate) fn find_excess_bytes(sent_bytes: u64, placer: &Placer) -> Option<u64> {
    sent_bytes.checked_sub(placer.map.parameters.max_segment_payload_bytes())
}

/// Like [`find_excess_bytes`]. The requests of maintenance are never sustained.
pub(crate) fn find_sustained_bytes(request: &GrantStripe, placer: &Placer) -> Option<u64> {
    find_excess_bytes(request.burst.sent_bytes, placer)
        .filter(|_| request.stream.allocation_class() == AllocationClass::Foreground)
}

/// Returns the headroom of a burst that has sent `sustained_bytes` on all of its mounts, beside the
/// `paced_bytes` of other users. So a lone user has none, and a burst of n segments has at most n.
fn compute_headroom(sustained_bytes: u64, paced_bytes: u64, placer: &Placer) -> u64 {
    let segment_bytes = placer.map.parameters.max_segment_payload_bytes();
    (sustained_bytes.min(paced_bytes) / segment_bytes)
        .min(placer.usage.target_writable_segment_count.div_ceil(2))
}

/// Whether a sustained burst of `uid` can have a headroom now.
pub(crate) fn needs_admission(uid: u32, context: &Context) -> bool {
    let placer = &context.placer;
    let sum_paced_bytes = || context.paced_demand.sum_other_users(uid, placer);
    placer.map.active_protocol_version >= PROTOCOL_VERSION_10
        && can_restore_headroom(placer)
        && compute_headroom(u64::MAX, sum_paced_bytes(), placer) > 0
}

/// By user id: the mounts that wait with a sustained request, and the paced bytes of other users.
pub(crate) struct Headrooms(BTreeMap<u32, (u64, u64)>);

impl Headrooms {
    /// `requests` has the user id and the session of each sustained request.
    pub fn new(requests: impl Iterator<Item = (u32, SessionId)>, context: &Context) -> Self {
        let mut sessions = BTreeMap::<u32, BTreeSet<_>>::new();
        if can_restore_headroom(&context.placer) {
            for (uid, session) in requests {
                sessions.entry(uid).or_default().insert(session);
            }
        }
        let users = sessions.into_iter().map(|(uid, sessions)| {
            let paced_bytes = context.paced_demand.sum_other_users(uid, &context.placer);
            (uid, (sessions.len() as u64, paced_bytes))
        });
        Self(users.collect())
    }

    /// Returns the headroom of a request whose mount has sent `excess_bytes` beyond a segment.
    pub fn compute_count(&self, uid: u32, excess_bytes: u64, context: &Context) -> u64 {
        self.0.get(&uid).map_or(0, |&(mount_count, paced_bytes)| {
            let sustained_bytes = excess_bytes.saturating_mul(mount_count);
            compute_headroom(sustained_bytes, paced_bytes, &context.placer)
        })
    }
}

/// Whether the cleaner is running and has enough garbage to free a segment.
fn can_restore_headroom(placer: &Placer) -> bool {
    let usage = &placer.usage;
    usage.writable_segment_count < usage.target_writable_segment_count
        && !usage.is_exhausted
        && usage.sum_shards(|shard| shard.maintenance.reclaimable_zone_count)
            >= MAX_COLUMN_COUNT as u64
}

/// The bytes that this shard has recently granted to paced requests.
pub(crate) struct PacedDemand {
    /// By user id: the bytes of the previous window and of the current one.
    window_bytes: BTreeMap<u32, [u64; 2]>,
    window_end_time: Instant,
}

impl PacedDemand {
    pub fn new(now: Instant) -> Self {
        Self {
            window_bytes: BTreeMap::new(),
            window_end_time: now + DEMAND_WINDOW_DURATION,
        }
    }

    pub fn record_grant(&mut self, uid: u32, length_bytes: usize) {
        self.window_bytes.entry(uid).or_default()[1] += length_bytes as u64;
    }

    pub fn advance_time(&mut self, now: Instant) {
        if now >= self.window_end_time {
            self.window_end_time = now + DEMAND_WINDOW_DURATION;
            self.window_bytes.retain(|_, bytes| {
                *bytes = [bytes[1], 0];
                bytes[0] > 0
            });
        }
    }

    fn list_user_bytes(&self) -> impl Iterator<Item = (u32, u64)> {
        (self.window_bytes.iter()).map(|(&uid, bytes)| (uid, bytes.iter().sum()))
    }

    /// Returns `AllocationReport::paced_bytes`.
    pub fn get_report(&self) -> Option<BTreeMap<u32, u64>> {
        let mut users = Vec::from_iter(self.list_user_bytes());
        users.sort_by_key(|&(_, bytes)| Reverse(bytes));
        users.truncate(MAX_REPORTED_USER_COUNT);
        (!users.is_empty()).then(|| BTreeMap::from_iter(users))
    }

    /// Returns the paced bytes of all users but `uid`. Before protocol version 10, the shards report
    /// none, and only those of this shard are known.
    pub fn sum_other_users(&self, uid: u32, placer: &Placer) -> u64 {
        let select_bytes = |(other_uid, bytes)| bytes * u64::from(other_uid != uid);
        let reported_bytes = placer.usage.sum_shards(|shard| {
            let users = shard.allocation.paced_bytes.iter().flatten();
            users.map(|(&uid, &bytes)| select_bytes((uid, bytes))).sum()
        });
        reported_bytes.max(self.list_user_bytes().map(select_bytes).sum())
    }
}
