//! Keeps the kernel from answering reads by itself once a file's locks may have ended.

use std::sync::{Arc, Weak};
use std::time::Duration;

use rangemap::RangeSet;
use tokio_util::task::TaskTracker;

use crate::cache::pages::{PageCache, WHOLE_FILE, round_to_pages};
use crate::context::callers::Caller;
use crate::kernel::notify::run_kernel_call;
use crate::requests::open_file::OpenFile;

const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// Each invalidation that meets a new request occupies a thread until the cluster returns.
const MAX_INVALIDATION_COUNT: usize = 16;

pub async fn drop_unconfirmed_pages(open: Weak<OpenFile>) {
    let invalidations = TaskTracker::new();
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        let open = open
            .upgrade()
            .filter(|open| open.file.has_unconfirmed_locks());
        let Some(cache) = open.map(|open| open.cache.clone()) else {
            continue;
        };
        if invalidations.len() >= MAX_INVALIDATION_COUNT
            || may_have_pinned_pages(cache.clone()).await
        {
            continue;
        }
        invalidations.spawn(async move {
            // An invalidation stops at the page of a request that waits for the cluster.
            let locked_ranges = cache.racing_requests.locked_ranges.list_values();
            let locked_pages = RangeSet::from_iter(locked_ranges.iter().filter_map(round_to_pages));
            for range in Vec::from_iter(locked_pages.gaps(&WHOLE_FILE)) {
                // The next round repeats a failed attempt.
                let _ = cache.drop_pages(range).await;
            }
        });
    }
}

/// Whether a waiting direct read may have its buffer in a mapping of the file, and would lose its bytes.
async fn may_have_pinned_pages(cache: Arc<PageCache>) -> bool {
    let mut threads = cache.kernel.direct_reads.list_values();
    if threads.is_empty() || !cache.may_have_stores() {
        return false;
    }
    threads.dedup();
    let may_have_mapping = move |thread: Option<Caller>| {
        let files = thread.and_then(Caller::list_mapped_files);
        files.is_none_or(|files| {
            files
                .into_iter()
                .any(|(device, number)| cache.has_identity(device, number))
        })
    };
    (run_kernel_call(move || Ok(threads.into_iter().any(may_have_mapping))).await).unwrap_or(true)
}
