//! Attributes requests to users, and flushes to directories.

use fuser::Request;
use parking_lot::Mutex;
use shinglefs_client::Client;
use shinglefs_protocol::activity::{OTHER_UID, Operation};
use tokio::time::Instant;

/// A request in progress.
#[derive(Clone, Copy)]
pub struct Call {
    operation: Operation,
    pub(super) uid: u32,
    pub(super) start_time: Instant,
}

/// The bytes that a handle has taken since its last flush, and the time of the first.
#[derive(Default)]
pub struct UnflushedWrites(Mutex<Option<(u64, Instant)>>);

impl UnflushedWrites {
    pub fn take_writes(&self) -> Option<(u64, Instant)> {
        self.0.lock().take()
    }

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
}
