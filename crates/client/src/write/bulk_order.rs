//! Makes the bulk files of concurrent flushes durable one after another. It affects only timing.
//!
//! The kernel runs a directory's renames in turn, at one commit each. If the ranks of a host shared their
//! stripes, all their flushes would end together, and all those commits would follow the transfer.
//!
//! Invariant: bytes that are due leave after those that were due before them, and before those that are not.

use std::collections::BTreeMap;

use shinglefs_protocol::InodeId;
use shinglefs_protocol::segment::Stream;

/// The batches of a bulk queue that wait for their permit to be sent. Further bytes stay with their files,
/// so that those of a later flush can go first.
const MAX_WAITING_BATCH_COUNT: usize = 2;

/// The bytes that a file had queued when it became due.
struct DueBytes {
    sequence: u64,
    remaining_bytes: usize,
}

#[derive(Default)]
pub(super) struct BulkOrder {
    /// By `Batch::queue`.
    waiting_counts: BTreeMap<Stream, usize>,
    due_files: BTreeMap<InodeId, DueBytes>,
    last_sequence: u64,
}

impl BulkOrder {
    /// Returns the position of a due file in the order. It keeps that until `queued_bytes` have left, so a
    /// file that stays due takes turns with the others.
    pub(super) fn record_due_file(&mut self, inode: InodeId, queued_bytes: usize) -> u64 {
        let entry = self.due_files.entry(inode).or_insert_with(|| {
            self.last_sequence += 1;
            DueBytes {
                sequence: self.last_sequence,
                remaining_bytes: queued_bytes,
            }
        });
        entry.sequence
    }

    /// Forgets the files whose queued bytes have been dropped or have left in another queue.
    pub(super) fn retain_files(&mut self, has_bulk_bytes: impl Fn(&InodeId) -> bool) {
        self.due_files.retain(|inode, _| has_bulk_bytes(inode));
    }

    /// `chunks` has the file and the length of each chunk of a new batch.
    pub(super) fn record_batch(
        &mut self,
        queue: Stream,
        chunks: impl Iterator<Item = (InodeId, usize)>,
    ) {
        *self.waiting_counts.entry(queue).or_default() += 1;
        for (inode, length_bytes) in chunks {
            match self.due_files.get_mut(&inode) {
                Some(due) if due.remaining_bytes > length_bytes => {
                    due.remaining_bytes -= length_bytes
                }
                _ => drop(self.due_files.remove(&inode)),
            }
        }
    }

    /// Records that a batch of `queue` has its permit. Returns whether `queue` was full.
    pub(super) fn finish_wait(&mut self, queue: Stream) -> bool {
        let was_full = self.is_full(queue);
        (self.waiting_counts.entry(queue)).and_modify(|count| *count -= 1);
        was_full
    }

    /// Whether `queue` takes no further batch now. Only a bulk queue can be full.
    pub(super) fn is_full(&self, queue: Stream) -> bool {
        (self.waiting_counts.get(&queue)).is_some_and(|count| *count >= MAX_WAITING_BATCH_COUNT)
    }
}
