//! Keeps an append of several requests from being repeated in part across a replacement.

use std::ops::Range;
use std::sync::Arc;

use futures::future::join_all;

use crate::cache::open_record::wait_for_call;
use crate::context::callers::{Caller, SLEEP_TIMEOUT};
use crate::context::write_calls::WriteCall;
use crate::mount::services::Services;
use crate::requests::open_file::OpenFile;

impl OpenFile {
    /// Call it when the remainder of an append has changed.
    pub fn record_append_progress(&self) {
        (self.record.lock().as_ref()).inspect(|(_, record)| {
            record.set_counter(0, self.whole_appends.has_buffered_remainder().into())
        });
    }

    /// Whether the next write may belong to a call that has begun.
    pub fn is_inside_append(&self) -> bool {
        self.whole_appends.has_buffered_remainder() || self.cache.open_record.is_open()
    }

    /// Forgets the remainder of an append if its thread `has_ended_call`. A killed one sends no last request.
    pub fn end_append(&self, has_ended_call: impl FnOnce(Caller) -> bool) {
        if self.whole_appends.end_call_if(has_ended_call) {
            self.record_append_progress();
        }
    }

    /// Call it before the error reply to a write that a predecessor may have executed. The kernel turns the
    /// error of a later request of a call into a short count, after which an appender would repeat those bytes.
    pub async fn refuse_repeated_write(
        &self, range: Range<u64>, has_append_flag: bool, thread: Option<Caller>,
    ) {
        self.record_failed_write(range.end);
        let call = async { WriteCall::new(thread?.read_system_call(SLEEP_TIMEOUT).await?) }.await;
        let is_whole_call = async {
            match call {
                Some(call) => call.count_bytes().await == range.end - range.start,
                None => false,
            }
        };
        let is_append = (call.and_then(|call| call.append_override)).unwrap_or(has_append_flag);
        if is_append && !is_whole_call.await {
            self.file.record_lost_append();
        }
    }
}

/// Waits for the appends with a remainder, whose callers hold the inode's lock. No change may be held back.
pub async fn end_appends(services: &Services) {
    let mut files = Vec::from_iter(services.files.files.read().values().cloned());
    files.retain(|open| open.whole_appends.has_buffered_remainder());
    let end_append = |open: Arc<OpenFile>| async move {
        let inode_lock = wait_for_call(&open.cache).await;
        open.end_append(|_| inode_lock.is_some());
    };
    join_all(files.into_iter().map(end_append)).await;
}
