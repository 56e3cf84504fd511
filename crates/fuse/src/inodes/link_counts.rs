//! Keeps the kernel's link count of a file above 0 while the file has a name, because `link` refuses it at 0.
//!
//! The kernel decrements its count when the caller of a removal next runs. It may by then have applied a
//! reply that already has the lower count, or have ignored those with another mount's links.
//!
//! Invariant: from before the removal of one of several links until its caller has released the directory's
//! lock, the kernel's count is at least [`MIN_LINK_COUNT`].

use std::sync::Arc;
use std::time::{Duration, Instant};

use fuser::INodeNo;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use shinglefs_client::Client;
use shinglefs_protocol::InodeId;
use shinglefs_protocol::file::{Attributes, FileKind};

use crate::cache::loopback_file::LoopbackFile;
use crate::cache::pages::PageCache;
use crate::inodes::aliases::Location;
use crate::inodes::table::LocationHash;
use crate::kernel::node_calls::{CALL_TIMEOUT, NodeCalls};

const MIN_LINK_COUNT: u32 = 2;
const RETRY_DELAY: Duration = Duration::from_millis(1);
/// The limits of an update count polls at this interval, so a pause of the mount counts as one.
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The limit while the kernel lacks the loopback directory, whose lookup needs the root's lock.
const MAX_EVICTED_POLL_COUNT: u32 = 5;
/// The limit in any other state, in which no lock of the caller is known to block the update.
const MAX_POLL_COUNT: u32 = 300;
const MIN_NAME_COUNT: usize = 4096;

/// A name stays for [`CALL_TIMEOUT`], and until [`MIN_NAME_COUNT`] others follow it, because any time can
/// pass between a lookup and its removal.
struct LinkedNames {
    /// The newer generation is first.
    generations: [FxHashMap<LocationHash, InodeId>; 2],
    rotation_time: Instant,
}

impl LinkedNames {
    fn insert_name(&mut self, location: LocationHash, inode: InodeId) {
        let [newer, older] = &mut self.generations;
        if newer.len() >= MIN_NAME_COUNT && self.rotation_time.elapsed() >= CALL_TIMEOUT {
            (*older, self.rotation_time) = (std::mem::take(newer), Instant::now());
        }
        newer.insert(location, inode);
    }

    fn find_inode(&self, location: LocationHash) -> Option<InodeId> {
        (self.generations.iter()).find_map(|names| names.get(&location).copied())
    }
}

pub struct LinkCounts {
    client: Client,
    calls: NodeCalls,
    /// The recently used names of files with several links. A removal follows a lookup of its name.
    linked_files: Mutex<LinkedNames>,
}

/// Returns the count that the kernel has, and changes none of its attributes.
async fn read_kernel_count(cache: Arc<PageCache>) -> Option<u32> {
    let link_count = LoopbackFile::find(&cache).await?.get_link_count().await;
    if cache.state.lock().take_loopback_name() {
        tokio::spawn(LoopbackFile::remove_name(cache.clone()));
    }
    link_count.ok()
}

impl LinkCounts {
    pub fn new(client: Client, calls: NodeCalls) -> Self {
        Self {
            client,
            calls,
            linked_files: Mutex::new(LinkedNames {
                generations: Default::default(),
                rotation_time: Instant::now(),
            }),
        }
    }

    /// Records that the file with `attributes` has been found at `location`.
    pub fn record_name(&self, location: LocationHash, attributes: &Attributes) {
        if attributes.kind != FileKind::Directory && attributes.link_count >= MIN_LINK_COUNT {
            self.linked_files
                .lock()
                .insert_name(location, attributes.inode);
        }
    }

    /// Call it before the reply to a `LOOKUP` or `GETATTR`. The caller of `stat` still gets `attributes`.
    pub fn hide_low_count(&self, attributes: &Attributes) {
        if self.is_count_too_low(attributes) {
            // It fails only if the kernel has no attributes that the reply could replace.
            let _ = self
                .calls
                .kernel
                .invalidate_attributes(INodeNo(attributes.inode.0));
        }
    }

    /// Replaces [`Self::hide_low_count`] for a reply whose size the kernel needs, and that no `stat` returns.
    pub fn raise_low_count(&self, attributes: &mut Attributes) {
        if self.is_count_too_low(attributes) {
            attributes.link_count = MIN_LINK_COUNT;
        }
    }

    fn is_count_too_low(&self, attributes: &Attributes) -> bool {
        let nodes = &self.calls.nodes;
        (1..MIN_LINK_COUNT).contains(&attributes.link_count)
            && nodes.access_node(attributes.inode, |node| node.removal_count > 0) == Some(true)
    }

    /// Call it before the entry at `location` is removed or replaced, and drop the result after that.
    pub async fn begin_removal(&self, location: &Location) -> Option<impl Drop + use<>> {
        let nodes = &self.calls.nodes;
        let hash = nodes.hash_location(location);
        let inode = self.linked_files.lock().find_inode(hash)?;
        nodes.access_node(inode, |node| node.removal_count += 1)?;
        let (calls, parent) = (self.calls.clone(), location.0);
        let guard = scopeguard::guard((), move |()| {
            tokio::spawn(async move {
                calls.kernel.wait_for_directory_lock(parent).await;
                (calls.nodes).access_node(inode, |node| {
                    node.removal_count = node.removal_count.saturating_sub(1)
                });
            });
        });
        tokio::select! {
            biased;
            () = Box::pin(self.update_kernel(inode)) => {}
            () = Box::pin(self.wait_for_deadlock(inode)) => {}
        }
        Some(guard)
    }

    /// Returns once the update of `inode` seems to wait for a lock that the caller of its removal holds.
    async fn wait_for_deadlock(&self, inode: InodeId) {
        let (root, mut evicted_count) = (self.calls.nodes.get_inode(INodeNo::ROOT), 0);
        for _ in 0..MAX_POLL_COUNT {
            tokio::time::sleep(POLL_INTERVAL).await;
            // The update needs the shards of both, so their outage counts as one poll too.
            for inode in [root, inode] {
                let _ = self.client.get_attributes(inode).await;
            }
            evicted_count += u32::from(!self.calls.kernel.loopback.has_directory());
            if evicted_count == MAX_EVICTED_POLL_COUNT {
                return;
            }
        }
        tracing::warn!(%inode, "cannot update the kernel's link count before a removal");
    }

    async fn update_kernel(&self, inode: InodeId) {
        let node = INodeNo(inode.0);
        // The kernel then ignores the replies to all earlier requests.
        let _ = self.calls.kernel.invalidate_attributes(node);
        if let Some(cache) = self.calls.nodes.find_cache(inode)
            && let Ok(Some(count)) = tokio::spawn(read_kernel_count(cache)).await
            && count >= MIN_LINK_COUNT
        {
            return;
        }
        // A loopback call that waits for the shard would delay the others.
        while (self.client.get_attributes(inode).await)
            .is_ok_and(|found| found.link_count >= MIN_LINK_COUNT)
            && (self.calls.refresh_link_count(node).await).is_ok_and(|count| count < MIN_LINK_COUNT)
        {
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }
}
