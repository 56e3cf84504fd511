//! When a replica writes a snapshot and purges its log, and how it receives a snapshot.

use std::sync::atomic::Ordering;
use std::time::Duration;

use openraft::LogIdOptionExt;
use openraft::async_runtime::WatchReceiver;
use shinglefs_protocol::{Error, FileError, Result};
use tokio::time::{Instant, sleep, sleep_until};

use crate::messages::SnapshotStep;
use crate::network::SNAPSHOT_STEP_TIMEOUT;
use crate::replica::{Replica, convert_raft_error};
use crate::state_machine::{ErasedState, Raft, RaftAdapter, Snapshot, SnapshotData};
use crate::store::{ReplicaLog, SnapshotWriter, StoreError};
use crate::types::Vote;

const RETRY_INTERVAL: Duration = Duration::from_secs(5);
const SPACE_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// Entries that one purge drops. Raft commits nothing meanwhile, so a step must take much less than
/// [`PURGE_STEP_INTERVAL`].
const PURGE_STEP_COUNT: u64 = 2 << 10;
const PURGE_STEP_INTERVAL: Duration = Duration::from_millis(5);
/// The lowest limit of a log, as a multiple of the lowest snapshot threshold.
const MAX_LOG_FACTOR: u64 = 4;
/// The most snapshot bytes written per log byte. The log is in memory and is replayed at a restart,
/// so a lower value costs memory and restart time (journal/metadata-scale.md).
const SNAPSHOT_AMPLIFICATION: u64 = 12;
/// From this fill ratio on, a state that has shrunk gets a snapshot, so that the ratio follows it.
const MIN_TRACKED_FILL_RATIO: f64 = 0.5;
/// A lagging follower delays a leader's next snapshot until the log has this fraction of its limit.
const MAX_DELAYED_SNAPSHOT_RATIO: f64 = 0.5;
/// The same for the purge, which takes no time.
const MAX_DELAYED_PURGE_RATIO: f64 = 0.75;

pub(crate) struct IncomingSnapshot {
    transfer_id: u64,
    next_index: u64,
    step_time: Instant,
    writer: SnapshotWriter,
    state: Box<dyn ErasedState>,
}

impl Replica {
    /// A log gets 1/64 of the drive, and all logs together 1/16. On a drive with more replicas than it
    /// accepts, the latter applies only after the first snapshot, because that takes a zone.
    fn get_base_threshold_bytes(&self) -> u64 {
        let store = &self.context.store;
        let replica_count = store.count_replicas();
        let divisor = match self.get_snapshot_bytes() {
            Ok(0) if replica_count > store.get_max_replica_count() => 64,
            _ => 64.max(16 * replica_count as u64),
        };
        (self.context.config.snapshot_log_bytes).min(store.capacity_bytes / divisor)
    }

    fn get_snapshot_bytes(&self) -> Result<u64, StoreError> {
        (self.context.store).read_log(self.member.replica, ReplicaLog::get_snapshot_bytes)
    }

    /// A snapshot adds two seeks to each flush of the log. So the thresholds differ by up to a quarter,
    /// and a majority rarely writes snapshots at the same time.
    fn get_threshold_bytes(&self) -> Result<u64, StoreError> {
        let min_bytes = (self.get_base_threshold_bytes())
            .max(self.get_snapshot_bytes()? / SNAPSHOT_AMPLIFICATION);
        Ok(min_bytes + self.member.replica % (min_bytes / 4 + 1))
    }

    /// A leader refuses commands while its log exceeds this size.
    fn get_limit_bytes(&self) -> Result<u64, StoreError> {
        Ok((MAX_LOG_FACTOR * self.get_base_threshold_bytes()).max(self.get_snapshot_bytes()?))
    }

    /// Whether a snapshot is due below the threshold. Deletions are short entries, and only a snapshot
    /// returns their space.
    fn may_free_space(&self, adapter: &RaftAdapter) -> Result<bool, StoreError> {
        let store = &self.context.store;
        let fill_ratio = store.get_fill_ratio();
        Ok((fill_ratio >= 1.0
            || store.is_space_scarce()
            || fill_ratio >= MIN_TRACKED_FILL_RATIO && adapter.applied.read().has_shrunk())
            && adapter.applied.read().log_bytes > 0
            && self.get_snapshot_bytes()? > 0)
    }

    /// Whether a responsive follower is behind the stored snapshot, and the log has at most `max_ratio` of
    /// its limit. A purge would drop the entries after the snapshot that it receives, so it would need another.
    fn is_log_needed(&self, raft: &Raft, max_ratio: f64) -> Result<bool, StoreError> {
        let (store, id) = (&self.context.store, self.member.replica);
        let Some((meta, _)) = store.get_snapshot(id)? else {
            return Ok(false);
        };
        let replication = raft.metrics().borrow_watched().replication.clone();
        let timeout = self.context.config.get_term_timeout();
        let has_lagging_peer = replication.into_iter().flatten().any(|(peer, matched)| {
            peer != id
                && matched < meta.last_log_id
                && self.contacts.lock().get_health(peer).is_responsive(timeout)
        });
        let log_bytes = store.read_log(id, |log| log.entries.get_size_bytes())?;
        Ok(has_lagging_peer
            && log_bytes as f64 <= self.get_limit_bytes()? as f64 * max_ratio
            && !store.is_space_scarce()
            && store.get_fill_ratio() < 1.0)
    }

    /// Fails if a leader must refuse a command of `size_bytes`.
    pub fn check_command_space(&self, size_bytes: u64) -> Result<()> {
        self.check_log_space(size_bytes)?;
        self.check_quorum_space()
    }

    /// Fails if the leader's log or drive has no space for a command of `size_bytes`. The error is
    /// transient unless so many voters have reported a lack of space that none can take over.
    fn check_log_space(&self, size_bytes: u64) -> Result<()> {
        let store = &self.context.store;
        let log_bytes = store.read_log(self.member.replica, |log| log.entries.get_size_bytes())?;
        let limit_bytes = self.get_limit_bytes()?;
        let is_group_full =
            self.is_out_of_space.load(Ordering::Relaxed) && !self.is_successor_possible()?;
        let error = match store.check_space(size_bytes) {
            Err(error) => error.into(),
            // If no snapshot fits, only further commands can make the state smaller.
            Ok(()) if log_bytes <= limit_bytes || is_group_full => return Ok(()),
            Ok(()) => Error::Unavailable {
                reason: format!(
                    "the log of the {} has {log_bytes} bytes, above its limit of {limit_bytes}, \
                     until a snapshot completes",
                    self.group
                ),
            },
        };
        if is_group_full {
            return Err(FileError::NoSpace.into());
        }
        Err(error)
    }

    /// Fails if the voters whose drives are not full are no majority. A command that cannot commit
    /// would block all later entries, including those that replace the full voters.
    fn check_quorum_space(&self) -> Result<()> {
        let mut full_voters = self.contacts.lock().list_full_peers();
        if full_voters.is_empty() {
            return Ok(());
        }
        let voters = self.list_voters()?;
        full_voters.retain(|(peer, _)| voters.iter().any(|voter| voter.replica == *peer));
        if 2 * full_voters.len() < voters.len() {
            return Ok(());
        }
        // A snapshot in progress may still free space.
        full_voters.retain(|(_, duration)| *duration >= 2 * RETRY_INTERVAL);
        if 2 * full_voters.len() < voters.len() {
            let reason = format!(
                "most voters of the {} have a full metadata drive",
                self.group
            );
            return Err(Error::Unavailable { reason });
        }
        Err(FileError::NoSpace.into())
    }

    /// Writes snapshots and purges the log until Raft stops or the drive fails.
    pub async fn compact_log(&self, raft: &Raft, adapter: &RaftAdapter) -> Result<()> {
        let mut progress = raft.data_metrics();
        // The previous process may have stopped between a snapshot and its purge.
        self.publish_snapshot(raft).await?;
        let (mut early_snapshot_time, mut is_purge_due) = (Instant::now(), true);
        loop {
            if is_purge_due && !self.is_log_needed(raft, MAX_DELAYED_PURGE_RATIO)? {
                self.purge_log(raft).await?;
                is_purge_due = false;
            }
            let log_bytes = adapter.applied.read().log_bytes;
            if is_purge_due
                || log_bytes < self.get_threshold_bytes()?
                || self.is_log_needed(raft, MAX_DELAYED_SNAPSHOT_RATIO)?
            {
                tokio::select! {
                    biased;
                    () = self.snapshot_request.notified() => {}
                    () = sleep_until(early_snapshot_time) => {
                        if !self.may_free_space(adapter)? {
                            early_snapshot_time = Instant::now() + SPACE_CHECK_INTERVAL;
                            continue;
                        }
                    }
                    result = progress.changed() => {
                        result.map_err(convert_raft_error)?;
                        continue;
                    }
                }
            }
            let start_time = Instant::now();
            let result = adapter.write_snapshot().await;
            early_snapshot_time = Instant::now() + start_time.elapsed().max(RETRY_INTERVAL);
            self.is_out_of_space.store(
                matches!(result, Err(StoreError::Full { .. })),
                Ordering::Relaxed,
            );
            match result {
                Ok(()) => {
                    self.publish_snapshot(raft).await?;
                    is_purge_due = true;
                }
                Err(error @ StoreError::Full { .. }) => {
                    tracing::error!(group = %self.group, %error, "cannot write a snapshot");
                    sleep(RETRY_INTERVAL).await;
                }
                Err(error) => return Err(self.context.stop_on_drive_failure(error).into()),
            }
        }
    }

    /// Makes Raft use the stored snapshot.
    async fn publish_snapshot(&self, raft: &Raft) -> Result<()> {
        let Some((meta, _)) = self.context.store.get_snapshot(self.member.replica)? else {
            return Ok(());
        };
        let mut progress = raft.data_metrics();
        // openraft ignores a trigger while it handles the previous one.
        while progress.borrow_watched().snapshot < meta.last_log_id {
            raft.trigger()
                .snapshot()
                .await
                .map_err(convert_raft_error)?;
            progress.changed().await.map_err(convert_raft_error)?;
        }
        Ok(())
    }

    /// Purges the entries in the stored snapshot, except a suffix for followers that lag a little.
    async fn purge_log(&self, raft: &Raft) -> Result<()> {
        let store = &self.context.store;
        let Some((meta, _)) = store.get_snapshot(self.member.replica)? else {
            return Ok(());
        };
        let (base_bytes, limit_bytes) = (self.get_base_threshold_bytes(), self.get_limit_bytes()?);
        let (mut index, last_index, is_purge_overdue) =
            store.read_log(self.member.replica, |log| {
                let mut retained_bytes = 0;
                let last_purged = log
                    .entries
                    .list_entries(0..meta.last_log_id.next_index())
                    .rev()
                    .find(|stored| {
                        retained_bytes += stored.get_size_bytes();
                        retained_bytes > base_bytes / 2
                    });
                (
                    log.get_header().last_purged.next_index(),
                    last_purged.map(|stored| stored.get_index()),
                    log.entries.get_size_bytes() > limit_bytes / 2,
                )
            })?;
        if let Some(last_index) = last_index
            && is_purge_overdue
        {
            // A slow or silent follower must not fill the log. It receives the snapshot instead.
            self.min_replicated_index.send_replace(last_index + 1);
        }
        while let Some(last_index) = last_index.filter(|&last_index| index <= last_index) {
            index = (index + PURGE_STEP_COUNT).min(last_index + 1);
            raft.trigger()
                .purge_log(index - 1)
                .await
                .map_err(convert_raft_error)?;
            sleep(PURGE_STEP_INTERVAL).await;
        }
        Ok(())
    }

    /// Stores and decodes one chunk, or installs the complete snapshot. Returns this replica's vote.
    pub async fn handle_snapshot_step(&self, step: SnapshotStep, chunk: &[u8]) -> Result<Vote> {
        let (raft, adapter) = self.read_running(|raft, adapter| (raft.clone(), adapter.clone()))?;
        self.check_state_is_replaceable()?;
        let vote = raft.server_metrics().borrow_watched().vote;
        let mut slot = self.incoming_snapshot.lock().await;
        let is_expected = |incoming: &mut IncomingSnapshot| {
            (incoming.transfer_id, incoming.next_index) == (step.transfer_id, step.index)
        };
        let mut incoming = match slot.take_if(is_expected) {
            Some(incoming) => incoming,
            None if step.index == 0 && step.vote.leader_id.term >= vote.leader_id.term => {
                *slot = None;
                IncomingSnapshot {
                    transfer_id: step.transfer_id,
                    next_index: 0,
                    step_time: Instant::now(),
                    writer: self
                        .context
                        .store
                        .begin_received_snapshot(self.context.environment.generate_u64())?,
                    state: adapter.create_initial_state(),
                }
            }
            None => {
                let SnapshotStep {
                    index, transfer_id, ..
                } = step;
                return Err(Error::Unavailable {
                    reason: format!(
                        "step {index} of snapshot transfer {transfer_id:016x} is stale or out of order"
                    ),
                });
            }
        };
        let check_drive = |error| self.record_store_error(error);
        let Some(meta) = step.meta else {
            let decode = async {
                tokio::task::yield_now().await;
                incoming.state.decode_chunk(chunk)
            };
            futures::try_join!(incoming.writer.write_chunk(chunk), decode).map_err(check_drive)?;
            *slot = Some(IncomingSnapshot {
                next_index: step.index + 1,
                step_time: Instant::now(),
                ..incoming
            });
            return Ok(vote);
        };
        let file = incoming
            .writer
            .finish_snapshot()
            .await
            .map_err(check_drive)?;
        self.is_drive_full.store(false, Ordering::Relaxed);
        let snapshot = Snapshot {
            meta,
            snapshot: SnapshotData {
                file,
                state: Some(incoming.state),
            },
        };
        Ok(raft
            .install_full_snapshot(step.vote, snapshot)
            .await
            .map_err(convert_raft_error)?
            .vote)
    }

    /// Frees the zones and memory of a transfer whose sender has stopped.
    pub fn discard_stalled_snapshot(&self) {
        if let Ok(mut slot) = self.incoming_snapshot.try_lock() {
            slot.take_if(|incoming| incoming.step_time.elapsed() > SNAPSHOT_STEP_TIMEOUT);
        }
    }
}
