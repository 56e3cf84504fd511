//! Serves the range leases of a shard: their messages, their poll, and the log of their holders.
//!
//! No request confirms the leadership. A deposed leader grants only to logged holders, whose reports its
//! successor awaits, and a session ignores the old leader once it has reported.
//!
//! The table is locked before the replicated state is read, and never together with the other soft state.

mod file;
mod table;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use shinglefs_protocol::range_lease::{
    ChangedRanges, EventBatch, EventCursor, ExchangeLeases, FindChangedRanges, LeaseEvent,
    ListNewerRanges, MAX_BATCH_COUNT, MessageBatch, NewerRanges, WHOLE_FILE,
};
use shinglefs_protocol::{Error, InodeId, Result, SessionId};
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use super::context::LeaderContext;
use crate::state::{Action, Change, ReadScope, ShardState, list_newer_ranges};
use file::Barrier;
use table::{LoggedFiles, RangeLeaseTable};

/// The closed holders of this period leave the log together.
const REMOVAL_INTERVAL: Duration = Duration::from_secs(1);
const RETRY_DELAY: Duration = Duration::from_millis(100);
/// The keep-alive that reports a close wakes no check.
const HANDLE_POLL_INTERVAL: Duration = Duration::from_millis(10);

impl LoggedFiles for ShardState {
    fn get_size(&self, inode: InodeId) -> u64 {
        (self.inodes.get_attributes(inode)).map_or(0, |attributes| attributes.size_bytes)
    }

    fn list_holders(&self, inode: InodeId) -> Vec<SessionId> {
        self.lease_holders.list_sessions(inode)
    }
}

pub struct RangeLeases {
    context: Arc<LeaderContext>,
    table: Mutex<RangeLeaseTable>,
    /// Nothing else is locked while this is.
    event_queued: Mutex<BTreeMap<SessionId, Arc<Notify>>>,
    barrier_changed: Notify,
    holder_added: Notify,
}

/// While it exists, no lease that conflicts with its barrier is granted.
struct BarrierGuard<'a> {
    leases: &'a RangeLeases,
    inode: InodeId,
    id: u64,
}

impl Drop for BarrierGuard<'_> {
    fn drop(&mut self) {
        (self.leases).change_table(|table, state| table.remove_barrier(self.inode, self.id, state));
    }
}

struct HandleCheck<'a> {
    leases: &'a RangeLeases,
    id: u64,
}

impl Drop for HandleCheck<'_> {
    fn drop(&mut self) {
        self.leases.table.lock().end_handle_check(self.id);
    }
}

impl RangeLeases {
    pub fn new(context: Arc<LeaderContext>) -> Self {
        let table = context.group.read(|state| {
            let inodes = state.lease_holders.list_rows().map(|(inode, _)| inode);
            RangeLeaseTable::new(context.term, inodes.collect(), state)
        });
        Self {
            context,
            table: Mutex::new(table),
            event_queued: Mutex::default(),
            barrier_changed: Notify::new(),
            holder_added: Notify::new(),
        }
    }

    fn change_table<T>(&self, change: impl FnOnce(&mut RangeLeaseTable, &ShardState) -> T) -> T {
        let mut table = self.table.lock();
        let result = self.context.group.read(|state| change(&mut table, state));
        let wakeups = table.take_wakeups();
        drop(table);
        for session in &wakeups.sessions {
            if let Some(event_queued) = self.event_queued.lock().get(session) {
                event_queued.notify_waiters();
            }
        }
        if wakeups.has_barriers {
            self.barrier_changed.notify_waiters();
        }
        if wakeups.has_unlogged_holder {
            self.holder_added.notify_one();
        }
        result
    }

    pub fn exchange_messages(&self, batch: MessageBatch) -> Result<EventBatch> {
        let cursor = batch.cursor;
        self.change_table(|table, state| {
            (state.sessions.get_mount_id(cursor.session)).map(|_| table.apply_batch(batch, state))
        })?;
        self.list_events(cursor)
    }

    pub fn list_events(&self, cursor: EventCursor) -> Result<EventBatch> {
        self.change_table(|table, state| {
            state.sessions.get_mount_id(cursor.session)?;
            let mut batch = table.list_events(cursor);
            if batch.term < cursor.term {
                let (group, leader) = (self.context.group.id(), None);
                return Err(Error::NotLeader { group, leader });
            }
            let grants = (batch.events.iter())
                .filter(|(_, event)| matches!(event, LeaseEvent::Grant { .. }));
            let inodes = BTreeSet::from_iter(grants.map(|(inode, _)| *inode));
            batch.attributes = (inodes.into_iter())
                .filter_map(|inode| state.inodes.get_attributes(inode).ok())
                .collect();
            Ok(batch)
        })
    }

    /// Waits until [`Self::list_events`] has an event, another term or an error for `cursor`.
    pub async fn wait_for_events(&self, cursor: EventCursor) {
        let is_idle = || {
            (self.list_events(cursor))
                .is_ok_and(|batch| batch.term == cursor.term && batch.events.is_empty())
        };
        if is_idle() {
            let event_queued =
                (self.event_queued.lock().entry(cursor.session).or_default()).clone();
            let notified = event_queued.notified();
            if is_idle() {
                notified.await;
            }
        }
    }

    /// Call it once the end of `sessions` has been applied.
    pub fn end_sessions(&self, sessions: &[SessionId]) {
        self.change_table(|table, state| table.end_sessions(sessions, state));
        for session in sessions {
            if let Some(event_queued) = self.event_queued.lock().remove(session) {
                event_queued.notify_waiters();
            }
        }
    }

    /// Waits until no session has a lease of `inode`, and grants none until the result is dropped.
    pub async fn recall_file(&self, inode: InodeId) -> impl Drop {
        let barrier = Barrier {
            session: SessionId::default(),
            range: WHOLE_FILE,
            is_truncation: false,
        };
        self.recall_range(inode, barrier).await
    }

    /// Waits until no other session has a lease that conflicts with `barrier`.
    pub async fn recall_range(&self, inode: InodeId, barrier: Barrier) -> impl Drop {
        let guard = BarrierGuard {
            leases: self,
            inode,
            id: self.change_table(|table, state| table.add_barrier(inode, barrier, state)),
        };
        loop {
            let changed = self.barrier_changed.notified();
            if self.table.lock().is_barrier_ready(inode, guard.id) {
                return guard;
            }
            changed.await;
        }
    }

    pub async fn exchange_leases(self: Arc<Self>, request: ExchangeLeases) -> Result<EventBatch> {
        let result = self.exchange_messages(request.batch);
        // A deposed leader may not know the session.
        if result.is_err() {
            Box::pin(self.context.confirm_leadership()).await?;
        }
        result
    }

    /// Waits until each present handle of `inodes` is confirmed by its session, or has ended.
    pub async fn check_handles(&self, inodes: &BTreeSet<InodeId>) {
        let is_listed = |(inode, _): &(InodeId, SessionId)| inodes.contains(inode);
        let mut handles = BTreeSet::from_iter(
            (self.context.soft_state.lock().handles.list_handles()).filter(is_listed),
        );
        let id = self.change_table(|table, state| {
            handles.retain(|(_, session)| state.sessions.get_mount_id(*session).is_ok());
            table.begin_handle_check(handles)
        });
        let _check = HandleCheck { leases: self, id };
        let is_open = |&(inode, session): &(InodeId, SessionId)| {
            self.context
                .soft_state
                .lock()
                .handles
                .has_handle(session, inode)
        };
        loop {
            let unconfirmed_handles = self.table.lock().list_unconfirmed_handles(id);
            if !unconfirmed_handles.iter().any(is_open) {
                return;
            }
            sleep(HANDLE_POLL_INTERVAL).await;
        }
    }

    pub async fn run_holder_logging(self: Arc<Self>) {
        loop {
            let changes = self.table.lock().begin_log_change();
            let change_count = changes.added.len() + changes.removed.len();
            if change_count > 0 {
                let action = Action::ChangeLeaseHolders(changes.clone());
                while let Err(error) = self.context.commit_action(action.clone()).await {
                    tracing::debug!(shard = %self.context.shard, %error, "cannot log the lease holders");
                    sleep(RETRY_DELAY).await;
                }
                self.change_table(|table, state| table.finish_log_change(changes, state));
            }
            if change_count < MAX_BATCH_COUNT {
                // An elapsed timeout is the idle case, not a failure.
                let _ = timeout(REMOVAL_INTERVAL, self.holder_added.notified()).await;
            }
        }
    }

    pub async fn find_changed_ranges(
        self: Arc<Self>,
        request: FindChangedRanges,
    ) -> Result<ChangedRanges> {
        self.context
            .synchronize_scope(ReadScope::Inode(request.inode))
            .await?;
        let state = self.context.group.read(ShardState::clone);
        Ok(state
            .lease_holders
            .find_changed_ranges(&state.inodes, &state.extents, &request)?)
    }

    pub async fn list_newer_ranges(
        self: Arc<Self>,
        request: ListNewerRanges,
    ) -> Result<NewerRanges> {
        self.context
            .read_scope(ReadScope::Inode(request.inode), |state| {
                list_newer_ranges(&state.inodes, &state.extents, &request)
            })
            .await
    }
}

/// Returns the inode and the barrier of a `change` that must follow the buffered changes of other sessions.
pub fn find_barrier(session: SessionId, change: &Change) -> Option<(InodeId, Barrier)> {
    let (inode, range, is_truncation) = match change {
        Change::SetAttributes { request, .. } => match request.size_bytes {
            Some(size_bytes) => (request.inode, size_bytes..u64::MAX, true),
            // A later commit keeps the current time by its value.
            None if request.modification_time.is_none() || request.is_time_current => return None,
            None => (request.inode, WHOLE_FILE, false),
        },
        Change::ChangeRange(request) => {
            let end = request.offset.saturating_add(request.length_bytes);
            match (request.is_hole_punched, request.is_size_extended) {
                (true, _) => (request.inode, request.offset..end, false),
                (false, true) => (request.inode, end..end, false),
                (false, false) => return None,
            }
        }
        Change::CloneRange(request) => {
            let end = request.offset.saturating_add(request.length_bytes);
            (request.inode, request.offset..end, false)
        }
        _ => return None,
    };
    let barrier = Barrier {
        session,
        range,
        is_truncation,
    };
    Some((inode, barrier))
}
