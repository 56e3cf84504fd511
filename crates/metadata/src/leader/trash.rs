//! Decides what the trash must purge, and serves the requests about it.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;
use shinglefs_protocol::file::Attributes;
use shinglefs_protocol::segment::Extent;
use shinglefs_protocol::trash::{
    DescribeTrash, ListDamagedTrash, ListTrash, PinSegments, PurgeTrash, TrashEntry,
};
use shinglefs_protocol::{GroupId, InodeId, PARITY_COLUMN_COUNT, Result, SegmentId};
use tokio::time::Instant;

use super::context::LeaderContext;
use super::expiry_clock::ExpiryClock;
use crate::state::{Action, HEADROOM_DIVISOR, ReadScope, ShardState};

pub const GARBAGE_INTERVAL: Duration = Duration::from_millis(100);
/// Beyond the memory that deletions have freed, the trash of all replicas on a node may use half of the cap, for
/// which the node has a spare replica's memory. Each gets at least this fraction.
const MAX_EXTRA_MEMORY_DIVISOR: u64 = 64;
/// From this fill of the metadata drives on, the trash keeps nothing.
const MAX_FILL_RATIO: f64 = 0.75;
/// The mean memory of an entry and a small file.
const ITEM_BYTES: u64 = 128;
const MAX_PURGED_ITEM_COUNT: u64 = 4096;

pub struct TrashService {
    context: Arc<LeaderContext>,
    /// Of a running `PurgeTrash`.
    purge_time_ns: AtomicU64,
    /// The wall time of the last one. It covers the files that were unlinked, but not yet in the trash.
    last_purge_ns: AtomicU64,
    /// The limit for the live state and the trash together. It follows the peak of the live state.
    memory_bytes: AtomicU64,
    expiry_clock: Mutex<ExpiryClock>,
}

impl TrashService {
    pub fn new(context: Arc<LeaderContext>) -> Self {
        Self {
            purge_time_ns: AtomicU64::default(),
            last_purge_ns: AtomicU64::default(),
            memory_bytes: context.group.read(|state| {
                AtomicU64::new(state.estimate_memory_bytes() + state.trash.estimate_memory_bytes())
            }),
            expiry_clock: Mutex::default(),
            context,
        }
    }

    /// Returns the time up to which items are to be purged.
    pub fn compute_trash_horizon(&self) -> u64 {
        let expiry_ns = (self.expiry_clock.lock()).compute_expiry_ns(
            Instant::now(),
            self.context.environment.get_wall_time(),
            self.context.config.trash_retention,
        );
        let cap_bytes = self.context.config.shard_memory_cap_bytes;
        let max_bytes = match self.context.group.get_fill_ratio() < MAX_FILL_RATIO {
            true => cap_bytes - cap_bytes / HEADROOM_DIVISOR,
            false => 0,
        };
        let map = self.context.cluster.get_map();
        let voter_count: usize = (map.list_shards())
            .map(|shard| map.get_voters(GroupId::Shard(shard)).len())
            .sum();
        let replica_count = voter_count.div_ceil(map.nodes.len().max(1)) as u64;
        let extra_bytes = cap_bytes / (2 * replica_count).clamp(2, MAX_EXTRA_MEMORY_DIVISOR);
        let excess_item = self.context.group.read(|state| {
            let live_bytes = state.estimate_memory_bytes();
            let peak_bytes = state.estimate_peak_memory_bytes();
            let min_bytes = peak_bytes + peak_bytes / HEADROOM_DIVISOR + extra_bytes;
            let limit_bytes = self
                .memory_bytes
                .fetch_max(min_bytes, Relaxed)
                .max(min_bytes)
                .min(max_bytes);
            let excess_bytes =
                (live_bytes + state.trash.estimate_memory_bytes()).saturating_sub(limit_bytes);
            let count = excess_bytes.div_ceil(ITEM_BYTES).min(MAX_PURGED_ITEM_COUNT);
            state.trash.list_items().take(count as usize).last()
        });
        let now =
            shinglefs_protocol::file::Timestamp::from(self.context.environment.get_wall_time());
        if self.last_purge_ns.load(Relaxed) > now.to_nanoseconds() as u64 {
            // The clock has stepped back.
            self.last_purge_ns.store(0, Relaxed);
        }
        (excess_item.unwrap_or_default().0)
            .max(self.last_purge_ns.load(Relaxed))
            .max(expiry_ns)
            .max(self.purge_time_ns.load(Relaxed))
    }

    /// Lists up to `max_count` retained segments, oldest first.
    pub fn list_retained_segments(&self, max_count: usize) -> Vec<SegmentId> {
        self.context.group.read(|state| {
            state
                .trash
                .list_retained_segments()
                .take(max_count)
                .collect()
        })
    }

    /// Frees those of `segments` that are still retained.
    pub async fn release_segments(self: Arc<Self>, segments: Vec<SegmentId>) -> Result<()> {
        self.context
            .commit_action(Action::ReleaseSegments(segments))
            .await?;
        self.context.zone_tasks_changed.notify_one();
        Ok(())
    }

    pub async fn pin_segments(self: Arc<Self>, request: PinSegments) -> Result<()> {
        self.context.synchronize_shard().await?;
        let now =
            shinglefs_protocol::file::Timestamp::from(self.context.environment.get_wall_time());
        let expiry_ns = request.retention.map_or(0, |retention| {
            (now.to_nanoseconds().max(0) as u128).saturating_sub(retention.as_nanos()) as u64
        });
        let has_effect = self.context.group.read(|state| {
            let pins = &state.trash.pins;
            (state.segments.find_last_segment()).is_some_and(|segment| !pins.is_pinned(segment))
                || pins.list_expired_segments(expiry_ns).next().is_some()
        });
        if has_effect {
            self.context
                .commit_action(Action::PinSegments { expiry_ns })
                .await?;
            self.context.zone_tasks_changed.notify_one();
        }
        Ok(())
    }

    pub async fn list_trash(self: Arc<Self>, request: ListTrash) -> Result<Vec<TrashEntry>> {
        self.context
            .synchronize_scope(ReadScope::InodeAndEntries(request.after.0))
            .await?;
        Ok(self.context.group.read(|state| state.list_trash(request)))
    }

    pub async fn describe_trash(
        self: Arc<Self>,
        request: DescribeTrash,
    ) -> Result<Vec<Option<Attributes>>> {
        self.context.synchronize_shard().await?;
        let state = self.context.group.read(ShardState::clone);
        Ok(Vec::from_iter(
            request
                .inodes
                .iter()
                .map(|inode| state.get_restorable_attributes(*inode).ok()),
        ))
    }

    pub async fn list_damaged_trash(
        self: Arc<Self>,
        ListDamagedTrash { mut inodes, .. }: ListDamagedTrash,
    ) -> Result<Vec<InodeId>> {
        self.context.confirm_leadership().await?;
        let (map, state) = (
            self.context.cluster.get_map(),
            self.context.group.read(ShardState::clone),
        );
        let is_unreadable = |drive| !map.get_drive_health(drive).is_readable();
        let is_damaged = |extent: Extent| match state.segments.get_segment(extent.stripe.segment) {
            Ok(segment) => {
                segment.count_erasures(is_unreadable) > PARITY_COLUMN_COUNT
                    || segment.list_lost_parts(extent).next().is_some()
            }
            Err(_) => true,
        };
        // A file that is open, or has another link, is not in the trash.
        inodes.retain(|&inode| {
            let live_extents = state.extents.list_extents(inode, 0..u64::MAX);
            live_extents
                .chain(state.trash.list_extents(inode))
                .any(is_damaged)
        });
        Ok(inodes)
    }

    pub async fn purge_trash(self: Arc<Self>, _: PurgeTrash) -> Result<()> {
        self.context.synchronize_shard().await?;
        let now = self.context.environment.get_wall_time().into();
        let time_ns = self
            .context
            .group
            .read(|state| state.trash.get_next_time_ns(now))
            - 1;
        (self.last_purge_ns).store(now.to_nanoseconds() as u64, Relaxed);
        // After a clock step, `time_ns` can lie in the future.
        let service = self.clone();
        let _guard = self
            .context
            .create_guard(move |_| service.purge_time_ns.store(0, Relaxed));
        while self
            .context
            .group
            .read(|state| state.trash.has_item_up_to(time_ns))
        {
            self.purge_time_ns.fetch_max(time_ns, Relaxed);
            tokio::time::sleep(GARBAGE_INTERVAL).await;
        }
        // `status` counts the pinned segments as trash, and they may hold deleted data too.
        let segments = self.context.group.read(|state| {
            let trash = &state.trash;
            Vec::from_iter(
                (trash.list_retained_segments()).filter(|&id| trash.pins.is_retained(id)),
            )
        });
        match segments.is_empty() {
            true => Ok(()),
            false => self.release_segments(segments).await,
        }
    }
}
