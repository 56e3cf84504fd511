//! Extends the log of a rejoining replica with the entries of the peer that has the best log.
//!
//! The replica votes for no shorter log, because it cannot tell whether those entries were
//! acknowledged. That peer may be unable to lead, for example with a hung drive, but it answers from
//! memory. After the copy, the replica can lead itself, and no entry is given up.
//!
//! Invariant: the log only grows, and remains a prefix of a log that some leader had.

use std::sync::Arc;

use openraft::RaftLogReader;
use shinglefs_protocol::Result;

use crate::messages::FetchEntries;
use crate::network::PeerConnection;
use crate::replica::{Replica, convert_raft_error};
use crate::types::{Entry, LogId, Member, get_entry_size_bytes};

impl Replica {
    /// Works before Raft runs.
    pub async fn list_following_entries(
        &self,
        FetchEntries(log_id): FetchEntries,
    ) -> Result<Vec<Entry>> {
        let (mut reader, next_index) = (self.log.clone(), log_id.index + 1);
        let entries = reader.limited_get_log_entries(next_index, u64::MAX).await;
        let entries = entries.map_err(convert_raft_error)?;
        // Entries with equal ids follow equal logs, so a change between the two reads does no harm.
        let is_continuation = (self.context.store).read_log(self.member.replica, |log| {
            let contains = |expected: LogId| {
                let stored = log.entries.list_entries(expected.index..u64::MAX).next();
                stored.is_some_and(|stored| stored.entry.log_id == expected)
            };
            (contains(log_id) || log.get_header().last_purged == Some(log_id))
                && (entries.first()).is_some_and(|entry| entry.log_id.index == next_index)
                && entries.last().is_some_and(|entry| contains(entry.log_id))
        })?;
        Ok(if is_continuation { entries } else { Vec::new() })
    }

    /// Copies entries of terms up to `max_term` until the log reaches the minimum state, or `peer`
    /// has none that continue it. Raft must not run yet.
    pub(super) async fn copy_entries(self: &Arc<Self>, peer: Member, max_term: u64) -> Result<()> {
        let (store, id) = (&self.context.store, self.member.replica);
        let connection = PeerConnection {
            replica: self.clone(),
            target: peer,
        };
        while let Some(log_id) = self.log.get_last_log_id()?
            && !self.permits_candidate(Some(log_id))
            // Otherwise the snapshot is ahead of the log, which Raft truncates at its start.
            && store.read_log(id, |log| log.get_last_log_id())? == Some(log_id)
        {
            let mut entries = (connection.call_with_term_timeout(FetchEntries(log_id))).await?;
            entries.retain(|entry| entry.log_id.leader_id.term <= max_term);
            if entries.is_empty() {
                break;
            }
            store.check_reserve_space(entries.iter().map(get_entry_size_bytes).sum())?;
            self.log.save_entries(entries).await?;
        }
        Ok(())
    }
}
