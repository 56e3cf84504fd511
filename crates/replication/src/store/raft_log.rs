//! One replica's part of the store, behind openraft's log traits.

use std::fmt::Debug;
use std::io;
use std::ops::{Bound, RangeBounds};
use std::sync::Arc;

use openraft::storage::{IOFlushed, RaftLogStorage};
use openraft::{LogIdOptionExt, LogState, RaftLogReader};
use tokio::sync::Notify;

use super::record::Record;
use super::{Store, StoreError, StoreState};
use crate::types::{Entry, LogId, RaftTypes, ReplicaId, Vote};

/// Entry bytes in one replication request, which shares its connection with heartbeats.
const MAX_REQUEST_BYTES: u64 = 512 << 10;

#[derive(Clone)]
pub struct RaftLog {
    pub store: Arc<Store>,
    pub replica: ReplicaId,
    append_signal: Arc<Notify>,
    /// Signalled when a vote is queued.
    pub vote_signal: Arc<Notify>,
}

impl RaftLog {
    pub fn new(store: Arc<Store>, replica: ReplicaId) -> Self {
        Self {
            store,
            replica,
            append_signal: Arc::default(),
            vote_signal: Arc::default(),
        }
    }

    /// Returns the id of the last entry that is in the log or in the snapshot, durable or not.
    pub fn get_last_log_id(&self) -> Result<Option<LogId>, StoreError> {
        self.store.read_log(self.replica, |log| {
            let snapshot = log.get_header().snapshot.as_ref();
            log.get_last_log_id()
                .max(snapshot.and_then(|(meta, _)| meta.last_log_id))
        })
    }

    /// Purges a log that ends before the snapshot's last entry, as after a crash between
    /// the installation of a snapshot and its purge. openraft does so only if the log's last term is
    /// not above the snapshot's, but an uncommitted entry can have a higher one.
    pub fn complete_snapshot_installation(&self) -> Result<(), StoreError> {
        self.store.queue_update(|state| {
            let log = state.get_log(self.replica)?;
            let snapshot = log.get_header().snapshot.as_ref();
            let snapshot_log_id = snapshot.and_then(|(meta, _)| meta.last_log_id);
            if snapshot_log_id.next_index() <= log.get_last_log_id().next_index() {
                return Ok(());
            }
            state.update_header(self.replica, |header| header.last_purged = snapshot_log_id)
        })
    }

    /// Appends `entries` while Raft does not run, and waits until they are durable.
    pub async fn save_entries(&self, entries: Vec<Entry>) -> Result<(), StoreError> {
        let update = |state: &mut StoreState| {
            state.get_log(self.replica)?;
            state.queue_record(self.replica, Record::Entries(entries));
            Ok(())
        };
        self.store.commit_update(update).await
    }

    /// Waits until the log reaches `log_id`.
    pub async fn wait_for_log_id(&self, log_id: Option<LogId>) -> Result<(), StoreError> {
        loop {
            let appended = self.append_signal.notified();
            if self.get_last_log_id()? >= log_id {
                return Ok(());
            }
            appended.await;
        }
    }
}

impl RaftLogReader<RaftTypes> for RaftLog {
    async fn try_get_log_entries<R: RangeBounds<u64> + Clone + Debug + Send>(
        &mut self,
        range: R,
    ) -> io::Result<Vec<Entry>> {
        Ok(self.store.read_log(self.replica, |log| {
            let start = match range.start_bound() {
                Bound::Included(&index) => index,
                Bound::Excluded(&index) => index + 1,
                Bound::Unbounded => 0,
            };
            (log.entries.list_entries(start..u64::MAX))
                .take_while(|stored| range.contains(&stored.get_index()))
                .map(|stored| stored.entry)
                .collect()
        })?)
    }

    async fn limited_get_log_entries(&mut self, start: u64, end: u64) -> io::Result<Vec<Entry>> {
        let limit_bytes = MAX_REQUEST_BYTES.min(self.store.in_flight_limit_bytes / 2);
        Ok(self.store.read_log(self.replica, |log| {
            let mut size_bytes = 0;
            let entries = log.entries.list_entries(start..end);
            let entries = entries.take_while(|stored| {
                let has_capacity = size_bytes < limit_bytes;
                size_bytes += stored.get_size_bytes();
                has_capacity
            });
            entries.map(|stored| stored.entry).collect()
        })?)
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        Ok(self
            .store
            .read_log(self.replica, |log| log.get_header().vote)?)
    }
}

impl RaftLogStorage<RaftTypes> for RaftLog {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<RaftTypes>> {
        Ok(self.store.read_log(self.replica, |log| LogState {
            last_purged_log_id: log.get_header().last_purged,
            last_log_id: log.get_last_log_id(),
        })?)
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        // The first poll queues the vote.
        let (result, ()) = futures::join!(self.store.save_vote(self.replica, *vote), async {
            self.vote_signal.notify_one()
        });
        Ok(result?)
    }

    async fn append<I>(&mut self, entries: I, callback: IOFlushed<RaftTypes>) -> io::Result<()>
    where
        I: IntoIterator<Item = Entry> + Send,
        I::IntoIter: Send,
    {
        let record = Record::Entries(entries.into_iter().collect());
        self.store.queue_update(|state| {
            state.get_log(self.replica)?;
            state.queue_record(self.replica, record);
            state.completions.push(Box::new(move |result| {
                callback.io_completed(result.map_err(Into::into))
            }));
            Ok(())
        })?;
        self.append_signal.notify_waiters();
        Ok(())
    }

    // Truncation and purging need not wait: whatever depends on them is queued behind them.
    async fn truncate_after(&mut self, last_log_id: Option<LogId>) -> io::Result<()> {
        Ok(self.store.queue_update(|state| {
            state.get_log(self.replica)?;
            state.queue_record(self.replica, Record::Truncate(last_log_id.next_index()));
            Ok(())
        })?)
    }

    async fn purge(&mut self, log_id: LogId) -> io::Result<()> {
        Ok(self.store.queue_update(|state| {
            state.update_header(self.replica, |header| header.last_purged = Some(log_id))
        })?)
    }
}
