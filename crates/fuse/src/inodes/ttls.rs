//! Lets the kernel cache the names and attributes of leased directories; see `journal/kernel-ttls.md`.
//!
//! The kernel counts a TTL from when the caller next runs. An invalidation of attributes takes no lock,
//! and also cancels such a late reply. One of a name does neither, so the mount sends none. But the kernel
//! checks a directory's attributes before it uses any name in it.
//!
//! Invariants:
//! - Attributes are invalidated when their lease ends, and at the nominal end of their TTL.
//! - A directory's attributes have a TTL only under the leases of its own name, and of its names with a TTL.
//! - While an outdated name may have a TTL, no request about its directory or its target is answered.

use std::sync::Arc;
use std::time::Duration;

use fuser::INodeNo;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use rustix::time::{ClockId, clock_getres, clock_gettime};
use shinglefs_client::Client;
use shinglefs_protocol::InodeId;
use shinglefs_protocol::file::{Attributes, FileKind};
use tokio::time::{Instant, sleep};

use crate::context::callers::Caller;
use crate::expiring_map::ExpiringMap;
use crate::inodes::aliases::Location;
use crate::inodes::table::Nodes;
use crate::kernel::notify::Kernel;
use crate::requests::entries::REVALIDATION_TIMEOUT;

/// A path then costs two requests for each directory in this time. After a rename, a call can wait as long.
const TTL: Duration = Duration::from_millis(16);
/// A lease must outlast the TTL, the kernel's rounding to ticks, and the next sweep.
const MIN_LEASE_TIME: Duration = TTL.saturating_mul(3);
const MAX_NAME_COUNT: usize = 256;
const POLL_INTERVAL: Duration = Duration::from_millis(2);

#[derive(Clone, Copy, PartialEq)]
enum Progress {
    Unsent(Caller),
    /// The thread may not have applied the reply.
    Sent(Caller),
    /// The same, and a task inspects the thread.
    Inspected(Caller),
    /// It has the end of the TTL, as [`read_tick_clock`] counts.
    Applied(Duration),
}

/// A reply that gives the name of a directory a TTL.
#[derive(Clone)]
struct CachedName {
    id: u64,
    location: Location,
    parent: InodeId,
    node: INodeNo,
    progress: Progress,
}

#[derive(Default)]
struct State {
    attribute_deadlines: FxHashMap<INodeNo, Instant>,
    names: Vec<CachedName>,
    last_id: u64,
    /// The directories whose `GETATTR` a loopback call expects.
    uncached_nodes: Vec<INodeNo>,
    is_sweeping: bool,
}

pub struct Ttls {
    client: Client,
    kernel: Arc<Kernel>,
    nodes: Arc<Nodes>,
    state: Mutex<State>,
    /// The directories that a call in progress may have searched without a request.
    recent_directories: ExpiringMap<INodeNo, ()>,
    /// Where a call in progress may have found each directory without a request.
    recent_names: ExpiringMap<InodeId, Location>,
}

/// The TTL of a name. Drop it after the reply.
pub struct NameTtl {
    ttls: Arc<Ttls>,
    id: u64,
}

impl NameTtl {
    pub const DURATION: Duration = TTL;
}

impl Drop for NameTtl {
    fn drop(&mut self) {
        self.ttls.update_progress(|id, progress| match progress {
            Progress::Unsent(thread) if id == self.id => Progress::Sent(thread),
            _ => progress,
        });
    }
}

/// Returns the clock by which the kernel ends TTLs. It lags if the ticks do.
fn read_tick_clock() -> Duration {
    Duration::try_from(clock_gettime(ClockId::MonotonicCoarse)).expect("the clock is not negative")
}

/// Returns the progress of a reply that the kernel has applied by now. It rounds up, and includes the last tick.
fn create_applied_progress() -> Progress {
    let tick = Duration::try_from(clock_getres(ClockId::MonotonicCoarse));
    Progress::Applied(read_tick_clock() + TTL + 2 * tick.expect("a tick is not negative"))
}

impl CachedName {
    fn has_ended(&self) -> bool {
        matches!(self.progress, Progress::Applied(end_time) if end_time <= read_tick_clock())
    }

    fn concerns_node(&self, node: INodeNo) -> bool {
        (self.location.0 == node || self.node == node) && !self.has_ended()
    }
}

impl Ttls {
    pub fn new(client: Client, kernel: Arc<Kernel>, nodes: Arc<Nodes>) -> Self {
        let (root, weak_kernel) = (nodes.get_inode(INodeNo::ROOT), Arc::downgrade(&kernel));
        client.leases().set_watcher(Box::new(move |inode| {
            let node = match inode == root {
                true => INodeNo::ROOT,
                false => INodeNo(inode.0),
            };
            (weak_kernel.upgrade()).inspect(|kernel| invalidate_attributes(kernel, node));
        }));
        Self {
            client,
            kernel,
            nodes,
            state: Mutex::default(),
            recent_directories: ExpiringMap::new(REVALIDATION_TIMEOUT),
            recent_names: ExpiringMap::new(REVALIDATION_TIMEOUT),
        }
    }

    /// Returns `None` for an alias, which the watcher of the leases does not know.
    fn find_inode(&self, node: INodeNo) -> Option<InodeId> {
        Some(self.nodes.resolve_alias(node))
            .filter(|inode| node == INodeNo::ROOT || inode.0 == node.0)
    }

    fn watch_name(&self, parent: InodeId, name: &[u8], node: INodeNo) -> bool {
        (self.client.leases()).watch_entry((parent, name), InodeId(node.0), MIN_LEASE_TIME)
    }

    /// Whether the kernel's dentry of `node` is where the directory is. It answers `..` from that.
    fn watch_location(&self, node: INodeNo) -> bool {
        let directories = self.nodes.directories.read();
        let location = (directories.find_location(node))
            .filter(|location| directories.find_node(location) == Some(node))
            .map(|(parent, name)| (directories.get_inode(*parent), name.clone()));
        drop(directories);
        location.is_some_and(|(parent, name)| self.watch_name(parent, &name, node))
    }

    /// Returns the TTL for the reply to a `GETATTR` that has passed [`Self::wait_for_outdated_names`].
    pub fn grant_attributes(self: &Arc<Self>, node: INodeNo, attributes: &Attributes) -> Duration {
        let is_cacheable = attributes.kind == FileKind::Directory
            && self.find_inode(node) == Some(attributes.inode)
            && (self.client.leases()).watch_attributes(attributes, MIN_LEASE_TIME)
            && (self.nodes).access_permissions(node, |state| state.get_applied())
                == Some(Some(attributes.permissions()))
            && (node == INodeNo::ROOT || self.watch_location(node));
        if !is_cacheable {
            return Duration::ZERO;
        }
        let mut state = self.state.lock();
        let mut names = state.names.iter().filter(|name| name.concerns_node(node));
        if state.uncached_nodes.contains(&node)
            || !names.all(|name| self.watch_name(name.parent, &name.location.1, name.node))
        {
            return Duration::ZERO;
        }
        (state.attribute_deadlines).insert(node, Instant::now() + TTL);
        self.recent_directories.insert(node, ());
        self.start_sweep(&mut state);
        TTL
    }

    /// Call it for the reply to a `LOOKUP` that confirms the kernel's dentry of `node`.
    pub fn grant_name(
        self: &Arc<Self>, thread: Caller, location: &Location, node: INodeNo,
        attributes: &Attributes,
    ) -> Option<NameTtl> {
        let parent = self.find_inode(location.0)?;
        let is_cacheable = node.0 == attributes.inode.0
            && self.find_other_name(attributes.inode, location).is_none()
            && (self.client.leases()).watch_attributes(attributes, MIN_LEASE_TIME);
        let mut state = is_cacheable.then(|| self.state.lock())?;
        if state.names.len() >= MAX_NAME_COUNT || !self.watch_name(parent, &location.1, node) {
            return None;
        }
        state.last_id += 1;
        let (ttls, id) = (self.clone(), state.last_id);
        state.names.push(CachedName {
            id,
            location: location.clone(),
            parent,
            node,
            progress: Progress::Unsent(thread),
        });
        self.recent_names.insert(attributes.inode, location.clone());
        self.start_sweep(&mut state);
        Some(NameTtl { ttls, id })
    }

    /// Records a `LOOKUP` or `GETATTR` of a thread, which has therefore applied its earlier replies.
    pub fn record_request(&self, thread_id: u32) {
        use Progress::{Inspected, Sent, Unsent};
        let sender = Caller::from_thread_id(thread_id);
        self.update_progress(|_, progress| match progress {
            Unsent(thread) | Sent(thread) | Inspected(thread) if Some(thread) == sender => {
                create_applied_progress()
            }
            _ => progress,
        });
    }

    fn update_progress(&self, update: impl Fn(u64, Progress) -> Progress) {
        for name in &mut self.state.lock().names {
            name.progress = update(name.id, name.progress);
        }
    }

    /// Waits until the kernel can use no name in or of the directory `node` that has changed. That needs
    /// no lock of the kernel, and no request.
    pub async fn wait_for_outdated_names(&self, node: INodeNo) {
        let names = {
            let state = self.state.lock();
            let names = state.names.iter().filter(|name| name.concerns_node(node));
            Vec::from_iter(names.cloned())
        };
        for name in names {
            let is_current = (self.nodes).is_at_location(InodeId(name.node.0), &name.location);
            if !Box::pin(is_current).await {
                while self
                    .find_name(name.id)
                    .is_some_and(|name| !name.has_ended())
                {
                    sleep(POLL_INTERVAL).await;
                }
            }
        }
    }

    fn find_name(&self, id: u64) -> Option<CachedName> {
        let state = self.state.lock();
        state.names.iter().find(|name| name.id == id).cloned()
    }

    /// Makes each search of the directory `node` send a `GETATTR`, until the result is dropped.
    pub fn suspend_attributes(&self, node: INodeNo) -> impl Drop {
        let mut state = self.state.lock();
        state.uncached_nodes.push(node);
        if state.attribute_deadlines.remove(&node).is_some() {
            invalidate_attributes(&self.kernel, node);
        }
        scopeguard::guard((), move |()| {
            let nodes = &mut self.state.lock().uncached_nodes;
            let index = nodes.iter().position(|other| *other == node);
            nodes.swap_remove(index.expect("each guard has one item"));
        })
    }

    /// Records that the kernel has removed the directory `node`, and with it the dentry.
    pub fn record_removal(&self, node: INodeNo) {
        self.state.lock().names.retain(|name| name.node != node);
    }

    /// Records that this mount has moved the directory `node`, and that its old name has no TTL.
    pub fn record_move(&self, node: INodeNo, location: &Location) {
        if self.recent_names.get(&InodeId(node.0)).is_some() {
            self.recent_names.insert(InodeId(node.0), location.clone());
        }
    }

    /// Whether a call in progress may have searched `directory` without a `GETATTR`.
    pub fn may_be_cached(&self, directory: INodeNo) -> bool {
        self.recent_directories.get(&directory).is_some()
    }

    /// Returns another location at which a call in progress may have found `inode` without a `LOOKUP`.
    pub fn find_other_name(&self, inode: InodeId, location: &Location) -> Option<Location> {
        (self.recent_names.get(&inode)).filter(|other| other != location)
    }

    fn start_sweep(self: &Arc<Self>, state: &mut State) {
        if !std::mem::replace(&mut state.is_sweeping, true) {
            let ttls = self.clone();
            tokio::spawn(async move {
                loop {
                    sleep(TTL).await;
                    if !ttls.sweep_ttls() {
                        break;
                    }
                }
            });
        }
    }

    /// Returns whether any TTL remains.
    fn sweep_ttls(self: &Arc<Self>) -> bool {
        let (state, now) = (&mut *self.state.lock(), Instant::now());
        for (node, _) in (state.attribute_deadlines).extract_if(|_, deadline| *deadline <= now) {
            invalidate_attributes(&self.kernel, node);
        }
        state.names.retain(|name| !name.has_ended());
        for name in &mut state.names {
            if let Progress::Sent(thread) = name.progress {
                name.progress = Progress::Inspected(thread);
                tokio::spawn(self.clone().wait_for_thread(name.id, thread));
            }
        }
        state.is_sweeping = !state.attribute_deadlines.is_empty() || !state.names.is_empty();
        state.is_sweeping
    }

    /// Records when `thread` has applied a reply that none of its requests has followed.
    async fn wait_for_thread(self: Arc<Self>, name_id: u64, thread: Caller) {
        thread.wait_for_resumption(REVALIDATION_TIMEOUT).await;
        self.update_progress(|id, progress| match progress {
            Progress::Inspected(_) if id == name_id => create_applied_progress(),
            _ => progress,
        });
    }
}

fn invalidate_attributes(kernel: &Kernel, node: INodeNo) {
    // It fails only after the end of the connection.
    let _ = kernel.invalidate_attributes(node);
}
