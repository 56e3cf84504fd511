//! Lets the kernel cache the names of leased directories, and optionally attributes; see
//! `journal/kernel-ttls.md`.
//!
//! The kernel counts a TTL from when the caller next runs. An invalidation of attributes takes no lock,
//! and also cancels such a late reply. One of a name does neither, so the mount sends none. But the kernel
//! checks a directory's attributes before it uses any name in it.
//!
//! Invariants:
//! - Each TTL is recorded before its reply, so a successor continues these rules.
//! - Attributes are invalidated when their lease ends, and at the nominal end of their TTL.
//! - A directory's attributes have a TTL only under the leases of its own name, and of its names with a TTL.
//! - While an outdated name may have a TTL, no request about its directory or its target is answered.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use fuser::INodeNo;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use rustix::time::{ClockId, clock_getres, clock_gettime};
use serde::{Deserialize, Serialize};
use shinglefs_client::{Client, InheritedRecords, Record, RecordKind, RecordValue};
use shinglefs_protocol::InodeId;
use shinglefs_protocol::file::{Attributes, FileKind};
use tokio::time::{Instant, sleep};

use crate::context::callers::Caller;
use crate::expiring_map::ExpiringMap;
use crate::inodes::aliases::Location;
use crate::inodes::table::InodeTable;
use crate::kernel::notify::Kernel;
use crate::options::MountOptions;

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
    _record: Arc<Record>,
}

#[derive(Serialize, Deserialize)]
struct RecordedTtl {
    node: u64,
    /// The parent node, the name and the thread. `None` for a TTL of attributes.
    name: Option<(u64, Bytes, u32)>,
}

impl RecordValue for RecordedTtl {
    const KIND: RecordKind = RecordKind::Ttl;
}

#[derive(Default)]
struct State {
    attribute_deadlines: FxHashMap<INodeNo, (Instant, Record)>,
    names: Vec<CachedName>,
    last_id: u64,
    /// The directories whose `GETATTR` a loopback call expects.
    uncached_nodes: Vec<INodeNo>,
    is_sweeping: bool,
}

pub struct Ttls {
    client: Client,
    kernel: Arc<Kernel>,
    nodes: Arc<InodeTable>,
    state: Mutex<State>,
    /// The directories that a call in progress may have searched without a request.
    recent_directories: ExpiringMap<INodeNo, ()>,
    are_attributes_cached: bool,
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
    pub fn new(
        client: Client, kernel: Arc<Kernel>, nodes: Arc<InodeTable>, options: &MountOptions,
    ) -> Self {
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
            are_attributes_cached: options.are_attributes_cached,
        }
    }

    /// Continues the TTLs of a predecessor. Call it before the first request is read.
    pub fn adopt_records(self: &Arc<Self>, records: &InheritedRecords) -> io::Result<()> {
        for (RecordedTtl { node, name }, _) in records.list_values()? {
            let node = INodeNo(node);
            match name.map(|(parent, name, id)| ((INodeNo(parent), name), id)) {
                Some((location, thread_id)) => {
                    let parent = self.nodes.get_inode(location.0);
                    drop(self.add_name(thread_id, &location, parent, node));
                }
                None => invalidate_attributes(&self.kernel, node),
            }
        }
        Ok(())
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
        let is_directory = attributes.kind == FileKind::Directory;
        let is_sealed = attributes.is_sealed()
            && !self.client.is_writable(attributes.inode)
            && self.client.leases().has_seal_lease(attributes.inode);
        let is_cacheable = self.are_attributes_cached
            && (is_sealed || is_directory)
            && self.find_inode(node) == Some(attributes.inode)
            && (self.client.leases()).watch_attributes(attributes, MIN_LEASE_TIME)
            && (self.nodes).access_permissions(node, |state| state.get_applied())
                == Some(Some(attributes.permissions()))
            && (!is_directory || node == INodeNo::ROOT || self.watch_location(node));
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
        let value = RecordedTtl {
            node: node.0,
            name: None,
        };
        let record = self.client.records().add_record(&value, [0; 3]);
        (state.attribute_deadlines).insert(node, (Instant::now() + TTL, record));
        if is_directory {
            self.recent_directories.insert(node, ());
        }
        self.start_sweep(&mut state);
        TTL
    }

    /// Call it for the reply to a `LOOKUP` that confirms the kernel's dentry of `node`.
    pub fn grant_name(
        self: &Arc<Self>, thread_id: u32, location: &Location, node: INodeNo,
        attributes: &Attributes,
    ) -> Option<NameTtl> {
        let parent = self.find_inode(location.0)?;
        let is_cacheable = node.0 == attributes.inode.0
            && self.find_other_name(attributes.inode, location).is_none()
            && (self.client.leases()).watch_attributes(attributes, MIN_LEASE_TIME);
        if !is_cacheable || self.state.lock().names.len() >= MAX_NAME_COUNT {
            return None;
        }
        let ttl = self.add_name(thread_id, location, parent, node)?;
        // From here on, either a recall invalidates the parent's attributes, or their next grant sees the name.
        self.watch_name(parent, &location.1, node).then_some(ttl)
    }

    /// Returns `None` if the thread is unknown.
    fn add_name(
        self: &Arc<Self>, thread_id: u32, location: &Location, parent: InodeId, node: INodeNo,
    ) -> Option<NameTtl> {
        let progress = Progress::Unsent(Caller::from_thread_id(thread_id)?);
        let name = Some((location.0.0, location.1.clone(), thread_id));
        let record =
            (self.client.records()).add_record(&RecordedTtl { node: node.0, name }, [0; 3]);
        self.set_cached_location(node, Some(location));
        let mut state = self.state.lock();
        state.last_id += 1;
        let (ttls, id) = (self.clone(), state.last_id);
        state.names.push(CachedName {
            id,
            location: location.clone(),
            parent,
            node,
            progress,
            _record: record.into(),
        });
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

    /// `None` says that no rename in progress has used a cached name of `node`, and that no later one can.
    pub fn set_cached_location(&self, node: INodeNo, location: Option<&Location>) {
        let location = location.cloned().map(Box::new);
        (self.nodes).access_node(InodeId(node.0), |node| node.cached_location = location);
    }

    /// Whether a call in progress may have searched `directory` without a `GETATTR`.
    pub fn may_be_cached(&self, directory: INodeNo) -> bool {
        self.recent_directories.get(&directory).is_some()
    }

    /// Returns another location at which a call in progress may have found `inode` without a `LOOKUP`.
    pub fn find_other_name(&self, inode: InodeId, location: &Location) -> Option<Location> {
        let other = self
            .nodes
            .access_node(inode, |node| node.cached_location.clone())??;
        (*other != *location).then_some(*other)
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
        for (node, _) in (state.attribute_deadlines).extract_if(|_, (deadline, _)| *deadline <= now)
        {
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

/// A thread that gets a CPU ends the revalidation of a name within this time.
pub const REVALIDATION_TIMEOUT: Duration = Duration::from_secs(5);
