//! The seals of inodes.
//!
//! Invariant: no request changes the attributes, data, links or entries of a sealed inode. Only an unseal and
//! a repair of the namespace do, and both raise `seal_change_count`.

use shinglefs_protocol::seal::{ChangeSeals, MAX_SEAL_COUNT};
use shinglefs_protocol::{FileError, InodeId};

use super::packed_items::Row;
use super::{ReadScope, Refusal, ShardState, check_condition};

/// An inode, and the directory that has sealed it. A file can have links in several sealed trees.
pub type SealKey = (InodeId, InodeId);

impl Row<2> for (SealKey, ()) {
    fn to_columns(&self) -> [u64; 2] {
        let ((inode, directory), ()) = *self;
        [inode.0, directory.0]
    }

    fn from_columns([inode, directory]: [u64; 2]) -> Self {
        ((InodeId(inode), InodeId(directory)), ())
    }
}

impl ShardState {
    fn list_seals(&self, inode: InodeId) -> impl Iterator<Item = SealKey> {
        (self.seals.iter_from((inode, InodeId::default())))
            .map(|(key, ())| key)
            .take_while(move |key| key.0 == inode)
    }

    pub fn is_sealed(&self, inode: InodeId) -> bool {
        self.seals.len() > 0 && self.list_seals(inode).next().is_some()
    }

    pub fn seal_change_count(&self) -> u64 {
        self.seal_change_count
    }

    pub(super) fn check_unsealed(&self, inode: InodeId) -> Result<(), FileError> {
        check_condition(!self.is_sealed(inode), FileError::Sealed)
    }

    pub(super) fn change_seals(&mut self, request: &ChangeSeals) -> Result<(), Refusal> {
        check_condition(
            request.inodes.len() <= MAX_SEAL_COUNT,
            FileError::InvalidArgument,
        )?;
        for &(inode, uid) in &request.inodes {
            // A prepared step must stay applicable.
            self.check_unblocked(ReadScope::InodeAndEntries(inode))?;
            let record = self.get_inode(inode)?;
            check_condition(record.link_count > 0, FileError::StaleInode)?;
            check_condition(record.uid == uid, FileError::PreconditionFailed)?;
        }
        for &(inode, _) in &request.inodes {
            if request.is_sealed {
                self.seals.insert((inode, request.directory), ());
                continue;
            }
            // A recovery may have moved a file's only link away from the directory that has sealed it.
            let has_one_link = self.get_inode(inode)?.link_count == 1;
            let is_removed = |key: &SealKey| has_one_link || key.1 == request.directory;
            for key in Vec::from_iter(self.list_seals(inode).filter(is_removed)) {
                self.seals.remove(&key);
            }
        }
        self.seal_change_count += u64::from(!request.is_sealed);
        Ok(())
    }
}
