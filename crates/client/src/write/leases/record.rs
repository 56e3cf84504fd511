//! Keeps other mounts' appends out of a record whose parts are separate writes.
//!
//! Each part takes its own lease and may commit by itself, so no call on this mount waits for the next part.

use std::ops::Range;

use shinglefs_protocol::range_lease::LeaseMode::Record;
use shinglefs_protocol::range_lease::WHOLE_FILE;

use super::table::{LeaseRequest, LeaseTable};
use super::{RangeLease, create_write_request};
use crate::{File, WritePosition};

/// No other mount changes the file's end from its grant until it is dropped and the appends before
/// that are committed, unless the session ends.
pub struct RecordLease(RangeLease);

fn is_expired(table: &LeaseTable) -> bool {
    !table.is_held(Record, &WHOLE_FILE)
}

impl RecordLease {
    /// Waits until another mount needs the file's end, or the session has ended.
    pub async fn wait_for_recall(&self) {
        (self.wait_until(|table| !table.recalled_ranges(Record).is_empty() || is_expired(table)))
            .await
    }

    /// Waits until the session has ended. Drop the lease then, because its reclaim waits for that.
    pub async fn wait_for_expiry(&self) {
        self.wait_until(is_expired).await
    }

    async fn wait_until(&self, condition: impl Fn(&LeaseTable) -> bool) {
        let (shard, inode) = (&self.0.buffer.0.shard, self.0.buffer.0.inode);
        (shard.wait_for_leases(inode, |file| {
            condition(&file.get_leases().table).then_some(())
        }))
        .await
    }
}

fn create_request(copied_range: Option<Range<u64>>) -> LeaseRequest {
    LeaseRequest {
        mode: Record,
        ..create_write_request(WritePosition::Append, 0, copied_range)
    }
}

impl File {
    /// Call it before the first part takes its lease, while this mount has no other `RecordLease` on
    /// the file. `copied_range` is where the kernel has copied that part into its pages.
    pub async fn lease_record(&self, copied_range: Option<Range<u64>>) -> RecordLease {
        RecordLease(
            self.buffer
                .acquire_lease(create_request(copied_range))
                .await
                .0,
        )
    }

    /// Does the same, or returns `None` and does nothing if that would wait.
    pub fn try_lease_record(&self) -> Option<RecordLease> {
        self.buffer
            .add_request(create_request(None), false)
            .map(RecordLease)
    }
}
