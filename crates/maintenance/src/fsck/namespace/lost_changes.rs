//! Finds the shards that a recovery has restored, and the files whose names they lost a change of.

use std::collections::{BTreeMap, BTreeSet};

use shinglefs_protocol::maintenance::{
    GetLossTime, LinkChange, ListAppliedTransactions, ListLinkChanges, MAX_LINK_CHANGE_COUNT,
};
use shinglefs_protocol::{InodeId, Result, ShardId, TransactionId};
use shinglefs_routing::ClusterClient;

use crate::query::{collect_pages, query_shard};

/// Names of the same generation have existed at the same time, so they are true hard links.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Generation {
    Restored { loss_time_ns: i64, shard: ShardId },
    Current,
}

#[derive(Default)]
pub struct LostChanges {
    /// See [`GetLossTime`].
    loss_times_ns: BTreeMap<ShardId, i64>,
    /// Transactions that a restored shard has not lost, whatever their times.
    applied_transactions: BTreeSet<(ShardId, TransactionId)>,
    files: BTreeSet<InodeId>,
    /// Whether a shard has discarded records that `files` may need.
    is_incomplete: bool,
}

impl LostChanges {
    pub async fn load(cluster: &ClusterClient) -> Result<Self> {
        let (mut lost_changes, map) = (Self::default(), cluster.get_map());
        for shard in map.list_shards() {
            if let Some(time_ns) = query_shard(cluster, GetLossTime { shard }).await? {
                lost_changes.loss_times_ns.insert(shard, time_ns);
                let transactions = query_shard(cluster, ListAppliedTransactions { shard }).await?;
                (lost_changes.applied_transactions)
                    .extend(transactions.into_iter().map(|id| (shard, id)));
            }
        }
        for shard in map.list_shards() {
            let create_request = |last: Option<&LinkChange>| ListLinkChanges {
                shard,
                after: last.copied(),
            };
            let changes = collect_pages(cluster, usize::MAX, create_request).await?;
            lost_changes.add_changes(shard, &changes);
        }
        Ok(lost_changes)
    }

    /// `changes` are all records of `shard`, oldest first.
    fn add_changes(&mut self, shard: ShardId, changes: &[LinkChange]) {
        self.is_incomplete |= changes.len() >= MAX_LINK_CHANGE_COUNT
            && (self.loss_times_ns.iter())
                .any(|(&peer, &time_ns)| peer != shard && time_ns < changes[0].time_ns);
        let lost_changes = changes.iter().filter(|change| {
            (self.loss_times_ns.get(&change.peer)).is_some_and(|&time_ns| time_ns < change.time_ns)
                && !(self.applied_transactions).contains(&(change.peer, change.transaction))
        });
        self.files.extend(lost_changes.map(|change| change.inode));
    }

    pub fn list_restored_shards(&self) -> impl Iterator<Item = ShardId> {
        self.loss_times_ns.keys().copied()
    }

    pub fn may_affect_file(&self, inode: InodeId) -> bool {
        self.is_incomplete || self.files.contains(&inode)
    }

    /// Returns the generation of the names in the directory `parent`.
    pub fn get_generation(&self, parent: InodeId) -> Generation {
        let shard = parent.shard();
        (self.loss_times_ns.get(&shard)).map_or(Generation::Current, |&loss_time_ns| {
            Generation::Restored {
                loss_time_ns,
                shard,
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_transaction(sequence: u64) -> TransactionId {
        TransactionId {
            sequence,
            ..TransactionId::default()
        }
    }

    fn find_affected_files(changes: impl Iterator<Item = (i64, u16)>) -> Vec<u64> {
        let mut lost_changes = LostChanges {
            loss_times_ns: [(ShardId(1), 100)].into(),
            applied_transactions: [(1, 103), (2, 104)]
                .map(|(shard, sequence)| (ShardId(shard), create_transaction(sequence)))
                .into(),
            ..LostChanges::default()
        };
        let changes = Vec::from_iter(changes.map(|(time_ns, peer)| LinkChange {
            time_ns,
            inode: InodeId(time_ns as u64),
            peer: ShardId(peer),
            transaction: create_transaction(time_ns as u64),
        }));
        lost_changes.add_changes(ShardId(0), &changes);
        Vec::from_iter((99..105).filter(|&id| lost_changes.may_affect_file(InodeId(id))))
    }

    #[test]
    fn change_is_lost_if_it_follows_the_loss_time_of_its_peer() {
        let changes = [(99, 1), (100, 1), (101, 1), (102, 2)];
        assert_eq!(find_affected_files(changes.into_iter()), [101]);
    }

    #[test]
    fn change_is_not_lost_if_its_peer_has_applied_the_transaction() {
        assert_eq!(find_affected_files([(103, 1), (104, 1)].into_iter()), [104]);
    }

    #[test]
    fn every_file_is_affected_if_a_full_table_starts_after_the_loss_time() {
        for (start_ns, expected_count) in [(100, 0), (101, 6)] {
            let changes = (start_ns..).take(MAX_LINK_CHANGE_COUNT);
            let files = find_affected_files(changes.map(|time_ns| (time_ns, 2)));
            assert_eq!(files.len(), expected_count);
        }
    }
}
