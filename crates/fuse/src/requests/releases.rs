//! Tells a shard which files are still open, before it refuses a call for the quota that they use.
//!
//! The kernel queues a `RELEASE` before the last `close` returns, but does not wait for it. So the answer
//! follows the requests that are queued.

use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::future::join_all;
use shinglefs_protocol::InodeId;
use tokio::time::{sleep, timeout};

use crate::mount::services::Services;
use crate::requests::open_file::OpenFile;

/// Replaces the barrier on a detached mount.
const RELEASE_DELAY: Duration = Duration::from_millis(400);
/// A handle that has had fills in progress for this long counts as open.
const READAHEAD_TIMEOUT: Duration = Duration::from_secs(1);

async fn list_handles(services: &Services, inodes: &[InodeId]) -> Vec<Arc<OpenFile>> {
    if services.kernel.wait_for_requests().await.is_err() {
        sleep(RELEASE_DELAY).await;
    }
    let is_listed = |open: &&Arc<OpenFile>| inodes.binary_search(&open.cache.inode).is_ok();
    let files = services.files.files.read();
    Vec::from_iter(files.values().filter(is_listed).cloned())
}

/// Returns those of `inodes` whose last `close` had not returned at the time of the call.
async fn list_open_inodes(services: Weak<Services>, mut inodes: Vec<InodeId>) -> Vec<InodeId> {
    let Some(services) = services.upgrade() else {
        return Vec::new();
    };
    inodes.sort_unstable();
    let mut handles = list_handles(&services, &inodes).await;
    // The kernel releases a handle only after its readahead.
    if handles.iter().any(|open| !open.fills.is_empty()) {
        let wait_for_fills = |open: Arc<OpenFile>| async move {
            open.fills.close();
            open.fills.wait().await;
        };
        let waits = join_all(handles.into_iter().map(wait_for_fills));
        let _ = timeout(READAHEAD_TIMEOUT, waits).await;
        handles = list_handles(&services, &inodes).await;
    }
    Vec::from_iter(handles.iter().map(|open| open.cache.inode))
}

pub fn answer_handle_checks(services: &Arc<Services>) {
    let weak_services = Arc::downgrade(services);
    (services.client)
        .set_handle_lister(move |inodes| Box::pin(list_open_inodes(weak_services.clone(), inodes)));
}
