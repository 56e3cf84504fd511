//! Attributes requests to users, and flushes to directories.

use fuser::Request;
use parking_lot::Mutex;
use shinglefs_client::{Client, CompletedFlush};
use shinglefs_protocol::activity::{OTHER_UID, Operation};
use tokio::time::Instant;

use crate::mount::services::Services;
use crate::requests::open_file::OpenFile;

/// A request in progress.
#[derive(Clone, Copy)]
pub struct Call {
    operation: Operation,
    uid: u32,
    start_time: Instant,
}

/// The bytes that a handle has taken since its last flush, and the time of the first.
#[derive(Default)]
pub struct UnflushedWrites(Mutex<Option<(u64, Instant)>>);

impl UnflushedWrites {
    pub fn add_write(&self, call: &Call, length_bytes: u64) {
        self.0.lock().get_or_insert((0, call.start_time)).0 += length_bytes;
    }
}

impl Call {
    pub fn start(request: &Request, operation: Operation) -> Self {
        let (uid, start_time) = (request.uid().unwrap_or(OTHER_UID), Instant::now());
        Self {
            operation,
            uid,
            start_time,
        }
    }

    pub fn record_reply(self, client: &Client, transferred_bytes: u64) {
        let duration = self.start_time.elapsed();
        client
            .activity()
            .record_call(self.uid, self.operation, duration, transferred_bytes);
    }

    /// Runs `flush`, which commits the writes of `open`, and records it whatever its result is.
    pub async fn record_flush<T>(
        self, Services { client, nodes, .. }: &Services, open: &OpenFile,
        flush: impl Future<Output = T>,
    ) -> T {
        let (inode, writes) = (open.cache.inode, open.unflushed_writes.0.lock().take());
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
