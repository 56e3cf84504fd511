//! Failed write-backs of mappings, which no call on the file may be left to report. It does no I/O.

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use shinglefs_protocol::InodeId;

use crate::convert::{RequestError, RequestResult};

/// The most files whose lost stores are recorded.
const MAX_FILE_COUNT: usize = 64 * 1024;

/// The error of each file that has lost stores since its last `fsync` or truncation to 0.
#[derive(Default)]
pub struct LostStores(Mutex<FxHashMap<InodeId, RequestError>>);

impl LostStores {
    pub fn record_error(&self, inode: InodeId, error: RequestError) {
        let mut errors = self.0.lock();
        if errors.len() < MAX_FILE_COUNT {
            errors.insert(inode, error);
        }
    }

    pub fn clear_error(&self, inode: InodeId) {
        self.0.lock().remove(&inode);
    }

    pub fn check_file(&self, inode: InodeId) -> RequestResult<()> {
        self.0.lock().get(&inode).copied().map_or(Ok(()), Err)
    }

    pub fn list_files(&self) -> Vec<InodeId> {
        self.0.lock().keys().copied().collect()
    }
}
