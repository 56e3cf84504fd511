//! Which nodes hold the copies of a group, and when a node replaces or deletes its own.
//!
//! Invariant: a complete copy is deleted only after a more recent one is complete on the same node,
//! or on every node that should hold one. [`crate::copy_writer`] has the exception for a full node.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, SystemTime};

use shinglefs_cluster::list_groups;
use shinglefs_protocol::cluster::{ClusterMap, DriveHealth};
use shinglefs_protocol::{DriveId, GroupId, NodeId, Result, codec};
use tokio::time::{Instant, sleep_until};
use twox_hash::XxHash3_64;

use crate::archive::{ArchiveHeader, ArchiveReader};
use crate::copy_replacement::replace_copies;
use crate::copy_store::{CopyStore, StoredCopy};
use crate::copy_writer::CopyWriter;
use crate::messages::{CALL_TIMEOUT, ScanDataDrives};
use crate::retry::is_damage;

/// The copies of a full shard then take 5 MB/s of its leader's link and of the cluster's drives.
pub const DEFAULT_COPY_PERIOD: Duration = Duration::from_secs(3600);
/// One more than the failures that the cluster tolerates.
const HOLDER_COUNT: usize = 3;
const RETRY_DELAY: Duration = Duration::from_secs(60);
/// Until the shards have listed a restarted node's zones, a scan for copies costs a seek for each. All but
/// the first holder of a new group wait as long, so that their copies have its first files.
const START_DELAY: Duration = Duration::from_secs(600);
/// A copy is replaced up to this fraction of the period early, so that the nodes' copies drift apart.
const MAX_JITTER_RATIO: f64 = 0.25;

fn list_candidates(map: &ClusterMap) -> BTreeSet<NodeId> {
    let drives = (map.drives.iter())
        .filter(|(drive, _)| map.get_drive_health(**drive) == DriveHealth::Healthy);
    drives.map(|(_, info)| info.node).collect()
}

/// Uses rendezvous hashing, so that every node computes the same result. Voters come last.
pub(crate) fn list_holders(map: &ClusterMap, group: GroupId) -> Vec<NodeId> {
    let mut nodes = Vec::from_iter(list_candidates(map));
    nodes.sort_by_cached_key(|node| {
        (
            map.get_voters(group).contains(node),
            XxHash3_64::oneshot(&codec::encode(&(group, node))),
        )
    });
    nodes.truncate(HOLDER_COUNT);
    nodes
}

pub(crate) struct CopyKeeper {
    node: NodeId,
    period: Duration,
    pub writer: CopyWriter,
    /// Keeps a copy that is being written from being deleted as incomplete.
    refresh_lock: tokio::sync::Mutex<()>,
}

impl CopyKeeper {
    pub fn new(node: NodeId, period: Duration, store: CopyStore) -> Self {
        Self {
            node,
            period,
            // Every holder has replaced its copy within that time, even if it has once failed.
            writer: CopyWriter::new(node, store, 2 * period),
            refresh_lock: tokio::sync::Mutex::default(),
        }
    }

    fn draw_delay(&self, max_delay: Duration) -> Duration {
        let fraction =
            self.writer.store.cluster.environment().generate_u64() as f64 / u64::MAX as f64;
        max_delay.mul_f64(1.0 - MAX_JITTER_RATIO * fraction)
    }

    /// Copies a group when it is new, and then once in each period. Never returns.
    pub async fn refresh_periodically(&self, mut is_restarted: bool) {
        let mut maps = self.writer.store.cluster.watch_map();
        let mut due_times = BTreeMap::<GroupId, Instant>::new();
        loop {
            let map = maps.borrow_and_update().clone();
            // The holders are undefined until the node's drives have joined.
            if !map.shards.is_empty() && list_candidates(&map).contains(&self.node) {
                let are_groups_new = !std::mem::take(&mut is_restarted);
                for group in list_groups(&map) {
                    due_times.entry(group).or_insert_with(|| {
                        match are_groups_new && list_holders(&map, group)[0] == self.node {
                            true => Instant::now(),
                            false => Instant::now() + self.draw_delay(self.period.min(START_DELAY)),
                        }
                    });
                }
            }
            let next = due_times.iter_mut().min_by_key(|(_, time)| **time);
            let Some((&group, due_time)) = next else {
                drop(maps.changed().await);
                continue;
            };
            tokio::select! {
                biased;
                () = sleep_until(*due_time) => {}
                _ = maps.changed() => continue,
            }
            let delay = self.refresh_if_due(group).await.unwrap_or_else(|error| {
                tracing::warn!(%group, %error, "cannot copy the metadata");
                self.period.min(RETRY_DELAY)
            });
            *due_time = Instant::now() + self.draw_delay(delay);
        }
    }

    /// Returns the time until the next copy is due. The age of a stored copy counts, also after a restart.
    async fn refresh_if_due(&self, group: GroupId) -> Result<Duration> {
        let _guard = self.refresh_lock.lock().await;
        let map = self.writer.store.cluster.get_map();
        let (copies, scan) = self.writer.store.scan_drives().await?;
        let headers = scan.copies.iter().filter(|header| header.group == group);
        let copy_time = headers.max().map(|header| SystemTime::from(header.time));
        if list_holders(&map, group).contains(&self.node) {
            let now = self.writer.store.cluster.environment().get_wall_time();
            if let Some(age) = copy_time.and_then(|time| now.duration_since(time).ok())
                && age < self.period / 2
            {
                return Ok(self.period - age);
            }
            let result = self.writer.copy_group(group).await;
            result.and(self.delete_superseded_copies(&map).await)?;
        } else if copy_time.is_some() || copies.len() > scan.copies.len() {
            self.delete_superseded_copies(&map).await?;
        }
        Ok(self.period)
    }

    /// Has other drives take over the node's copies whenever one of its drives starts to drain.
    pub async fn follow_drains(&self) {
        let mut maps = self.writer.store.cluster.watch_map();
        let mut handled_drives = BTreeSet::new();
        while maps.changed().await.is_ok() {
            let drives = self.list_draining_drives();
            if !drives.is_subset(&handled_drives)
                && let Err(error) = self.hand_over_copies().await
            {
                tracing::warn!(%error, "cannot move the metadata copies off a draining drive");
                tokio::time::sleep(RETRY_DELAY).await;
                maps.mark_changed();
            } else {
                handled_drives = drives;
            }
        }
    }

    fn list_draining_drives(&self) -> BTreeSet<DriveId> {
        let (map, drives) = (
            self.writer.store.cluster.get_map(),
            self.writer.store.storage.list_drives(),
        );
        let ids = drives.iter().map(|drive| drive.id());
        ids.filter(|&id| map.get_drive_health(id) == DriveHealth::Draining)
            .collect()
    }

    /// See [`crate::HandOverCopies`].
    pub async fn hand_over_copies(&self) -> Result<()> {
        let (map, drives) = (
            &self.writer.store.cluster.get_map(),
            self.list_draining_drives(),
        );
        let guard = self.refresh_lock.lock().await;
        let (copies, _) = self.writer.store.scan_drives().await?;
        drop(guard);
        let groups = BTreeSet::from_iter(
            (copies.iter())
                .filter(|copy| copy.list_drives().any(|drive| drives.contains(&drive)))
                .filter_map(|copy| Some(copy.get_header()?.group)),
        );
        let holders = groups.iter().flat_map(|&group| list_holders(map, group));
        replace_copies(&self.writer.store.cluster, map, &groups, holders.collect()).await?;
        let _guard = self.refresh_lock.lock().await;
        self.delete_superseded_copies(map).await
    }

    /// See [`crate::ScrubCopies`].
    pub async fn scrub_copies(&self) -> Result<u64> {
        let guard = self.refresh_lock.lock().await;
        let mut damaged_count = 0;
        for copy in self.writer.store.scan_drives().await?.0 {
            let read_copy = async {
                copy.verify_zone_headers().await?;
                let (_, mut reader) = ArchiveReader::open(copy.into_bytes()).await?;
                while reader.read_chunk().await?.is_some() {}
                Ok(())
            };
            match read_copy.await {
                Err(error) if is_damage(&error) => {
                    tracing::warn!(%error, "a metadata copy is damaged");
                    damaged_count += 1;
                }
                result => result?,
            }
        }
        drop(guard);
        if damaged_count > 0 {
            self.refresh_copies().await?;
        }
        Ok(damaged_count)
    }

    /// Tries every group, and returns the first error.
    pub async fn refresh_copies(&self) -> Result<()> {
        let _guard = self.refresh_lock.lock().await;
        let map = self.writer.store.cluster.get_map();
        let groups = Vec::from_iter(
            list_groups(&map).filter(|&group| list_holders(&map, group).contains(&self.node)),
        );
        let mut results = Vec::new();
        for group in groups {
            let result = self.writer.copy_group(group).await;
            results.push(
                result.inspect_err(
                    |error| tracing::warn!(%group, %error, "cannot copy the metadata"),
                ),
            );
            // The next copy may need these zones. The last deletion reports an error.
            let _ = self.delete_superseded_copies(&map).await;
        }
        let result = self.delete_superseded_copies(&map).await;
        results.push(
            result.inspect_err(|error| tracing::warn!(%error, "cannot delete a metadata copy")),
        );
        results.into_iter().collect()
    }

    async fn delete_superseded_copies(&self, map: &ClusterMap) -> Result<()> {
        let (copies, _) = self.writer.store.scan_drives().await?;
        let headers = Vec::from_iter(copies.iter().filter_map(StoredCopy::get_header));
        for copy in copies {
            let is_kept = match copy.get_header() {
                Some(header) => {
                    !is_superseded(header, &headers)
                        && !self.is_superseded_on_holders(header, map).await
                }
                // A holder without a complete copy retries soon, and reuses these zones.
                None => copy.find_part_header().is_some_and(|header| {
                    headers.iter().all(|other| other.group != header.group)
                        && list_holders(map, header.group).contains(&self.node)
                }),
            };
            if !is_kept {
                copy.reset_zones().await?;
            }
        }
        Ok(())
    }

    async fn is_superseded_on_holders(&self, header: ArchiveHeader, map: &ClusterMap) -> bool {
        let holders = list_holders(map, header.group);
        if holders.is_empty() || holders.contains(&self.node) {
            return false;
        }
        for holder in holders {
            let address = &map.nodes[&holder].address;
            let scan = (self.writer.store.cluster.rpc())
                .call(address, &ScanDataDrives, CALL_TIMEOUT)
                .await;
            if !scan.is_ok_and(|scan| is_superseded(header, &scan.copies)) {
                return false;
            }
        }
        true
    }
}

fn is_superseded(header: ArchiveHeader, others: &[ArchiveHeader]) -> bool {
    (others.iter()).any(|other| other.group == header.group && *other > header)
}
