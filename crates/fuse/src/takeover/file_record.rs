//! What a successor needs of a file with a writable handle, to recognize the requests that name the kernel's size:
//! an unknown caller's `RWF_APPEND`, and the truncation after a failed write. And to tell stored zeros from padding.

use serde::{Deserialize, Serialize};
use shinglefs_client::{Record, RecordKind, RecordStore, RecordValue};
use shinglefs_protocol::InodeId;

/// Fields of [`crate::cache::state::CacheState`]. Its counters are those that change with each write: the
/// written size, and the two bounds of the sizes.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct RecordedFile {
    pub inode: InodeId,
    pub reported_sizes: [u64; 4],
    /// An admitted size that the kernel has been told, or 0 unless the file is mappable.
    pub stable_size_bytes: u64,
    pub suspected_offset: Option<u64>,
    pub link_directory: Option<InodeId>,
}

impl RecordValue for RecordedFile {
    const KIND: RecordKind = RecordKind::WritableFile;
}

/// What a predecessor would know now. A reply that its crash has lost may have been meant to set these sizes.
#[derive(Clone, Copy, Default)]
pub struct InheritedSizes {
    /// No cached page has padding below it.
    pub min_bytes: u64,
    pub stable_bytes: u64,
}

pub struct FileRecord {
    pub value: RecordedFile,
    pub inherited_sizes: InheritedSizes,
    record: Record,
}

impl FileRecord {
    pub fn new(store: &RecordStore, value: RecordedFile) -> Self {
        Self {
            value,
            inherited_sizes: InheritedSizes::default(),
            record: store.add_record(&value, [0; 3]),
        }
    }

    pub fn set_values(&mut self, value: RecordedFile, counters: [u64; 3]) {
        if std::mem::replace(&mut self.value, value) != value {
            self.record.replace_value(&value);
        }
        for (index, counter) in counters.into_iter().enumerate() {
            self.record.set_counter(index, counter);
        }
    }
}
