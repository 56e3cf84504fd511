//! Continues the open files, locks and write errors of a process that has served the same mount.
//!
//! Invariant: no lock of a predecessor is released before its delayed mutations are refused.

pub(crate) mod description;
pub(crate) mod records;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use shinglefs_protocol::segment::Lifetime;
use shinglefs_protocol::{Error, FileError, InodeId, ShardId};
use shinglefs_session::MAX_MUTATION_DELAY;
use tokio::time::timeout;

use crate::Access;
use crate::locks::records::{InheritedLocks, RecordedLocks};
use crate::takeover::description::FileDescription;
use crate::write::records::{InheritedWrites, create_loss_error};
use crate::{Client, File};
use records::{InheritedRecords, RecordStore};

const MAX_CONCURRENT_OPEN_COUNT: usize = 256;
/// No call on any shard is answered during a takeover.
const SHARD_TIMEOUT: Duration = Duration::from_secs(5);

impl File {
    /// Returns the latest data version that only this process's commits separate from `data_version`.
    pub fn skip_local_versions(&self, data_version: u64) -> u64 {
        self.inode.buffer.advance_version(data_version)
    }

    /// Records that the stores to `range` were in pages of a predecessor, which have no base.
    pub fn record_lost_stores(&self, range: Range<u64>) {
        self.record_loss(range, FileError::WriteConflict.into());
    }

    /// Records that a predecessor may have committed any part of an append.
    pub fn record_lost_append(&self) {
        self.record_loss(0..0, create_loss_error());
    }

    fn record_loss(&self, range: Range<u64>, error: Error) {
        (self.buffer).observe_file_version(self.get_cached_attributes().data_version);
        self.record_dropped_range(range, error);
    }

    pub fn describe_handle(&self) -> FileDescription {
        FileDescription {
            id: self.id,
            attributes: self.get_cached_attributes(),
            is_writable: self.access() == Access::ReadWrite,
            drop_count: self.buffer.get_initial_drop_count(),
            is_append_interrupted: false,
        }
    }
}

impl Client {
    pub fn records(&self) -> &RecordStore {
        self.state.pipeline.records()
    }

    /// Lets the writes of throttled users proceed while the result exists.
    pub fn suspend_admission(&self) -> shinglefs_segment::AdmissionSuspension {
        self.state.pipeline.writer().suspend_admission()
    }

    /// Waits until each earlier write is committed or dropped. Unlike a flush, it reports no error.
    pub async fn wait_for_all_commits(&self) {
        let inodes = self.list_writable_inodes();
        join_all(inodes.iter().map(|inode| inode.buffer.wait_for_commits())).await;
    }

    /// Returns a file with writes or stores that the end of this process would lose.
    pub fn find_uncommitted_file(&self) -> Option<InodeId> {
        let mut inodes = self.list_writable_inodes().into_iter();
        let inode =
            inodes.find(|inode| inode.buffer.get_pending().is_some() || inode.buffer.has_stores());
        inode.map(|inode| inode.id)
    }

    /// Replaces the sessions of the mounts `predecessor_ids`, and returns the files of `descriptions`. The
    /// writes that `records` shows as uncommitted count as dropped.
    ///
    /// It must be the first use of this client, and continues without the shards that do not answer.
    /// Also returns a handle of each of `directories`, and the shards whose files have current attributes.
    pub async fn take_over(
        &self,
        predecessor_ids: &[u64],
        records: &InheritedRecords,
        descriptions: &[FileDescription],
        directories: &[InodeId],
    ) -> io::Result<(
        Vec<File>,
        BTreeMap<InodeId, crate::OpenHandle>,
        BTreeSet<ShardId>,
    )> {
        let locks = InheritedLocks::new(records.list_values::<RecordedLocks>()?, descriptions);
        let mut writes = InheritedWrites::new(records, locks.list_exclusive_file_ids())?;
        let mut inode_descriptions = BTreeMap::<_, Vec<_>>::new();
        for description in descriptions {
            let inode = description.attributes.inode;
            inode_descriptions
                .entry(inode)
                .or_default()
                .push(description);
            if description.is_append_interrupted {
                writes.add_lost_append(inode);
            }
        }
        let files = BTreeSet::from_iter(
            inode_descriptions
                .keys()
                .copied()
                .chain(writes.list_inodes()),
        );
        let inodes = BTreeSet::from_iter(files.iter().chain(directories).copied());
        let sessions = &self.state.sessions;
        let (handles, replacements) = sessions.replace_sessions(predecessor_ids, &inodes);

        // While it held an exclusive lock, each mutation of a predecessor had this deadline.
        let shards = BTreeSet::from_iter(inodes.iter().map(|inode| inode.shard()));
        let awaited_replacements = (replacements.iter())
            .filter(|(shard, _)| !locks.is_empty() || shards.contains(shard))
            .map(|(_, replacement)| replacement.clone());
        let _ = timeout(MAX_MUTATION_DELAY, join_all(awaited_replacements)).await;
        let has_replied = |shard: &ShardId| replacements[shard].peek().is_some();
        let awaited_shards =
            &Mutex::new(BTreeSet::from_iter(shards.into_iter().filter(has_replied)));
        let open_inode = |inode: InodeId| async move {
            if awaited_shards.lock().contains(&inode.shard()) {
                match timeout(SHARD_TIMEOUT, sessions.open_file(inode)).await {
                    Ok(result) => return (inode, result.ok()),
                    Err(_) => awaited_shards.lock().remove(&inode.shard()),
                };
            }
            (inode, None)
        };
        let pages = stream::iter(files).map(open_inode);
        let pages: Vec<_> = pages.buffered(MAX_CONCURRENT_OPEN_COUNT).collect().await;
        let awaited_shards = awaited_shards.lock().clone();
        let is_deferred = |inode: InodeId| !awaited_shards.contains(&inode.shard());
        let (mut files, pipeline) = (BTreeMap::new(), &self.state.pipeline);
        for (inode, page) in pages {
            let descriptions = inode_descriptions.remove(&inode).unwrap_or_default();
            let (attributes, lifetime) = match (page, descriptions.first()) {
                (Some((_, page)), _) => (Some(page.attributes), page.lifetime),
                (None, None) if !is_deferred(inode) => continue,
                (None, description) => {
                    (description.map(|file| file.attributes), Lifetime::default())
                }
            };
            let mut open_files = |descriptions: Vec<&FileDescription>| {
                for description in descriptions {
                    let access = match description.is_writable {
                        true => Access::ReadWrite,
                        false => Access::ReadOnly,
                    };
                    let attributes = attributes.unwrap_or(description.attributes);
                    let (inode, _) =
                        self.register_handle(handles[&inode].clone(), attributes, lifetime, access);
                    files.insert(description.id, File::new(inode, description.id, access));
                }
            };
            // A drop is a sticky error of the handles that precede it.
            let (failed, others) = (descriptions.into_iter())
                .partition(|description| writes.has_drop_after(inode, description.drop_count));
            open_files(failed);
            let current_attributes = attributes.filter(|_| !is_deferred(inode));
            let data_version = current_attributes.map(|attributes| attributes.data_version);
            writes.record_drops(pipeline, inode, data_version, lifetime);
            open_files(others);
            if is_deferred(inode) {
                pipeline.access_dropped_writes(inode, |record| record.forget_version());
                tokio::spawn(self.clone().refresh_inherited_file(inode));
            }
        }
        // A resent release can name any earlier id. The mount id is random.
        (self.state.open_inodes.lock()).skip_file_ids(self.mount_id() >> 2);

        let adoptions = replacements.into_iter().filter_map(|(shard, replacement)| {
            let adoption = locks.adopt_locks(self.clone(), shard, replacement, &inodes);
            Some(tokio::spawn(adoption)).filter(|_| awaited_shards.contains(&shard))
        });
        let _ = timeout(SHARD_TIMEOUT, join_all(Vec::from_iter(adoptions))).await;
        let take_file = |description: &FileDescription| files.remove(&description.id);
        let files = descriptions.iter().map(take_file).collect::<Option<_>>();
        let files = files.ok_or_else(|| io::Error::other("two records have one handle"))?;
        Ok((files, handles, awaited_shards))
    }

    /// Waits for the shard of a file that has been continued with its recorded attributes.
    async fn refresh_inherited_file(self, inode: InodeId) {
        let data_version = match self.state.sessions.open_file(inode).await {
            Ok((_, page)) => self.observe_attributes(page.attributes, None).data_version,
            Err(Error::File(FileError::StaleInode)) => 0,
            Err(_) => return,
        };
        (self.state.pipeline)
            .access_dropped_writes(inode, |record| record.resolve_version(data_version));
    }
}
