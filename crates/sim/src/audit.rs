//! Compares the shards' committed state with the history of the drives.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use shinglefs_erasure::{BlockAddress, reconstruct_column, verify_block};
use shinglefs_maintenance::{FsckReport, check_filesystem, purge_trash};
use shinglefs_protocol::cluster::{
    ClusterStatus, DriveHealth, GetClusterStatus, Health, MetadataDriveFault,
};
use shinglefs_protocol::drive::ColumnLocation;
use shinglefs_protocol::loss::append_range;
use shinglefs_protocol::maintenance::ListSegments;
use shinglefs_protocol::segment::{Segment, SegmentState};
use shinglefs_protocol::worker::{GetScrubStatus, StartScrub};
use shinglefs_protocol::{BLOCK_SIZE_BYTES, NodeId, SegmentId};
use shinglefs_routing::ClusterClient;
use shinglefs_zone::ZonedDevice;
use tokio::time::{Instant, sleep};

use crate::platform::observer::Observer;
use crate::platform::write_history::{WriteHistory, decode_zone_header};

const POLL_INTERVAL: Duration = Duration::from_millis(500);
const CALL_TIMEOUT: Duration = Duration::from_secs(2);
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(200);

/// The administrator's view of the cluster. Its methods run in the administrator's process.
#[derive(Clone)]
pub struct Auditor {
    pub cluster: ClusterClient,
    history: Arc<Mutex<WriteHistory>>,
    observer: Arc<Observer>,
    /// For each set of columns, the number of leading codewords that have been verified.
    verified_block_counts: Arc<Mutex<BTreeMap<Vec<ColumnLocation>, u32>>>,
}

impl Auditor {
    pub(crate) fn new(
        cluster: ClusterClient,
        history: Arc<Mutex<WriteHistory>>,
        observer: Arc<Observer>,
    ) -> Self {
        Self {
            cluster,
            history,
            observer,
            verified_block_counts: Arc::default(),
        }
    }

    pub async fn get_status(&self) -> ClusterStatus {
        self.cluster
            .call_map_leader(&GetClusterStatus)
            .await
            .expect("status")
    }

    /// Returns the index of the node whose drive holds a written column.
    pub fn get_node_index(&self, location: ColumnLocation) -> usize {
        self.history.lock().columns[&location].node_index
    }

    /// Returns the indexes of the nodes that have ever held a column of `segment`.
    pub(crate) fn list_segment_nodes(&self, segment: SegmentId) -> BTreeSet<usize> {
        (self.history.lock().columns.values())
            .filter(|column| column.header.segment == segment)
            .map(|column| column.node_index)
            .collect()
    }

    /// Lists the segments of all shards, and checks I2, I3, I6, I7 and I8 on each.
    pub async fn audit_segments(&self) -> Vec<Segment> {
        let mut segments = Vec::new();
        for shard in self.cluster.get_map().list_shards() {
            let mut after = None;
            loop {
                let query_id = self.observer.generate_id();
                let request = ListSegments { shard, after };
                let page = self
                    .cluster
                    .call_shard(&request)
                    .await
                    .expect("segment listing");
                page.iter()
                    .for_each(|segment| self.audit_segment(segment, query_id));
                let Some(last) = page.last() else { break };
                after = Some(last.layout.id);
                segments.extend(page);
            }
        }
        segments
    }

    /// Audits until it is dropped, and checks that no sealed segment changes its length (I6).
    pub(crate) async fn run_audit_loop(self) {
        let mut sealed_lengths = BTreeMap::new();
        loop {
            for segment in self.audit_segments().await {
                let (id, length) = (segment.layout.id, segment.committed_block_count);
                if segment.state == SegmentState::Sealed {
                    sealed_lengths.entry(id).or_insert(length);
                }
                let is_unchanged = |sealed_length: &u32| {
                    (segment.state, length) == (SegmentState::Sealed, *sealed_length)
                };
                assert!(
                    sealed_lengths.get(&id).is_none_or(is_unchanged),
                    "I6: resumed after sealing: {segment:?}"
                );
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    fn audit_segment(&self, segment: &Segment, query_id: u64) {
        let (id, block_count) = (segment.layout.id, segment.committed_block_count);
        if block_count == 0 {
            return;
        }
        let history = self.history.lock();
        let mut node_indexes = BTreeSet::new();
        let mut columns = Vec::new();
        for (index, location) in (0..).zip(&segment.layout.columns) {
            let column = history
                .columns
                .get(location)
                .filter(|column| column.flushed_block_count >= block_count);
            let column = column.unwrap_or_else(|| {
                panic!("I3: column {index} has not flushed the committed blocks of {segment:?}")
            });
            assert_eq!(
                (column.header.segment, column.header.column),
                (id, index),
                "I7: the header of {location:?}"
            );
            assert!(
                column.reset_id.is_none_or(|reset_id| reset_id > query_id),
                "I8: column {index} of {segment:?} was reset"
            );
            assert!(
                node_indexes.insert(column.node_index),
                "P1: two columns of {segment:?} share a node"
            );
            columns.push(column);
        }
        let mut verified_block_counts = self.verified_block_counts.lock();
        let first_block = verified_block_counts
            .entry(segment.layout.columns.clone())
            .or_default();
        if *first_block >= block_count || columns.iter().any(|column| column.reset_id.is_some()) {
            return;
        }
        let mut ranges = Vec::new();
        for block in *first_block..block_count {
            let mut lost_ranges = segment.list_losses().flat_map(|(_, loss)| &loss.blocks);
            if !lost_ranges.any(|range| range.contains(&block)) {
                append_range(&mut ranges, block..block + 1);
            }
        }
        for range in ranges {
            let offsets =
                range.start as usize * BLOCK_SIZE_BYTES..range.end as usize * BLOCK_SIZE_BYTES;
            let blocks = columns.iter().map(|column| &column.blocks[offsets.clone()]);
            check_codewords(segment, range.start, &Vec::from_iter(blocks));
        }
        *first_block = block_count;
    }

    /// Whether `segment` holds only trash, and no node can take the column at `location`, which the
    /// cluster knows to be lost or damaged.
    fn is_unrepairable_trash(&self, segment: &Segment, location: ColumnLocation) -> bool {
        let map = self.cluster.get_map();
        let is_damaged = (segment.list_columns())
            .any(|other| other.location == location && segment.is_column_damaged(other.column));
        let siblings = segment
            .layout
            .list_drives()
            .filter(|drive| *drive != location.drive);
        let sibling_nodes =
            Vec::from_iter(siblings.filter_map(|drive| Some(map.drives.get(&drive)?.node)));
        segment.is_retained()
            && (is_damaged || !map.get_drive_health(location.drive).is_readable())
            && (map.list_drives()).all(|(_, info, health)| {
                health != DriveHealth::Healthy || sibling_nodes.contains(&info.node)
            })
    }

    /// Returns a column whose drive no longer holds the header and the committed blocks that were written to it.
    async fn find_damaged_column(&self) -> Option<String> {
        for segment in self.audit_segments().await {
            let length_bytes = segment.committed_block_count as usize * BLOCK_SIZE_BYTES;
            for location in segment.layout.columns.iter().filter(|_| length_bytes > 0) {
                if self.is_unrepairable_trash(&segment, *location) {
                    continue;
                }
                let emulator = self.history.lock().columns[location].emulator.clone();
                let stored = emulator
                    .read(location.zone, 0, BLOCK_SIZE_BYTES + length_bytes)
                    .await;
                let column = &self.history.lock().columns[location];
                if column.reset_id.is_none()
                    && !stored.is_ok_and(|stored| {
                        decode_zone_header(&stored) == Some((*location, column.header))
                            && stored[BLOCK_SIZE_BYTES..] == column.blocks[..length_bytes]
                    })
                {
                    return Some(format!("{location:?} of {segment:?} is damaged"));
                }
            }
        }
        None
    }

    pub async fn scrub_drives(&self) {
        let rpc = self.cluster.rpc();
        let map = self.cluster.get_map();
        let scrub_node = async |address| {
            let _ = rpc.call(address, &StartScrub, CALL_TIMEOUT).await;
            let deadline = Instant::now() + 10 * CALL_TIMEOUT;
            while let Ok(status) = rpc.call(address, &GetScrubStatus, CALL_TIMEOUT).await
                && status.pending_drive_count > 0
                && Instant::now() < deadline
            {
                sleep(POLL_INTERVAL).await;
            }
        };
        futures::future::join_all(map.nodes.values().map(|node| scrub_node(&node.address))).await;
    }

    /// Whether `status` is healthy, apart from labels that a fault has damaged. Only an operator can
    /// replace those.
    fn is_repaired(&self, status: &ClusterStatus) -> bool {
        let history = self.history.lock();
        let permitted = Vec::from_iter(history.damaged_label_nodes.iter().map(|&index| {
            let (node, fault) = (NodeId(index as u32), MetadataDriveFault::DamagedLabel);
            format!("the metadata drive of {node} {fault}")
        }));
        let mut problems = (status.problems.iter())
            .filter(|problem| problem.health != Health::Healthy)
            .peekable();
        status.health == Health::Healthy
            || problems.peek().is_some()
                && problems.all(|problem| permitted.contains(&problem.description))
    }

    /// Waits until the cluster reports itself healthy and every committed block is intact on its
    /// drive. Damage that the cluster does not know of starts a scrub.
    pub async fn wait_until_repaired(self) {
        let deadline = Instant::now() + RECOVERY_TIMEOUT;
        let mut healthy_count = 0;
        // A status can be as old as the last heartbeats, so one healthy status shows too little.
        while healthy_count < 4 {
            sleep(POLL_INTERVAL).await;
            let status = self.get_status().await;
            healthy_count += 1;
            let problem = if !self.is_repaired(&status) {
                Some(format!("{:?}, {:?}", status.problems, status.usage))
            } else if healthy_count == 1
                && let Some(damage) = self.find_damaged_column().await
            {
                self.scrub_drives().await;
                Some(damage)
            } else {
                None
            };
            if let Some(problem) = problem {
                tracing::debug!(problem, "waiting for repair");
                assert!(
                    Instant::now() < deadline,
                    "not repaired after {RECOVERY_TIMEOUT:?}: {problem}"
                );
                healthy_count = 0;
            }
        }
    }

    /// Waits until no live byte has a column on `drives`, which are node and drive indexes.
    pub(crate) async fn wait_until_evacuated(self, drives: BTreeSet<(usize, usize)>) {
        let deadline = Instant::now() + RECOVERY_TIMEOUT;
        let is_listed = |location| {
            let column = &self.history.lock().columns[&location];
            drives.contains(&(column.node_index, column.drive_index))
        };
        while let Some(segment) = (self.audit_segments().await.iter()).find(|segment| {
            segment.live_bytes > 0 && segment.layout.columns.iter().copied().any(is_listed)
        }) {
            assert!(
                Instant::now() < deadline,
                "the dead drives {drives:?} are not rebuilt after {RECOVERY_TIMEOUT:?}: {segment:?}"
            );
            sleep(POLL_INTERVAL).await;
        }
    }

    pub async fn check_filesystem(self) -> FsckReport {
        check_filesystem(&self.cluster).await.expect("fsck")
    }

    /// After every file was deleted: waits until only open segments hold zones.
    pub(crate) async fn wait_until_reclaimed(self) {
        let deadline = Instant::now() + RECOVERY_TIMEOUT;
        loop {
            purge_trash(&self.cluster).await.expect("purging the trash");
            let (segments, status) = (self.audit_segments().await, self.get_status().await);
            let column_count: usize = segments
                .iter()
                .map(|segment| segment.layout.columns.len())
                .sum();
            let drives = status
                .drives
                .iter()
                .filter(|drive| !status.map.drives[&drive.drive].is_failed);
            let used_zone_count: u32 = drives
                .map(|drive| {
                    drive.zone_count - drive.empty_zone_count - drive.metadata_copy_zone_count
                })
                .sum();
            let inode_count = status.usage.sum_shards(|shard| shard.inode_count);
            let kept_segment = segments
                .iter()
                .find(|segment| segment.live_bytes > 0 || segment.state == SegmentState::Sealed);
            if kept_segment.is_none()
                && used_zone_count as usize <= column_count
                && inode_count == 1
                && status.usage.sum_shards(|shard| shard.trash.memory_bytes) == 0
            {
                return;
            }
            assert!(
                Instant::now() < deadline,
                "space is not reclaimed: inode_count={inode_count}, used_zone_count={used_zone_count}, \
                 column_count={column_count}, {kept_segment:?}"
            );
            sleep(POLL_INTERVAL).await;
        }
    }
}

/// Checks that `columns`, which start at `first_block`, are verified data and its parity (I2).
fn check_codewords(segment: &Segment, first_block: u32, columns: &[&[u8]]) {
    let (id, data_column_count) = (segment.layout.id, segment.layout.data_column_count());
    let mut data_columns = vec![None; columns.len()];
    for (column, &blocks) in (0..).zip(columns) {
        let is_valid = if column < data_column_count {
            data_columns[usize::from(column)] = Some(Bytes::copy_from_slice(blocks));
            let verify = |(block, bytes)| {
                verify_block(
                    BlockAddress {
                        segment: id,
                        column,
                        block,
                    },
                    data_column_count,
                    bytes,
                )
            };
            (first_block..)
                .zip(blocks.chunks(BLOCK_SIZE_BYTES))
                .all(verify)
        } else {
            let block_count = (blocks.len() / BLOCK_SIZE_BYTES) as u32;
            reconstruct_column(
                id,
                first_block,
                block_count,
                data_column_count,
                &data_columns,
                column,
            )
            .is_ok_and(|parity| parity == blocks)
        };
        assert!(
            is_valid,
            "I2: column {column} was written outside the codewords of {segment:?}"
        );
    }
}
