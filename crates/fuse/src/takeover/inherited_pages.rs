//! Drops the pages that mappings can use, while the predecessor's sessions still have their leases.
//!
//! Such a page has no base, and no recall would drop it. A clean one needs no request. But an invalidation
//! waits at a page that is dirty, or locked for a request. So after a crash, it reads the kernel's queue: it
//! records each write-back as dropped, continues beside each locked range, fails a truncation that holds
//! back such a write-back, and has the other requests resent.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::io;
use std::ops::Range;
use std::os::fd::AsFd;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use fuser::{INodeNo, RequestId};
use futures::{StreamExt, stream};
use parking_lot::Mutex;
pub use shinglefs_client::DroppedPages;
use shinglefs_client::InheritedRecords;
use shinglefs_protocol::InodeId;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

use crate::cache::pages::{PageCache, WHOLE_FILE, round_to_pages};
use crate::cache::size::{POLL_INTERVAL, SIZE_CHANGE_TIMEOUT};
use crate::context::own_threads::OwnThread;
use crate::kernel::notify::MAX_WRITE_BACK_COUNT;
use crate::kernel::queue::{QueueReader, QueueSettings, QueuedMessage, RequestKind, fail_request};
use crate::mount::services::Services;

/// The predecessor's sessions, and so its locks, outlast it by three times this.
const MAX_DURATION: Duration = Duration::from_secs(10);
/// A thread that has locked a page queues its request during fewer polls.
const BLOCKED_POLL_COUNT: u32 = 20;

#[derive(Default)]
struct Progress {
    message_count: u64,
    /// By file, the offsets at which a locked range starts or ends.
    lock_boundaries: BTreeSet<(InodeId, u64)>,
    /// The unanswered truncation of each file.
    truncation_ids: BTreeMap<InodeId, RequestId>,
}

struct PageDropper<'a> {
    services: &'a Services,
    caches: BTreeMap<INodeNo, Arc<PageCache>>,
    /// `None` if the queue is not read. Otherwise it is cancelled once an invalidation waits for a page.
    blockage: Option<CancellationToken>,
    progress: Mutex<Progress>,
}

/// The pages of a file that stays blocked are dropped once requests are served.
/// A predecessor that `is_drained` has left only such pages as its unanswered requests have brought.
pub async fn drop_mappable_pages(
    services: &Services, settings: QueueSettings, records: &mut InheritedRecords,
    files: impl Iterator<Item = InodeId>, is_drained: bool,
) -> io::Result<()> {
    let find_cache = |inode: InodeId| Some((INodeNo(inode.0), services.nodes.find_cache(inode)?));
    let dropper = PageDropper {
        services,
        caches: files.filter_map(find_cache).collect(),
        blockage: (!is_drained && settings.can_resend).then(CancellationToken::new),
        progress: Mutex::default(),
    };
    let invalidations = stream::iter(dropper.caches.values())
        .for_each_concurrent(MAX_WRITE_BACK_COUNT, |cache| {
            dropper.drop_range(cache, WHOLE_FILE)
        });
    let mut reader = None;
    let read_queue = async {
        match &dropper.blockage {
            Some(blockage) => blockage.cancelled().await,
            None => std::future::pending().await,
        }
        let queue = QueueReader::new(services.kernel.device.as_fd(), settings)?;
        // SAFETY: `queue` borrows its descriptor.
        let queue = unsafe { AsyncFd::register_with_interest(queue, Interest::READABLE) }?;
        dropper.read_messages(reader.insert(queue), records).await
    };
    tokio::select! {
        result = timeout(MAX_DURATION, invalidations) => if result.is_err() {
            tracing::warn!("cannot drop all mapped pages of the previous worker within {MAX_DURATION:?}");
        },
        Err(error) = read_queue => return Err(error),
    }
    match &mut reader {
        Some(reader) => dropper.resend_requests(reader.get_mut(), records),
        None => Ok(()),
    }
}

impl PageDropper<'_> {
    /// Returns once each page of `range` is dropped, or follows one that stays blocked.
    async fn drop_range(&self, cache: &Arc<PageCache>, range: Range<u64>) {
        let (thread, start_time) = (Arc::new(OnceLock::new()), Instant::now());
        let mut invalidation = tokio::spawn({
            let (cache, thread, range) = (cache.clone(), thread.clone(), range.clone());
            let record_thread = move || _ = thread.set(OwnThread::find_current());
            async move { cache.drop_pages_with_hook(range, record_thread).await }
        });
        let (mut poll_count, mut old_message_count) = (0, 0);
        while poll_count < BLOCKED_POLL_COUNT
            && timeout(POLL_INTERVAL, &mut invalidation).await.is_err()
        {
            // `/proc` may not show where a thread sleeps.
            if !(thread.get().copied().flatten()).is_some_and(OwnThread::is_waiting_for_page)
                && start_time.elapsed() < SIZE_CHANGE_TIMEOUT
            {
                poll_count = 0;
                continue;
            }
            let Some(blockage) = &self.blockage else {
                return;
            };
            blockage.cancel();
            let (message_count, boundary) = {
                let progress = self.progress.lock();
                let offsets = (cache.inode, range.start + 1)..(cache.inode, range.end);
                let boundary = progress.lock_boundaries.range(offsets).next().copied();
                (progress.message_count, boundary)
            };
            if let Some((_, offset)) = boundary {
                let drop_part = |part| Box::pin(self.drop_range(cache, part));
                tokio::join!(drop_part(range.start..offset), drop_part(offset..range.end));
                return;
            }
            let is_idle = std::mem::replace(&mut old_message_count, message_count) == message_count;
            poll_count = if is_idle { poll_count + 1 } else { 0 };
            if poll_count == BLOCKED_POLL_COUNT && self.fail_truncation(cache.inode) {
                poll_count = 0;
            }
        }
    }

    /// Returns whether `inode` had a truncation in progress.
    fn fail_truncation(&self, inode: InodeId) -> bool {
        let id = self.progress.lock().truncation_ids.remove(&inode);
        id.is_some_and(|id| fail_request(self.services.kernel.device.as_fd(), id).is_ok())
    }

    async fn read_messages(
        &self, reader: &mut AsyncFd<QueueReader<'_>>, records: &mut InheritedRecords,
    ) -> io::Result<Infallible> {
        // A worker that was killed at this point has left requests on its device.
        self.resend_requests(reader.get_mut(), records)?;
        loop {
            let mut guard = reader.readable_mut().await?;
            if !self.handle_message(guard.get_inner_mut(), records)? {
                guard.clear_ready();
            }
            tokio::task::consume_budget().await;
        }
    }

    /// See [`crate::Connection::resend_requests`] for why it first reads the queue.
    fn resend_requests(
        &self, reader: &mut QueueReader, records: &mut InheritedRecords,
    ) -> io::Result<()> {
        self.handle_message(reader, records)?;
        self.services.kernel.notifier.resend()
    }

    /// Returns `false` if the queue is empty.
    fn handle_message(
        &self, reader: &mut QueueReader, records: &mut InheritedRecords,
    ) -> io::Result<bool> {
        let mut progress = self.progress.lock();
        match reader.read_message()? {
            None => return Ok(false),
            Some(QueuedMessage::Forget(counts)) => {
                for (node, lookup_count) in counts {
                    self.services.nodes.forget_lookups(node, lookup_count);
                }
            }
            Some(QueuedMessage::Request(id, node, kind)) => {
                self.services.dispatcher.gate.add_unexecuted_request(id);
                match (self.caches.get(&node), kind) {
                    (Some(cache), RequestKind::WriteBack(range)) => {
                        records.add_record(&DroppedPages(cache.inode), [range.start, range.end, 0]);
                        reader.acknowledge_write(id, (range.end - range.start) as u32)?;
                    }
                    (Some(cache), RequestKind::PageLock(range)) => {
                        let pages = round_to_pages(&range).into_iter();
                        let offsets = pages.flat_map(|pages| [pages.start, pages.end]);
                        (progress.lock_boundaries)
                            .extend(offsets.map(|offset| (cache.inode, offset)));
                    }
                    (Some(cache), RequestKind::Truncation) => {
                        progress.truncation_ids.insert(cache.inode, id);
                    }
                    _ => {}
                }
            }
        }
        progress.message_count += 1;
        Ok(true)
    }
}
