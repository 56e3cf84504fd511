//! Brings the worker into a state in which its end loses nothing, and fails no request.

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use futures::{StreamExt, stream};
use rangemap::RangeSet;
use shinglefs_protocol::InodeId;
use tokio::time::{sleep, timeout};

use crate::cache::cached_writes::CachedWrite;
use crate::cache::open_record::OpenRecord;
use crate::cache::pages::{PageCache, WHOLE_FILE, round_to_pages};
use crate::cache::racing_requests::LOCKED_PAGE_TIMEOUT;
use crate::convert::RequestResult;
use crate::kernel::notify::MAX_WRITE_BACK_COUNT;
use crate::mount::services::Services;
use crate::requests::open_file::OpenFile;
use crate::takeover::appends::end_appends;
use crate::takeover::gate::{RequestClass, RequestGate};

pub const DRAIN_TIMEOUT: Duration = Duration::from_secs(60);
/// An active request can need a lock that the kernel holds for a waiting one. So an attempt has a timeout,
/// which rises from the first to the second of these.
const MIN_ATTEMPT_TIMEOUT: Duration = Duration::from_millis(400);
const MAX_ATTEMPT_TIMEOUT: Duration = Duration::from_secs(4);
const RETRY_DELAY: Duration = Duration::from_millis(100);
/// Any request may be executed twice at this point, and one for a lock can wait without a limit.
const REPEATABLE_REQUEST_TIMEOUT: Duration = Duration::from_millis(100);
const POLL_INTERVAL: Duration = Duration::from_millis(1);

/// After a success, no further request is answered. After a failure or a cancellation, all are.
pub async fn drain_requests(services: &Arc<Services>) -> io::Result<()> {
    let gate = scopeguard::guard(&services.dispatcher.gate, |gate| gate.reopen());
    let mut step = "";
    let result = timeout(DRAIN_TIMEOUT, run_steps(services, &mut step)).await;
    result.unwrap_or_else(|_| {
        Err(io::Error::other(format!(
            "{step} did not end within {DRAIN_TIMEOUT:?}"
        )))
    })?;
    scopeguard::ScopeGuard::into_inner(gate);
    Ok(())
}

async fn run_steps(services: &Arc<Services>, step: &mut &'static str) -> io::Result<()> {
    let (client, gate) = (&services.client, &services.dispatcher.gate);
    let to_io_error =
        |error: crate::convert::RequestError| io::Error::from_raw_os_error(error.0.code());
    // The successor would execute a change that this worker has inherited from a crash, and not yet refused.
    *step = "the wait for queued requests";
    services
        .kernel
        .wait_for_requests()
        .await
        .map_err(to_io_error)?;

    // Most of the work is done while requests are still served.
    *step = "the commit of the buffered writes";
    collect_final_stores(services).await.map_err(to_io_error)?;
    client.wait_for_all_commits().await;

    *step = "the wait for the calls in progress";
    let mut attempt_timeout = MIN_ATTEMPT_TIMEOUT;
    loop {
        let attempt = async {
            // A throttled write can wait for longer than any attempt.
            let _suspension = client.suspend_admission();
            end_appends(services).await;
            stop_changes(services).await;
            stop_stores(services).await
        };
        match timeout(attempt_timeout, attempt).await {
            Ok(result) => break result.map_err(to_io_error)?,
            Err(_) => tracing::info!(
                ?attempt_timeout,
                "calls are still in progress, so the drain starts again"
            ),
        }
        gate.reopen();
        sleep(RETRY_DELAY).await;
        attempt_timeout = MAX_ATTEMPT_TIMEOUT.min(attempt_timeout.mul_f64(1.25));
    }

    *step = "the commit of the buffered writes";
    client.wait_for_all_commits().await;
    gate.close_class(RequestClass::Other);
    let _ = timeout(
        REPEATABLE_REQUEST_TIMEOUT,
        wait_for_requests(gate, RequestClass::Other),
    )
    .await;
    client.wait_for_all_commits().await;
    (services.files.files.read().values()).for_each(|open| open.skip_local_changes());
    match client.find_uncommitted_file() {
        Some(inode) => Err(io::Error::other(format!(
            "{inode} has stores that a quota or a lack of space refuses"
        ))),
        None => Ok(()),
    }
}

/// Moves all stores into the write buffer, for a worker that is about to end and so needs no cached page.
pub async fn collect_final_stores(services: &Services) -> RequestResult<()> {
    let _suspension = services.client.suspend_admission();
    let files = services.publisher.list_mapped_files();
    // An invalidation needs no loopback call. But it can wait for a locked page, which a write-back skips.
    if files.len() > MAX_WRITE_BACK_COUNT {
        let caches = files
            .into_iter()
            .filter_map(|inode| services.nodes.find_cache(inode));
        let drop_pages = |cache: Arc<PageCache>| async move {
            let _ = timeout(LOCKED_PAGE_TIMEOUT, cache.start_invalidation(WHOLE_FILE)).await;
        };
        (stream::iter(caches).for_each_concurrent(MAX_WRITE_BACK_COUNT, drop_pages)).await;
    }
    (services.publisher)
        .collect_stores(services.publisher.list_mapped_files())
        .await
}

async fn wait_for_requests(gate: &RequestGate, class: RequestClass) -> u64 {
    loop {
        match gate.count_ended_requests(class) {
            Some(count) => return count,
            None => sleep(POLL_INTERVAL).await,
        }
    }
}

/// Returns once no change is active, and no append lacks a part.
async fn stop_changes(services: &Services) {
    let gate = &services.dispatcher.gate;
    gate.close_class(RequestClass::Change);
    loop {
        let count = wait_for_requests(gate, RequestClass::Change).await;
        let files = Vec::from_iter(services.files.files.read().values().cloned());
        join_all(files.iter().map(|open| OpenRecord::end_record(&open.cache))).await;
        if !files.iter().any(|open| open.is_inside_append())
            && gate.count_ended_requests(RequestClass::Change) == Some(count)
        {
            return;
        }
        sleep(POLL_INTERVAL).await;
    }
}

/// Returns once no mapping has a writable page, whose base the successor would lack.
async fn stop_stores(services: &Services) -> RequestResult<()> {
    let gate = &services.dispatcher.gate;
    gate.close_class(RequestClass::Fill);
    wait_for_requests(gate, RequestClass::Fill).await;
    loop {
        let locked_ranges = gate.list_locked_ranges();
        let files = services.publisher.list_mapped_files();
        // An invalidation stops at a page that a further request has locked.
        let wait_for_request = async {
            while gate.list_locked_ranges() == locked_ranges {
                sleep(POLL_INTERVAL).await;
            }
        };
        tokio::select! {
            biased;
            result = drop_unlocked_pages(services, files, &locked_ranges) => return result,
            () = wait_for_request => {}
        }
    }
}

async fn drop_unlocked_pages(
    services: &Services, files: BTreeSet<InodeId>, locked_ranges: &[(InodeId, Range<u64>)],
) -> RequestResult<()> {
    let drop_pages = |inode| async move {
        let _permit = services.kernel.write_back_permits.acquire().await;
        let Some(cache) = services.nodes.find_cache(inode) else {
            return Ok(());
        };
        let ranges = locked_ranges.iter().filter(|(other, _)| *other == inode);
        let locked_pages =
            RangeSet::from_iter(ranges.filter_map(|(_, range)| round_to_pages(range)));
        for range in Vec::from_iter(locked_pages.gaps(&WHOLE_FILE)) {
            let Some(mut invalidation) = cache.state.lock().begin_invalidation(range.clone())
            else {
                continue;
            };
            // A locked page can be beyond those that the mount has filled.
            invalidation.length_bytes =
                (range.end < WHOLE_FILE.end).then(|| range.end - range.start);
            cache.run_invalidation(invalidation, range, || ()).await?;
        }
        // A waiting write names its last byte. It has locked that page only if the page is unreadable.
        let is_write =
            |(other, range): &&(_, Range<u64>)| *other == inode && range.end - range.start == 1;
        let is_match = |open: &&Arc<OpenFile>| open.cache.inode == inode;
        let find_file = || services.files.files.read().values().find(is_match).cloned();
        if let Some((_, range)) = locked_ranges.iter().find(is_write)
            && let Some(open) = find_file()
        {
            let _request = cache
                .racing_requests
                .locked_ranges
                .add_request(range.clone());
            CachedWrite::new(&open, range.clone(), None)
                .undo_copy()
                .await;
        }
        RequestResult::Ok(())
    };
    try_join_all(files.into_iter().map(drop_pages))
        .await
        .map(drop)
}
