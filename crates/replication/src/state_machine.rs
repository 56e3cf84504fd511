//! The trait that a replicated state implements, and its adapter to openraft.
//!
//! State is in memory. After a restart it is the last snapshot, until a leader commits the log again.

use std::any::Any;
use std::io;
use std::sync::Arc;

use futures::{Stream, StreamExt};
use openraft::storage::{EntryResponder, RaftStateMachine};
use openraft::{EntryPayload, RaftSnapshotBuilder};
use parking_lot::{Mutex, RwLock, RwLockWriteGuard};
use serde::Serialize;
use serde::de::DeserializeOwned;
use shinglefs_environment::Environment;
use shinglefs_protocol::{GroupId, Result, codec};
use tokio::time::Instant;

use crate::comparison::Verifier;
use crate::rejoin::ApplyGate;
use crate::store::{RaftLog, SnapshotFile, StoreError};
use crate::types::{
    Entry, ErasedResponse, LogId, RaftTypes, SnapshotMeta, StoredMembership, get_entry_size_bytes,
};

/// Entries that are applied under one write lock. Each acquisition waits for the readers, and may
/// park the only thread that applies.
const APPLY_BATCH_SIZE: usize = 64;
/// Waiting readers go before an entry above this size.
const LARGE_ENTRY_BYTES: u64 = 4 << 10;

/// Replicated state. `apply` must be deterministic, and `clone` must take constant time.
pub trait StateMachine: Clone + Send + Sync + 'static {
    type Command: Serialize + DeserializeOwned + Send + Sync;
    /// Stays in the leader's process.
    type Response: Send + 'static;

    fn new(group: GroupId) -> Self;

    /// `term` is the term of the log entry.
    fn apply(&mut self, term: u64, command: Self::Command) -> Self::Response;

    /// Whether a deletion needs `command`. It is then accepted while other commands get `NoSpace`.
    fn is_needed_for_deletion(_command: &Self::Command) -> bool {
        false
    }

    /// Returns chunks of about 1 MiB or less.
    fn encode_snapshot(self) -> impl Iterator<Item = Vec<u8>> + Send;

    /// Drops what only a continuation of this log needs.
    fn prepare_export(&mut self) {}

    /// Follows [`Self::prepare_export`], and drops what correct replicas may encode differently.
    fn prepare_comparison(&mut self) {}

    /// Called for each chunk in order, starting on [`Self::new`].
    fn restore_chunk(&mut self, chunk: &[u8]) -> Result<()>;

    /// Returns a value that grows and shrinks with the size of a snapshot, or 0 if that is always small.
    fn estimate_size_bytes(&self) -> u64 {
        0
    }

    /// Returns the highest id of the external resources that the state refers to. Later resources
    /// must get higher ids.
    fn find_max_resource_id(&self) -> u64 {
        0
    }

    /// Called on a state from which a group starts again, and whose successors are lost. It must
    /// never issue an id or a version that they did. `term` exceeds all of their terms.
    fn skip_lost_ids(&mut self, _term: u64) {}
}

/// The object-safe form of [`StateMachine`].
pub(crate) trait ErasedState: Any + Send + Sync {
    fn apply_encoded(&mut self, term: u64, command: &[u8]) -> Result<Box<dyn Any + Send>>;
    fn clone_state(&self) -> Box<dyn ErasedState>;
    fn clone_for_export(&self) -> Box<dyn ErasedState>;
    fn clone_for_comparison(&self) -> Box<dyn ErasedState>;
    fn encode_chunks(self: Box<Self>) -> Box<dyn Iterator<Item = Vec<u8>> + Send>;
    fn decode_chunk(&mut self, chunk: &[u8]) -> Result<(), StoreError>;
    fn skip_ids(&mut self, term: u64);
    fn estimate_size(&self) -> u64;
    fn find_max_resource(&self) -> u64;
}

impl<S: StateMachine> ErasedState for S {
    fn apply_encoded(&mut self, term: u64, command: &[u8]) -> Result<Box<dyn Any + Send>> {
        Ok(Box::new(self.apply(term, codec::decode(command)?)))
    }

    fn clone_state(&self) -> Box<dyn ErasedState> {
        Box::new(self.clone())
    }

    fn clone_for_export(&self) -> Box<dyn ErasedState> {
        let mut state = self.clone();
        state.prepare_export();
        Box::new(state)
    }

    fn clone_for_comparison(&self) -> Box<dyn ErasedState> {
        let mut state = self.clone();
        state.prepare_export();
        state.prepare_comparison();
        Box::new(state)
    }

    fn encode_chunks(self: Box<Self>) -> Box<dyn Iterator<Item = Vec<u8>> + Send> {
        Box::new(self.encode_snapshot())
    }

    fn decode_chunk(&mut self, chunk: &[u8]) -> Result<(), StoreError> {
        self.restore_chunk(chunk).map_err(StoreError::RejectedChunk)
    }

    fn skip_ids(&mut self, term: u64) {
        self.skip_lost_ids(term);
    }

    fn estimate_size(&self) -> u64 {
        self.estimate_size_bytes()
    }

    fn find_max_resource(&self) -> u64 {
        self.find_max_resource_id()
    }
}

pub(crate) struct SnapshotData {
    pub file: Arc<SnapshotFile>,
    /// The content of `file`, if it was decoded while it was received.
    pub state: Option<Box<dyn ErasedState>>,
}

pub(crate) type Snapshot = openraft::type_config::alias::SnapshotOf<RaftTypes, SnapshotData>;

/// Logs only snapshots that are large enough to affect latency or restart time.
fn log_snapshot(action: &str, file: &SnapshotFile, start_time: Instant) {
    const MIN_LOGGED_BYTES: u64 = 64 << 20;
    let size_bytes = file.get_layout().get_size_bytes();
    if size_bytes >= MIN_LOGGED_BYTES {
        tracing::info!(size_bytes, duration = ?start_time.elapsed(), "{action} a snapshot");
    }
}

pub(crate) struct AppliedState {
    pub state: Box<dyn ErasedState>,
    pub meta: SnapshotMeta,
    /// Entry bytes applied since the last snapshot.
    pub log_bytes: u64,
    /// The state's estimate of its size at the last snapshot.
    snapshot_estimate_bytes: u64,
}

#[derive(Clone)]
pub(crate) struct RaftAdapter {
    pub applied: Arc<RwLock<AppliedState>>,
    pub verifier: Arc<Verifier>,
    gate: Arc<ApplyGate>,
    initial_state: Arc<dyn ErasedState>,
    log: RaftLog,
    environment: Environment,
}

impl RaftAdapter {
    pub fn new(
        initial_state: Box<dyn ErasedState>,
        log: RaftLog,
        environment: Environment,
    ) -> Self {
        let applied = AppliedState {
            state: initial_state.clone_state(),
            meta: SnapshotMeta::default(),
            log_bytes: 0,
            snapshot_estimate_bytes: 0,
        };
        Self {
            applied: Arc::new(RwLock::new(applied)),
            verifier: Arc::default(),
            gate: Arc::default(),
            initial_state: initial_state.into(),
            log,
            environment,
        }
    }

    /// Only the adapter that Raft uses needs the replica's `gate`.
    pub fn with_gate(self, gate: Arc<ApplyGate>) -> Self {
        Self { gate, ..self }
    }

    pub fn create_initial_state(&self) -> Box<dyn ErasedState> {
        self.initial_state.clone_state()
    }

    pub fn get_applied_log_id(&self) -> Option<LogId> {
        self.applied.read().meta.last_log_id
    }

    /// Returns an adapter with a clone of the state, to which Raft applies nothing.
    pub fn copy_state(&self) -> Self {
        let (log, environment) = (self.log.clone(), self.environment.clone());
        let copy = Self::new(self.create_initial_state(), log, environment);
        let applied = self.applied.read();
        copy.replace_state(applied.state.clone_state(), applied.meta.clone());
        copy
    }

    /// Sets the state to the stored snapshot, if there is one.
    pub async fn load_stored_snapshot(&self) -> Result<(), StoreError> {
        if let Some((meta, file)) = self.log.store.get_snapshot(self.log.replica)? {
            let start_time = Instant::now();
            self.replace_state(self.decode_snapshot(&file).await?, meta);
            log_snapshot("loaded", &file, start_time);
        }
        Ok(())
    }

    pub async fn decode_snapshot(
        &self,
        file: &Arc<SnapshotFile>,
    ) -> Result<Box<dyn ErasedState>, StoreError> {
        let mut state = self.create_initial_state();
        let mut reader = file.create_reader();
        let mut next_chunk = reader.read_chunk().await?;
        while let Some(chunk) = next_chunk {
            let decode = async {
                tokio::task::yield_now().await;
                state.decode_chunk(&chunk)
            };
            (next_chunk, ()) = futures::try_join!(reader.read_chunk(), decode)?;
        }
        Ok(state)
    }

    pub fn replace_state(&self, state: Box<dyn ErasedState>, meta: SnapshotMeta) {
        let previous = std::mem::replace(
            &mut *self.applied.write(),
            AppliedState {
                snapshot_estimate_bytes: state.estimate_size(),
                state,
                meta,
                log_bytes: 0,
            },
        );
        drop(previous);
    }

    /// Stores a snapshot of a clone of the state, while entries continue to be applied.
    pub async fn write_snapshot(&self) -> Result<(), StoreError> {
        let store = &self.log.store;
        let mut writer = store
            .begin_built_snapshot(self.environment.generate_u64())
            .await;
        let (state, meta, log_bytes) = {
            let applied = self.applied.read();
            (
                applied.state.clone_state(),
                applied.meta.clone(),
                applied.log_bytes,
            )
        };
        let (start_time, estimate_bytes) = (Instant::now(), state.estimate_size());
        for chunk in state.encode_chunks() {
            writer.write_chunk(&chunk).await?;
        }
        let file = writer.finish_snapshot().await?;
        log_snapshot("wrote", &file, start_time);
        store.publish_snapshot(self.log.replica, meta, file).await?;
        let mut applied = self.applied.write();
        applied.log_bytes = applied.log_bytes.saturating_sub(log_bytes);
        applied.snapshot_estimate_bytes = estimate_bytes;
        Ok(())
    }
}

impl AppliedState {
    /// Whether the state has lost an eighth of its size since the last snapshot.
    pub fn has_shrunk(&self) -> bool {
        self.state.estimate_size() < self.snapshot_estimate_bytes / 8 * 7
    }

    pub fn apply_entry(&mut self, entry: Entry) -> Result<ErasedResponse> {
        self.log_bytes += get_entry_size_bytes(&entry);
        let mut response = None;
        match entry.payload {
            EntryPayload::Blank => {}
            EntryPayload::Normal(command) => {
                response = Some(
                    self.state
                        .apply_encoded(entry.log_id.leader_id.term, &command.0)?,
                );
            }
            EntryPayload::Membership(membership) => {
                self.meta.last_membership = StoredMembership::new(Some(entry.log_id), membership);
            }
        }
        self.meta.last_log_id = Some(entry.log_id);
        Ok(ErasedResponse {
            value: Mutex::new(response),
        })
    }
}

impl RaftStateMachine<RaftTypes> for RaftAdapter {
    type SnapshotData = SnapshotData;
    type SnapshotBuilder = SnapshotBuilder;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, StoredMembership)> {
        let meta = &self.applied.read().meta;
        Ok((meta.last_log_id, meta.last_membership.clone()))
    }

    async fn apply<E>(&mut self, entries: E) -> io::Result<()>
    where
        E: Stream<Item = io::Result<EntryResponder<RaftTypes>>> + Unpin + Send,
    {
        let mut batches = entries.ready_chunks(APPLY_BATCH_SIZE);
        while let Some(batch) = batches.next().await {
            let batch: Vec<_> = batch.into_iter().collect::<io::Result<_>>()?;
            let mut batch = batch.into_iter().peekable();
            while let Some(log_id) = batch.peek().map(|(entry, _)| entry.log_id) {
                let (last_log_id, is_confirmed) = self.gate.wait_for_entry(&self.log, log_id).await;
                let mut replies = Vec::new();
                {
                    let mut applied = self.applied.write();
                    while let Some((entry, responder)) =
                        batch.next_if(|(entry, _)| entry.log_id <= last_log_id)
                    {
                        if get_entry_size_bytes(&entry) > LARGE_ENTRY_BYTES {
                            RwLockWriteGuard::bump(&mut applied);
                        }
                        let response = applied.apply_entry(entry).map_err(io::Error::other)?;
                        replies.extend(responder.map(|responder| (responder, response)));
                    }
                }
                for (responder, response) in replies {
                    // A response without a value is `NotLeader` for the proposer.
                    responder.send(if is_confirmed {
                        response
                    } else {
                        ErasedResponse::default()
                    });
                }
            }
            tokio::task::coop::consume_budget().await;
        }
        Ok(())
    }

    // openraft treats a failed build as fatal, but a full drive is not. So an optional snapshot is
    // written before it is triggered, and its builder only reports it.
    async fn try_create_snapshot_builder(&mut self, force: bool) -> Option<SnapshotBuilder> {
        Some(SnapshotBuilder {
            adapter: self.clone(),
            is_written: !force,
        })
    }

    async fn get_snapshot_builder(&mut self) -> SnapshotBuilder {
        SnapshotBuilder {
            adapter: self.clone(),
            is_written: false,
        }
    }

    async fn install_snapshot(
        &mut self,
        meta: &SnapshotMeta,
        data: SnapshotData,
    ) -> io::Result<()> {
        let state = match data.state {
            Some(state) => state,
            None => self.decode_snapshot(&data.file).await?,
        };
        self.log
            .store
            .publish_received_snapshot(self.log.replica, meta.clone(), data.file)
            .await?;
        self.replace_state(state, meta.clone());
        self.verifier.reset();
        Ok(())
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<Snapshot>> {
        let snapshot = self.log.store.get_snapshot(self.log.replica)?;
        Ok(snapshot.map(|(meta, file)| Snapshot {
            meta,
            snapshot: SnapshotData { file, state: None },
        }))
    }
}

pub(crate) struct SnapshotBuilder {
    adapter: RaftAdapter,
    is_written: bool,
}

impl RaftSnapshotBuilder<RaftTypes> for SnapshotBuilder {
    type SnapshotData = SnapshotData;

    async fn build_snapshot(&mut self) -> io::Result<Snapshot> {
        if !self.is_written {
            self.adapter.write_snapshot().await?;
        }
        Ok(self
            .adapter
            .get_current_snapshot()
            .await?
            .expect("a snapshot was published"))
    }
}

pub(crate) type Raft = openraft::Raft<RaftTypes, RaftAdapter>;
