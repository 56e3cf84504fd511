//! Makes the kernel's retry of a path succeed after `ESTALE`.
//!
//! A file can be replaced and deleted between the `LOOKUP` and the `OPEN` of one system call. The
//! kernel then resolves the path again, but only once. So after a thread has received `ESTALE`, its
//! lookups hold the file that they return open, until the thread's next open or a timeout.

use std::sync::Arc;

use bytes::Bytes;
use shinglefs_client::{Access, Entry, File};
use shinglefs_protocol::file::FileKind;
use shinglefs_protocol::session::SESSION_TIMEOUT;
use shinglefs_protocol::{Error, FileError, InodeId};
use tokio_util::task::AbortOnDropHandle;

use crate::dispatch::MountState;

pub struct StaleRetry {
    held_file: Option<File>,
    _expiry: AbortOnDropHandle<()>,
}

impl MountState {
    pub fn begin_stale_retry(self: &Arc<Self>, thread_id: u32) {
        // The retry must not get an alias again.
        self.recent_lookups.forget_thread(thread_id);
        let state = Arc::downgrade(self);
        let expiry = self.runtime.spawn(async move {
            tokio::time::sleep(SESSION_TIMEOUT).await;
            if let Some(state) = state.upgrade() {
                state.end_stale_retry(thread_id);
            }
        });
        let retry = StaleRetry {
            held_file: None,
            _expiry: AbortOnDropHandle::new(expiry),
        };
        self.stale_retries.lock().insert(thread_id, retry);
    }

    pub fn end_stale_retry(&self, thread_id: u32) {
        self.stale_retries.lock().remove(&thread_id);
    }

    pub async fn look_up_and_hold(
        &self, thread_id: u32, parent: InodeId, name: Bytes,
    ) -> Result<Entry, Error> {
        loop {
            let entry = self.client.look_up(parent, name.clone()).await?;
            let attributes = entry.target.attributes;
            if attributes.kind != FileKind::Regular
                || !self.stale_retries.lock().contains_key(&thread_id)
            {
                return Ok(entry);
            }
            let file = match self
                .client
                .open_file(attributes.inode, Access::ReadOnly)
                .await
            {
                Err(Error::File(FileError::StaleInode)) => continue,
                result => result?,
            };
            if let Some(retry) = self.stale_retries.lock().get_mut(&thread_id) {
                retry.held_file = Some(file);
            }
            return Ok(entry);
        }
    }
}
