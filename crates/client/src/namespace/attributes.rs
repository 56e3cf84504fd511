//! Attributes and extended attributes.
//!
//! Invariants:
//! - Returned attributes include this mount's buffered writes. Those are sampled before the shard
//!   is asked, so a write is in the sample, in the reply, or in both.
//! - Every reply about an open file passes through its extent cache, so a read never uses extents
//!   that are older than a size that the application has seen.

use std::collections::BTreeMap;

use bytes::Bytes;
use futures::future::try_join_all;
use shinglefs_protocol::file::{
    Attributes, GetBatchAttributes, GetXattrs, MAX_FILE_SIZE_BYTES, MAX_XATTR_BYTES, SetAttributes,
    SetXattr, clear_privilege_bits, compute_change_time, is_modified_later,
};
use shinglefs_protocol::session::Mutation;
use shinglefs_protocol::{FileError, InodeId, Result};

use crate::Client;
use crate::write::PendingWrites;

impl Client {
    pub async fn get_attributes(&self, inode: InodeId) -> Result<Attributes> {
        let (attributes, pending) = self.sample_attributes(inode).await?;
        Ok(self.observe_attributes(attributes, pending))
    }

    /// Sends one request to each shard, and omits deleted inodes.
    pub async fn get_batch_attributes(
        &self,
        inodes: impl IntoIterator<Item = InodeId>,
    ) -> Result<BTreeMap<InodeId, Attributes>> {
        let (mut batches, mut pending_writes) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::new());
        for inode in inodes {
            batches.entry(inode.shard()).or_default().push(inode);
            let pending = self.sample_pending_writes(inode).await;
            pending_writes.extend(pending.map(|pending| (inode, pending)));
        }
        let calls = batches.into_iter().map(async |(shard, inodes)| {
            let request = GetBatchAttributes { shard, inodes };
            self.cluster().call_shard(&request).await
        });
        let records = try_join_all(calls).await?.into_iter().flatten().flatten();
        Ok(BTreeMap::from_iter(records.map(|record| {
            let pending = pending_writes.remove(&record.inode);
            (record.inode, self.observe_attributes(record, pending))
        })))
    }

    /// Returns the committed attributes, and the writes that they may lack.
    async fn sample_attributes(
        &self,
        inode: InodeId,
    ) -> Result<(Attributes, Option<PendingWrites>)> {
        let pending = self.sample_pending_writes(inode).await;
        let attributes = match self.leases().find_attributes(inode) {
            Some(record) => record,
            None => self.leases().fetch_attributes(inode).await?,
        };
        Ok((attributes, pending))
    }

    /// A change of size or times first commits the file's buffered writes, so that a late commit
    /// cannot undo it. A change of size also sets the modification time.
    pub async fn set_attributes(&self, mut changes: SetAttributes) -> Result<Attributes> {
        let inode = changes.inode;
        if let Some(size_bytes) = changes.size_bytes {
            if size_bytes > MAX_FILE_SIZE_BYTES {
                return Err(FileError::FileTooLarge.into());
            }
            changes.modification_time.get_or_insert(self.get_time());
        }
        let resized_file = changes.size_bytes.and_then(|_| self.find_open_inode(inode));
        let _truncation = resized_file.map(|file| file.buffer.begin_truncation());
        if let Some(time) = changes.modification_time {
            // A change of nothing else is part of the commit, which saves a log entry.
            let time_change = SetAttributes {
                inode,
                modification_time: Some(time),
                ..SetAttributes::default()
            };
            if changes == time_change
                && let Some(file) = self.find_open_inode(inode)
                && file.buffer.has_exclusive_lease()
                && file.buffer.set_modification_time(time, self.get_time())
            {
                file.flush().await?;
                return self.get_attributes(inode).await;
            }
            if let Some(file) = self.find_open_inode(inode) {
                file.wait_for_commits().await?;
            }
        }
        // The commit of an earlier write could clear the new bits.
        if (changes.mode).is_some_and(|mode| clear_privilege_bits(mode) != mode)
            && let Some(file) = self.find_open_inode(inode)
        {
            file.wait_for_commits().await?;
        }
        let pending = self.sample_pending_writes(inode).await;
        // An archiver's `fchown` usually changes only the change time, which the writes' commit sets.
        if pending.is_some()
            && let Some(leased) = self.leases().find_attributes(inode)
            && is_redundant_owner_change(&changes, &leased)
        {
            let pending = self
                .find_open_inode(inode)
                .and_then(|file| {
                    file.buffer.set_change_time(self.get_time());
                    file.buffer.get_pending()
                })
                .or(pending);
            return Ok(self.observe_attributes(leased, pending));
        }
        let (size_bytes, new_owner) = (changes.size_bytes, changes.uid);
        let attributes = match size_bytes.and_then(|_| self.find_open_inode(inode)) {
            Some(inode) => {
                let attributes = inode.mutate_data(changes).await?;
                inode
                    .buffer
                    .record_version(attributes.data_version, attributes.size_bytes..u64::MAX);
                attributes
            }
            None => self.mutate_inode(inode, changes).await?,
        };
        if let Some(size_bytes) = size_bytes {
            (self.state.pipeline).access_dropped_writes(inode, |record| {
                record.record_truncation(size_bytes);
                record.record_local_version(attributes.data_version);
            });
        }
        if let Some(file) = new_owner.and_then(|_| self.find_open_inode(inode)) {
            file.credit.forget_account();
        }
        Ok(self.observe_attributes(attributes, pending))
    }

    /// Returns the names and values of all extended attributes.
    pub async fn get_xattrs(&self, inode: InodeId) -> Result<Vec<(Bytes, Bytes)>> {
        self.cluster().call_shard(&GetXattrs { inode }).await
    }

    pub async fn set_xattr(&self, request: SetXattr) -> Result<()> {
        if request.name.len() + request.value.as_ref().map_or(0, Bytes::len) > MAX_XATTR_BYTES {
            return Err(FileError::AttributeTooLarge.into());
        }
        self.mutate_inode(request.inode, request).await
    }

    /// Fails if this mount has lost a lock on `inode`.
    async fn mutate_inode<M: Mutation>(&self, inode: InodeId, mutation: M) -> Result<M::Response> {
        match self.find_open_inode(inode) {
            Some(inode) => inode.mutate_data(mutation).await,
            None => self.state.sessions.mutate(mutation).await,
        }
    }

    /// Commits the buffered writes of `inode`, if it is open.
    pub async fn flush_inode(&self, inode: InodeId) -> Result<()> {
        match self.find_open_inode(inode) {
            Some(inode) => inode.flush().await,
            None => Ok(()),
        }
    }

    /// Buffered appends are committed first: their offsets are unknown, so adding their length to
    /// the reply could count them twice.
    async fn sample_pending_writes(&self, inode: InodeId) -> Option<PendingWrites> {
        let inode = self.find_open_inode(inode)?;
        let pending = inode.buffer.get_pending()?;
        if pending.appended_bytes == 0 {
            return Some(pending);
        }
        // The error is sticky, so the writer receives it from its next call.
        let _ = inode.buffer.flush().await;
        None
    }

    /// Records a reply of the shard, and returns it with `pending` applied.
    pub(crate) fn observe_attributes(
        &self,
        mut attributes: Attributes,
        pending: Option<PendingWrites>,
    ) -> Attributes {
        if let Some(inode) = self.find_open_inode(attributes.inode) {
            inode.extent_cache.lock().observe_attributes(attributes);
        }
        if let Some(pending) = pending {
            attributes.size_bytes = attributes.size_bytes.max(pending.end_offset);
            // An upper bound: archivers skip the data of a file that reports no blocks.
            attributes.allocated_bytes = (attributes.allocated_bytes + pending.end_offset)
                .min(attributes.size_bytes.max(attributes.allocated_bytes));
            let write_time = pending.modification_time;
            if !is_modified_later(attributes.modification_time, write_time, self.get_time()) {
                attributes.modification_time = write_time;
            }
            attributes.change_time =
                compute_change_time(attributes.change_time, pending.change_time);
        }
        attributes
    }
}

fn is_redundant_owner_change(changes: &SetAttributes, attributes: &Attributes) -> bool {
    const SETUID_AND_SETGID_BITS: u16 = 0o6000;
    let redundant_change = SetAttributes {
        inode: attributes.inode,
        uid: Some(attributes.uid),
        gid: Some(attributes.gid),
        is_privilege_cleared: changes.is_privilege_cleared,
        required_owner: changes.required_owner.and(Some(attributes.uid)),
        expected_permissions: changes
            .expected_permissions
            .and(Some(attributes.permissions())),
        ..SetAttributes::default()
    };
    *changes == redundant_change && attributes.mode & SETUID_AND_SETGID_BITS == 0
}

#[cfg(test)]
pub(crate) mod tests {
    use shinglefs_protocol::file::{FileKind, Timestamp};

    use super::*;

    pub fn create_attributes(inode: InodeId) -> Attributes {
        Attributes {
            inode,
            kind: FileKind::Regular,
            mode: 0o755,
            uid: 0,
            gid: 0,
            link_count: 1,
            device_number: 0,
            size_bytes: 0,
            allocated_bytes: 0,
            access_time: Timestamp::default(),
            modification_time: Timestamp::default(),
            change_time: Timestamp::default(),
            data_version: 0,
            acl_digest: None,
        }
    }
}
