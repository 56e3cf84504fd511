//! The lifetime of a cached write to which write-backs defer its range; see `write/copied_writes.rs`.

use std::ops::Range;
use std::sync::Arc;

use crate::File;
use crate::open_inodes::OpenInode;

/// A cached write that is not yet buffered. Drop it if it fails.
pub struct CopiedWrite {
    inode: Arc<OpenInode>,
    id: u64,
}

impl File {
    /// Call it when the request for a cached write of `range` arrives.
    pub fn begin_copied_write(&self, range: Range<u64>) -> CopiedWrite {
        CopiedWrite {
            inode: self.inode.clone(),
            id: self.inode.buffer.add_copied_write(range),
        }
    }
}

impl CopiedWrite {
    /// Call it once the write is buffered, and before it is visible to later write-backs.
    pub fn discard_deferred_stores(self) {
        self.inode.buffer.discard_deferred_parts(self.id);
    }
}

impl Drop for CopiedWrite {
    fn drop(&mut self) {
        if self.inode.buffer.refuse_deferred_parts(self.id)
            && let Ok(runtime) = tokio::runtime::Handle::try_current()
        {
            // After a failure, the next flush repeats them.
            let inode = self.inode.clone();
            runtime.spawn(async move { inode.flush().await });
        }
    }
}
