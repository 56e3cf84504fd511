//! What a change adds to the used space and to the inode quotas, beyond what the tables count already.

use std::ops::Range;

use shinglefs_protocol::InodeId;
use shinglefs_protocol::credit::Account;
use shinglefs_protocol::quota::QuotaKey;

use super::ShardState;
use super::rules::RulesVersion;
use crate::transaction::Step;

impl ShardState {
    /// Returns the unreserved bytes of `range` that another extent also refers to. Replacing them frees nothing.
    pub fn count_shared_bytes(&self, inode: InodeId, range: Range<u64>) -> u64 {
        let shared_ranges = &self.segments.shared_ranges;
        if shared_ranges.is_empty() {
            return 0;
        }
        let gaps = self
            .extents
            .overwrite_reservations()
            .list_gaps(inode, range);
        (gaps.into_iter())
            .flat_map(|gap| {
                (self.extents.list_extents(inode, gap.clone()))
                    .filter_map(move |extent| extent.clip_to_range(gap.clone()))
            })
            .map(|extent| shared_ranges.count_bytes(&extent, 2))
            .sum()
    }

    /// Returns the bytes that become live if `inode` returns from the trash.
    pub fn count_restored_bytes(&self, inode: InodeId) -> u64 {
        let shared_ranges = &self.segments.shared_ranges;
        (self.trash.list_extents(inode))
            .filter(|extent| !extent.is_lost())
            .map(|extent| u64::from(extent.length_bytes) - shared_ranges.count_bytes(&extent, 1))
            .sum()
    }

    /// Lists the account of each inode that starts to count toward its quotas when its intent commits.
    pub fn list_prepared_accounts(&self) -> impl Iterator<Item = Account> {
        self.intents.list_steps().filter_map(|step| match step {
            Step::CreateInode(new) | Step::CloneInode(new, _) => {
                Some(self.quota_table().get_account(new.uid, new.tree))
            }
            Step::AddLink(inode) => {
                let file = self.inodes.get_inode(*inode).ok()?;
                (self.inodes.get_account(*inode).ok())
                    .filter(|_| file.get_uncharged_usage().inode_count > 0)
            }
            _ => None,
        })
    }

    /// Whether the allotments cover one more inode in `account`.
    pub fn has_inode_allotment(&self, account: Account) -> bool {
        let table = self.quota_table();
        let count_prepared_inodes = |key: QuotaKey| match self.rules_version >= RulesVersion::V8 {
            true => (self.list_prepared_accounts())
                .filter(|other| table.list_account_keys(*other).any(|own| own == key))
                .count() as u64,
            false => 0,
        };
        table.list_account_keys(account).all(|key| {
            (table.find_limit(key)).is_some_and(|limit| limit.inode_count == u64::MAX)
                || table.get_local_usage(key).inode_count + count_prepared_inodes(key)
                    < table.get_allotment(key).inode_count
        })
    }
}
