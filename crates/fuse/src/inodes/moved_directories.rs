//! Moves the dentry of a directory in use to where another mount has moved the directory.
//!
//! The kernel answers `..`, `getcwd` and `flock` on a directory from its dentry, without a request.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::task::Poll;
use std::time::{Duration, Instant};

use fuser::INodeNo;
use shinglefs_client::Client;
use shinglefs_protocol::InodeId;

use crate::context::callers::Caller;
use crate::expiring_map::ExpiringMap;
use crate::inodes::aliases::Location;
use crate::inodes::table::InodeTable;
use crate::kernel::node_calls::{CALL_TIMEOUT, LOCK_TIMEOUT, LONG_LOCK_TIMEOUT, NodeCalls};
use crate::requests::dispatch::poll_or_spawn;
use crate::requests::pending::PendingRequests;

/// A search costs two requests for each ancestor, and fails for a directory outside the mount's root.
const SEARCH_RETRY_DELAY: Duration = Duration::from_secs(1);

pub struct MovedDirectories {
    client: Client,
    nodes: Arc<InodeTable>,
    calls: NodeCalls,
    failed_searches: ExpiringMap<INodeNo, ()>,
    /// The lookups that wait for [`Self::restore_dentry`].
    pending_lookups: PendingRequests<Location>,
    /// The ancestors whose lookup has exceeded [`CALL_TIMEOUT`], until it ends. No call waits for those again.
    stalled_ancestors: Arc<PendingRequests<INodeNo>>,
}

/// Returns `None` for an unknown caller. The thread must be waiting for a reply.
async fn is_renaming(thread_id: u32) -> Option<bool> {
    let caller = Caller::from_thread_id(thread_id)?;
    let call = match caller.poll_system_call() {
        Poll::Ready(call) => call,
        Poll::Pending => caller.read_system_call(LOCK_TIMEOUT).await,
    };
    Some(call?.is_rename())
}

impl MovedDirectories {
    pub fn new(client: Client, calls: NodeCalls) -> Self {
        Self {
            client,
            nodes: calls.nodes.clone(),
            calls,
            failed_searches: ExpiringMap::new(SEARCH_RETRY_DELAY),
            pending_lookups: PendingRequests::default(),
            stalled_ancestors: Arc::default(),
        }
    }

    /// Call it before a reply to `GETATTR`, which precedes each step from `node` to its parent, and the
    /// kernel's check that neither directory of a rename is below the other's name.
    pub async fn update_location(&self, thread_id: u32, node: INodeNo) {
        self.attach_node(node, false, LONG_LOCK_TIMEOUT).await;
        let mut ancestors = self.list_unleased_ancestors(node);
        if !ancestors.is_empty() {
            let stalled_ancestors = self.stalled_ancestors.list_values();
            ancestors.retain(|ancestor| !stalled_ancestors.contains(ancestor));
        }
        if ancestors.is_empty() {
            return;
        }
        // Other calls must not wait for the ancestors' shards.
        let attach_ancestors = async {
            if is_renaming(thread_id).await != Some(false) {
                for &ancestor in &ancestors {
                    self.attach_node(ancestor, false, LONG_LOCK_TIMEOUT).await;
                }
            }
        };
        let start_time = Instant::now();
        let _ = tokio::time::timeout(CALL_TIMEOUT, Box::pin(attach_ancestors)).await;
        if start_time.elapsed() >= CALL_TIMEOUT {
            for ancestor in ancestors {
                self.start_background_lookup(ancestor);
            }
        }
    }

    /// Keeps `ancestor` in `stalled_ancestors` until its shard has answered.
    fn start_background_lookup(&self, ancestor: INodeNo) {
        let (nodes, stalled_ancestors) = (self.nodes.clone(), self.stalled_ancestors.clone());
        poll_or_spawn(async move {
            let location = nodes.directories.read().find_location(ancestor).cloned();
            if let Some(location) = location {
                let _lookup = stalled_ancestors.add_request(ancestor);
                (nodes.is_at_location(nodes.get_inode(ancestor), &location)).await;
            }
        });
    }

    /// Lists the ancestors of the dentry of `node` whose location no lease confirms, nearest first.
    fn list_unleased_ancestors(&self, node: INodeNo) -> Vec<INodeNo> {
        let entries =
            {
                let directories = self.nodes.directories.read();
                let get_inode = |id| directories.get_inode(id);
                Vec::from_iter((directories.list_ancestors(node).skip(1)).map(
                    |(id, (parent, name))| (id, get_inode(id), get_inode(*parent), name.clone()),
                ))
            };
        let leases = self.client.leases();
        let unleased = entries.into_iter().filter_map(|(id, inode, parent, name)| {
            let target = leases.find_target(parent, &name);
            target
                .is_none_or(|target| target.inode != inode)
                .then_some(id)
        });
        unleased.collect()
    }

    /// Call it from the lookup of `old_location` that follows the invalidation of the dentry of `node`.
    pub async fn restore_dentry(&self, node: INodeNo, old_location: &Location) {
        let _lookup = self.pending_lookups.add_request(old_location.clone());
        self.attach_node(node, true, LOCK_TIMEOUT).await;
    }

    /// Call it before a lookup returns the directory `inode`. An alias would not have its locks.
    pub async fn move_open_node(&self, thread_id: u32, inode: InodeId, location: &Location) {
        let Some(node) = self
            .nodes
            .directories
            .read()
            .find_moved_open_node(inode, location.0)
        else {
            return;
        };
        let move_directory = async {
            // A rename holds the locks that the move needs.
            if is_renaming(thread_id).await == Some(true) {
                return;
            }
            self.calls
                .move_directory(node, location.clone(), true, LONG_LOCK_TIMEOUT)
                .await;
        };
        Box::pin(move_directory).await;
    }

    async fn attach_node(&self, node: INodeNo, is_invalidated: bool, lock_timeout: Duration) {
        let (inode, location, is_attached) = {
            let directories = self.nodes.directories.read();
            let Some(location) = directories.find_location(node) else {
                return;
            };
            // Two nodes of one directory would invalidate each other in turn.
            let attached_inode = directories
                .find_node(location)
                .map(|id| directories.get_inode(id));
            let inode = directories.get_inode(node);
            (
                inode,
                location.clone(),
                !is_invalidated && attached_inode == Some(inode),
            )
        };
        let attach = async {
            let location = match self.nodes.is_at_location(inode, &location).await {
                true if is_attached => return Some(true),
                true => location,
                false => self.search_location(inode, is_invalidated).await?,
            };
            // A late reply for the old name creates an alias, which must not displace the older node.
            let attached_node = self.nodes.directories.read().find_node(&location);
            let node = attached_node
                .filter(|other| {
                    is_invalidated && other.0 < node.0 && self.nodes.get_inode(*other) == inode
                })
                .unwrap_or(node);
            Some(
                self.calls
                    .move_directory(node, location, false, lock_timeout)
                    .await,
            )
        };
        if self.failed_searches.get(&node).is_none()
            && tokio::time::timeout(CALL_TIMEOUT, Box::pin(attach)).await != Ok(Some(true))
            && !is_invalidated
        {
            self.failed_searches.insert(node, ());
        }
    }

    /// Asks the shards for the path of `directory`, and makes the kernel look its parent up.
    ///
    /// For a directory that `is_invalidated`, it returns `None` if that walk would wait for a restoration, which
    /// may be waiting for this one. The directory's next `GETATTR` then moves it.
    async fn search_location(
        &self, mut directory: InodeId, is_invalidated: bool,
    ) -> Option<Location> {
        let lookups = self
            .pending_lookups
            .list_values()
            .into_iter()
            .filter(|_| is_invalidated);
        let pending_entries =
            Vec::from_iter(lookups.map(|(parent, name)| (self.nodes.get_inode(parent), name)));
        let (root, mut names) = (self.nodes.get_inode(INodeNo::ROOT), Vec::new());
        while directory != root {
            let name;
            (directory, name) = self.client.find_directory_entry(directory).await.ok()??;
            if !names.is_empty() && pending_entries.contains(&(directory, name.clone())) {
                return None;
            }
            names.push(name);
        }
        names.reverse();
        let name = names.pop()?;
        let path = PathBuf::from_iter(names.iter().map(|name| OsStr::from_bytes(name)));
        self.calls.resolve_path(&path).await.ok()?;
        let directories = self.nodes.directories.read();
        let find_child = |parent, name| directories.find_node(&(parent, name));
        Some((names.into_iter().try_fold(INodeNo::ROOT, find_child)?, name))
    }
}
