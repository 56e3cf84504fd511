//! The metadata drive: one group-committed log for all replicas, and their snapshots (I1).
//!
//! Invariants:
//! - The in-memory state includes every queued record, and records become durable in queue order.
//! - After the first failed log write, flush or reset, the store refuses every operation.
//! - Commands and snapshots leave a reserve of free zones, so votes and reclamation still succeed
//!   on a full drive.

mod delegated_marks;
mod displayed_plan;
mod divergence;
mod entry_table;
mod frame;
#[cfg(test)]
mod fuzz_tests;
mod generations;
mod mark;
mod mark_drives;
mod min_map_term;
mod node_record;
mod pacing;
mod raft_log;
mod record;
mod replay;
mod scrub;
mod snapshot;
mod space;
#[cfg(test)]
mod tests;
mod tombstones;
mod writer;
mod zones;

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use shinglefs_protocol::{Error, FORMAT_VERSION, GroupId, ZoneId};
use shinglefs_zone::{ZoneError, ZonedDevice};
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore, oneshot};
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

use delegated_marks::DelegatedMarks;
pub use displayed_plan::PlanSummary;
pub use divergence::PreservedState;
use mark::LogMark;
pub use mark_drives::MarkDrives;
pub use node_record::{FilesystemRecord, MemberList, NodeRecord, merge_revoked_serials};
pub use raft_log::RaftLog;
pub use record::ReplicaLog;
use record::{Record, ReplicaHeader, ReplicaLogs, apply_record, encode_record};
use snapshot::SnapshotLayout;
pub use snapshot::{SnapshotFile, SnapshotWriter};
pub use tombstones::{Tombstone, Tombstones};
use writer::LogWriter;
pub(crate) use writer::SLOW_COMMIT_DURATION;
use zones::ZonePool;

use crate::rejoin::MarkStorage;
use crate::types::{LogId, NULL_REPLICA, ReplicaId, SnapshotMeta, Vote};

const MIN_ZONE_COUNT: u32 = 16;
const MIN_ZONE_SIZE_BYTES: u64 = 16 << 10;
/// The log, one snapshot that is being built and one that is being received.
const OPEN_ZONE_COUNT: u32 = 3;
const MAX_IN_FLIGHT_BYTES: u64 = 32 << 20;

#[derive(Clone, Debug, thiserror::Error)]
pub enum StoreError {
    #[error("the metadata drive failed: {0}")]
    Device(Arc<ZoneError>),
    #[error(
        "the metadata drive is full: {free_bytes} bytes are free, but {required_bytes} are required"
    )]
    Full {
        free_bytes: u64,
        required_bytes: u64,
    },
    #[error(
        "the metadata drive has {zone_count} zones of {zone_size_bytes} bytes and allows {max_open_zone_count} open \
         zones, but at least {MIN_ZONE_COUNT}, {MIN_ZONE_SIZE_BYTES} and {OPEN_ZONE_COUNT} are required"
    )]
    UnsupportedGeometry {
        zone_count: u32,
        zone_size_bytes: u64,
        max_open_zone_count: u32,
    },
    #[error("{zone} of the metadata drive has format version {version}, expected {FORMAT_VERSION}")]
    UnsupportedVersion { zone: ZoneId, version: u16 },
    #[error(
        "the Raft log has a record with a valid checksum that this version cannot read: {reason}"
    )]
    UndecodableRecord { reason: String },
    #[error("frame {sequence} of snapshot {id:016x} is corrupt")]
    CorruptSnapshot { id: u64, sequence: u64 },
    #[error("the state machine rejected a snapshot chunk: {0}")]
    RejectedChunk(Error),
    #[error("replica {0:016x} was deleted")]
    DeletedReplica(ReplicaId),
    #[error("another snapshot is being received")]
    SnapshotInProgress,
    #[error("the replica host has stopped")]
    Stopped,
}

impl From<ZoneError> for StoreError {
    fn from(error: ZoneError) -> Self {
        Self::Device(Arc::new(error))
    }
}

impl From<StoreError> for io::Error {
    fn from(error: StoreError) -> Self {
        Self::other(error)
    }
}

impl From<StoreError> for Error {
    fn from(error: StoreError) -> Self {
        let reason = error.to_string();
        match error {
            StoreError::UnsupportedGeometry { .. }
            | StoreError::UnsupportedVersion { .. }
            | StoreError::UndecodableRecord { .. } => Self::InvalidRequest { reason },
            _ => Self::Unavailable { reason },
        }
    }
}

/// Called once the records that were queued before it are durable, or cannot become durable.
type Completion = Box<dyn FnOnce(Result<(), StoreError>) + Send>;

#[derive(Default)]
struct StoreState {
    logs: ReplicaLogs,
    mark: LogMark,
    mark_drives: Option<MarkDrives>,
    node_record: Arc<NodeRecord>,
    displayed_plan: Option<PlanSummary>,
    tombstones: Tombstones,
    min_map_term: u64,
    delegated_marks: DelegatedMarks,
    snapshots: BTreeMap<ReplicaId, Arc<SnapshotFile>>,
    preserved_files: BTreeMap<ReplicaId, Arc<SnapshotFile>>,
    /// Number of the batch that `queue` will become.
    batch: u64,
    /// The batches below this number are durable.
    durable_batch_count: u64,
    /// The batches below this number hold the generations of all peers.
    generation_batch_count: u64,
    queue: Vec<u8>,
    completions: Vec<Completion>,
    failure: Option<StoreError>,
    /// The start of the frame, the probe or the wait for the drive that is in progress.
    io_start_time: Option<Instant>,
    /// The service times of the last two frames or probes.
    io_durations: [Duration; 2],
    /// The last batches that took longer than a plain flush, oldest first.
    slow_batches: VecDeque<writer::BatchTimes>,
}

impl StoreState {
    fn queue_record(&mut self, replica: ReplicaId, record: Record) {
        encode_record(&mut self.queue, replica, &record);
        apply_record(&mut self.logs, replica, record, self.batch);
    }

    fn record_io_duration(&mut self, start_time: Instant) {
        self.io_durations = [self.io_durations[1], start_time.elapsed()];
    }

    fn get_log(&self, replica: ReplicaId) -> Result<&ReplicaLog, StoreError> {
        self.check_failure()?;
        self.logs
            .get(&replica)
            .ok_or(StoreError::DeletedReplica(replica))
    }

    fn check_failure(&self) -> Result<(), StoreError> {
        self.failure.clone().map_or(Ok(()), Err)
    }

    fn update_header(
        &mut self,
        replica: ReplicaId,
        update: impl FnOnce(&mut ReplicaHeader),
    ) -> Result<(), StoreError> {
        let mut header = Box::new(self.get_log(replica)?.get_header().clone());
        update(&mut header);
        self.queue_record(replica, Record::Replica(header));
        Ok(())
    }

    fn queue_snapshot(
        &mut self,
        replica: ReplicaId,
        meta: SnapshotMeta,
        file: Arc<SnapshotFile>,
    ) -> Result<(), StoreError> {
        let mut is_published = false;
        self.update_header(replica, |header| {
            is_published = header
                .snapshot
                .as_ref()
                .is_none_or(|(current, _)| current.last_log_id <= meta.last_log_id);
            if is_published {
                header.snapshot = Some((meta, file.get_layout()));
            }
        })?;
        if is_published {
            let previous = self.snapshots.insert(replica, file);
            self.retire_snapshot(previous);
        }
        Ok(())
    }

    fn delete_replica(&mut self, replica: ReplicaId) {
        self.queue_record(replica, Record::Delete);
        let snapshot = self.snapshots.remove(&replica);
        self.retire_snapshot(snapshot);
        let preserved = self.preserved_files.remove(&replica);
        self.retire_snapshot(preserved);
    }

    /// Drops `snapshot`, and so frees its zones, once the queued records are durable.
    fn retire_snapshot(&mut self, snapshot: Option<Arc<SnapshotFile>>) {
        self.completions.push(Box::new(move |_| drop(snapshot)));
    }
}

pub struct Store {
    pool: Arc<ZonePool>,
    state: Mutex<StoreState>,
    mark_storage: Option<Arc<dyn MarkStorage>>,
    /// No log zone is written or reset without this lock.
    log_writer: tokio::sync::Mutex<LogWriter>,
    queue_signal: Notify,
    build_permit: Arc<Semaphore>,
    receive_permit: Arc<Semaphore>,
    pub capacity_bytes: u64,
    /// Limit of the proposed bytes that are not yet applied, over all groups.
    pub in_flight_limit_bytes: u64,
}

impl Store {
    /// Replays the log, and starts the task that writes it. A drive that fails yields a stopped store.
    pub async fn open(
        device: Arc<dyn ZonedDevice>,
        mark_storage: Option<Arc<dyn MarkStorage>>,
    ) -> Result<(Arc<Self>, AbortOnDropHandle<()>), StoreError> {
        let shinglefs_zone::DeviceGeometry {
            zone_count,
            zone_size_bytes,
            max_open_zone_count,
        } = device.geometry();
        if zone_count < MIN_ZONE_COUNT
            || zone_size_bytes < MIN_ZONE_SIZE_BYTES
            || max_open_zone_count < OPEN_ZONE_COUNT
        {
            return Err(StoreError::UnsupportedGeometry {
                zone_count,
                zone_size_bytes,
                max_open_zone_count,
            });
        }
        let capacity_bytes = u64::from(zone_count) * zone_size_bytes;
        let store = Arc::new(Self {
            pool: Arc::new(ZonePool::new(device)),
            state: Mutex::default(),
            mark_storage,
            log_writer: tokio::sync::Mutex::default(),
            queue_signal: Notify::new(),
            build_permit: Arc::new(Semaphore::new(1)),
            receive_permit: Arc::new(Semaphore::new(1)),
            capacity_bytes,
            in_flight_limit_bytes: MAX_IN_FLIGHT_BYTES.min(capacity_bytes / 32),
        });
        match replay::replay_log(&store).await {
            Ok(writer) => *store.log_writer.lock().await = writer,
            Err(
                error @ (StoreError::UnsupportedVersion { .. }
                | StoreError::UndecodableRecord { .. }),
            ) => return Err(error),
            Err(error) => store.stop(error),
        }
        let task = tokio::spawn(store.clone().run_writer());
        Ok((store, AbortOnDropHandle::new(task)))
    }

    async fn run_writer(self: Arc<Self>) {
        let result = tokio::select! {
            biased;
            () = self.wait_until_stopped() => Ok(()),
            result = writer::write_batches(&self) => result,
            result = self.pool.reset_released_zones() => result,
        };
        if let Err(error) = result {
            self.stop(error);
        }
    }

    /// Fails every pending and later operation with `error`.
    pub fn stop(&self, error: StoreError) {
        let completions = {
            let mut state = self.state.lock();
            if state.failure.is_some() {
                return;
            }
            state.failure = Some(error.clone());
            std::mem::take(&mut state.completions)
        };
        if !matches!(error, StoreError::Stopped) {
            tracing::error!(%error, "stopping all replicas of this node");
        }
        self.pool.stop.cancel();
        for completion in completions {
            completion(Err(error.clone()));
        }
    }

    pub async fn wait_until_stopped(&self) {
        self.pool.stop.cancelled().await;
    }

    pub fn check_failure(&self) -> Result<(), StoreError> {
        self.state.lock().check_failure()
    }

    /// Returns how long the log writer has waited for the drive.
    pub fn get_stall_duration(&self) -> Duration {
        (self.state.lock().io_start_time).map_or(Duration::ZERO, |time| time.elapsed())
    }

    /// Returns how long the drive takes for a commit. It ignores a single slow one, and the
    /// delay that a snapshot explains.
    pub fn get_write_delay(&self) -> Duration {
        let [previous, last] = self.state.lock().io_durations;
        let is_writing_snapshot = [&self.build_permit, &self.receive_permit]
            .iter()
            .any(|permit| permit.available_permits() == 0);
        (previous.min(last))
            .saturating_sub(snapshot::MAX_COMMIT_DELAY * u32::from(is_writing_snapshot))
    }

    pub fn list_replicas(&self) -> Vec<(GroupId, ReplicaId)> {
        let state = self.state.lock();
        let logs = state.logs.iter().filter(|_| state.failure.is_none());
        logs.map(|(&replica, log)| (log.get_header().group, replica))
            .collect()
    }

    /// Returns the end of each log as it was when the drive failed. It is empty while the drive works.
    pub fn list_failed_logs(&self) -> Vec<(GroupId, Option<LogId>)> {
        let state = self.state.lock();
        let logs = state.logs.values().filter(|_| state.failure.is_some());
        Vec::from_iter(logs.map(|log| (log.get_header().group, log.get_last_log_id())))
    }

    pub fn read_log<T>(
        &self,
        replica: ReplicaId,
        read: impl FnOnce(&ReplicaLog) -> T,
    ) -> Result<T, StoreError> {
        self.state.lock().get_log(replica).map(read)
    }

    pub fn get_snapshot(
        &self,
        replica: ReplicaId,
    ) -> Result<Option<(SnapshotMeta, Arc<SnapshotFile>)>, StoreError> {
        let state = self.state.lock();
        let snapshot = state.get_log(replica)?.get_header().snapshot.as_ref();
        Ok(snapshot.map(|(meta, _)| (meta.clone(), state.snapshots[&replica].clone())))
    }

    /// Runs `update`, which queues records, and wakes the writer.
    fn queue_update(
        &self,
        update: impl FnOnce(&mut StoreState) -> Result<(), StoreError>,
    ) -> Result<(), StoreError> {
        let mut state = self.state.lock();
        state.check_failure()?;
        update(&mut state)?;
        drop(state);
        self.queue_signal.notify_one();
        Ok(())
    }

    /// Runs `update`, which queues at least one record, and waits until that is durable.
    async fn commit_update(
        &self,
        update: impl FnOnce(&mut StoreState) -> Result<(), StoreError>,
    ) -> Result<(), StoreError> {
        let (sender, receiver) = oneshot::channel();
        self.queue_update(|state| {
            update(state)?;
            state
                .completions
                .push(Box::new(move |result| drop(sender.send(result))));
            Ok(())
        })?;
        receiver.await.unwrap_or(Err(StoreError::Stopped))
    }

    pub async fn create_replica(
        &self,
        group: GroupId,
        replica: ReplicaId,
    ) -> Result<(), StoreError> {
        let header = ReplicaHeader {
            group,
            vote: None,
            last_purged: None,
            snapshot: None,
            generations: BTreeMap::new(),
            preserved: None,
        };
        self.commit_update(|state| {
            state.queue_record(replica, Record::Replica(Box::new(header)));
            Ok(())
        })
        .await
    }

    pub async fn delete_replica(&self, replica: ReplicaId) -> Result<(), StoreError> {
        self.commit_update(|state| {
            state.delete_replica(replica);
            Ok(())
        })
        .await
    }

    /// Atomically deletes `previous`, and creates a replica whose whole state is the snapshot `file`.
    pub async fn replace_replica(
        &self,
        group: GroupId,
        previous: Option<ReplicaId>,
        replica: ReplicaId,
        meta: SnapshotMeta,
        file: Arc<SnapshotFile>,
    ) -> Result<(), StoreError> {
        let header = ReplicaHeader {
            group,
            vote: (meta.last_log_id).map(|log_id| Vote::new(log_id.leader_id.term, NULL_REPLICA)),
            last_purged: meta.last_log_id,
            snapshot: Some((meta, file.get_layout())),
            generations: BTreeMap::new(),
            preserved: None,
        };
        self.commit_update(|state| {
            if let Some(previous) = previous {
                state.delete_replica(previous);
            }
            state.queue_record(replica, Record::Replica(Box::new(header)));
            state.snapshots.insert(replica, file);
            Ok(())
        })
        .await
    }

    pub async fn save_vote(&self, replica: ReplicaId, vote: Vote) -> Result<(), StoreError> {
        self.commit_update(|state| state.update_header(replica, |header| header.vote = Some(vote)))
            .await
    }

    /// Waits until no other replica builds a snapshot.
    pub async fn begin_built_snapshot(&self, id: u64) -> SnapshotWriter {
        let permit = self.build_permit.clone().acquire_owned().await;
        self.create_snapshot_writer(id, permit.expect("the semaphore is never closed"))
    }

    pub fn begin_received_snapshot(&self, id: u64) -> Result<SnapshotWriter, StoreError> {
        let permit = self.receive_permit.clone().try_acquire_owned();
        Ok(self.create_snapshot_writer(id, permit.map_err(|_| StoreError::SnapshotInProgress)?))
    }

    fn create_snapshot_writer(&self, id: u64, permit: OwnedSemaphorePermit) -> SnapshotWriter {
        let layout = SnapshotLayout {
            id,
            ..Default::default()
        };
        let file = SnapshotFile::new(self.pool.clone(), layout, Some(permit));
        SnapshotWriter::new(
            file,
            self.get_log_reserve_bytes() + self.pool.zone_size_bytes,
        )
    }

    /// Makes `file` the replica's snapshot, unless the replica has a newer one.
    pub async fn publish_snapshot(
        &self,
        replica: ReplicaId,
        meta: SnapshotMeta,
        file: Arc<SnapshotFile>,
    ) -> Result<(), StoreError> {
        self.commit_update(|state| state.queue_snapshot(replica, meta, file))
            .await
    }
}
