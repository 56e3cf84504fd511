//! Answers each flush, and records it for the activity report.

use std::sync::Arc;

use fuser::{Errno, LockOwner, ReplyEmpty};
use shinglefs_client::CompletedFlush;
use tokio_util::sync::CancellationToken;

use crate::mount::services::Services;
use crate::requests::accounting::Call;
use crate::requests::open_file::OpenFile;

/// The reply to a `FLUSH`. An error can precede its `completion`, if the caller has been killed.
pub struct FlushReply {
    pub reply: ReplyEmpty,
    pub open: Arc<OpenFile>,
    pub owner: LockOwner,
    /// Cancelled once the request can release no further lock of `owner`.
    pub completion: CancellationToken,
}

impl FlushReply {
    /// The kernel can reuse the id of `owner` only after the reply.
    pub fn error(self, errno: Errno) {
        (self.open.file).add_abandoned_close(self.owner.0, self.completion);
        self.reply.error(errno);
    }
}

impl Call {
    /// Runs `flush`, which commits the writes of `open`, and records it whatever its result is.
    pub async fn record_flush<T>(
        self, Services { client, nodes, .. }: &Services, open: &OpenFile,
        flush: impl Future<Output = T>,
    ) -> T {
        let (inode, writes) = (open.cache.inode, open.unflushed_writes.take_writes());
        let result = flush.await;
        (open.cache.lock_handoffs).record_flush(open.file.id(), self.start_time.into_std());
        if let Some((size_bytes, first_write_time)) = writes {
            let directory = nodes
                .access_node(inode, |node| node.parent)
                .flatten()
                .unwrap_or_default();
            let directory_path = nodes.directories.read().format_path(directory);
            client.activity().record_flush(CompletedFlush {
                inode,
                uid: self.uid,
                directory,
                directory_path,
                size_bytes,
                first_write_time,
                start_time: self.start_time,
            });
        }
        result
    }
}
