//! The loopback calls that read and change what the kernel has of permissions and directories.
//!
//! A directory has one dentry, so a call reaches it by the path at which the kernel holds it. The mount
//! answers that walk from its own table, so it invalidates no dentry and needs no shard.

use std::ffi::OsStr;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use fuser::{Errno, INodeNo, ReplyAttr, ReplyEntry};
use rustix::fs::{AtFlags, CWD, StatxFlags};
use shinglefs_protocol::file::{FileKind, MAX_NAME_BYTES, Permissions};
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

use crate::convert::RequestResult;
use crate::inodes::aliases::Location;
use crate::inodes::table::InodeTable;
use crate::inodes::ttls::Ttls;
use crate::kernel::loopback::{DIRECTORY_NODE, read_cached_link_count};
use crate::kernel::loopback::{DirectoryWalk, NodeCall};
use crate::kernel::notify::{Kernel, run_kernel_call};
use crate::requests::replies::{send_attributes, send_entry};

/// Bounds the wait of a request for a call that needs no lock of that request's caller.
pub const CALL_TIMEOUT: Duration = Duration::from_secs(5);
/// Bounds its wait for a directory's lock, which its caller may hold.
pub const LOCK_TIMEOUT: Duration = Duration::from_millis(100);
/// The same where a timeout on a busy host would be visible to an application.
pub const LONG_LOCK_TIMEOUT: Duration = Duration::from_millis(500);
/// No entry has this name, so its lookup takes the directory's lock.
const UNUSED_NAME: Bytes = Bytes::from_static(&[b'_'; MAX_NAME_BYTES + 1]);
const MOVE_RETRY_DELAY: Duration = Duration::from_micros(200);

impl DirectoryWalk {
    pub fn answer_lookup(&self, nodes: &InodeTable, location: Location, reply: ReplyEntry) {
        let node = match location.0 == self.directory {
            true => self.child,
            false => nodes.directories.read().find_node(&location),
        };
        let entry = (node.filter(|_| !self.abandonment.is_cancelled()))
            .and_then(|node| Some((node, nodes.find_attributes(node)?)));
        match entry.filter(|(node, _)| nodes.count_lookup(*node)) {
            Some(entry) => send_entry(reply, entry),
            // Other errors invalidate the dentry.
            None => reply.error(Errno::EINTR),
        }
    }

    pub fn answer_getattr(&self, nodes: &InodeTable, node: INodeNo, reply: ReplyAttr) {
        if node == self.directory {
            self.arrival.cancel();
        }
        match nodes.find_attributes(node) {
            Some(attributes) => send_attributes(reply, attributes),
            None => reply.error(Errno::EINTR),
        }
    }
}

fn read_permissions(path: &Path, flags: AtFlags) -> io::Result<Permissions> {
    let flags = flags | AtFlags::SYMLINK_NOFOLLOW | AtFlags::NO_AUTOMOUNT;
    let status = rustix::fs::statx(CWD, path, flags, StatxFlags::BASIC_STATS)?;
    Ok(Permissions {
        mode: status.stx_mode & 0o7777,
        uid: status.stx_uid,
        gid: status.stx_gid,
    })
}

fn read_cached_permissions(path: &Path) -> io::Result<Permissions> {
    read_permissions(path, AtFlags::STATX_DONT_SYNC)
}

#[derive(Clone)]
pub struct NodeCalls {
    pub kernel: Arc<Kernel>,
    pub nodes: Arc<InodeTable>,
    pub ttls: Arc<Ttls>,
}

impl NodeCalls {
    /// Makes the kernel request the attributes of `node`. Returns the permissions that it has after
    /// that, or `None` if the mount cannot reach the node.
    pub async fn refresh_permissions(&self, node: INodeNo, kind: FileKind) -> Option<Permissions> {
        if kind != FileKind::Directory {
            return self.call_on_file(node, read_cached_permissions).await.ok();
        }
        let refresh = |path: &Path| {
            read_permissions(path, AtFlags::STATX_FORCE_SYNC)?;
            read_cached_permissions(path)
        };
        self.call_on_directory(node, None, CALL_TIMEOUT, refresh)
            .await?
            .ok()
    }

    /// Makes the kernel request the attributes of the file `node`. Returns the link count that it then has.
    pub async fn refresh_link_count(&self, node: INodeNo) -> RequestResult<u32> {
        self.call_on_file(node, read_cached_link_count).await
    }

    /// Sends a `SETATTR` without a change. The kernel applies its reply unconditionally.
    pub async fn force_attributes(&self, node: INodeNo) {
        let change_nothing = |path: &Path| Ok(rustix::fs::chown(path, None, None)?);
        // The caller reads the result back from the kernel.
        let _ = self.call_on_file(node, change_nothing).await;
    }

    /// Returns whether a call holds the lock of `directory` exclusively for all of `lock_timeout`, or
    /// `None` if the mount cannot reach the directory.
    pub async fn is_locked(&self, directory: INodeNo, lock_timeout: Duration) -> Option<bool> {
        let look_up =
            |path: &Path| read_cached_permissions(&path.join(OsStr::from_bytes(&UNUSED_NAME)));
        match self
            .call_on_directory(directory, None, lock_timeout, look_up)
            .await
        {
            Some(Err(error)) if error.0 == Errno::ENOENT => None,
            result => Some(result.is_none()),
        }
    }

    /// Makes the kernel move the dentry of `node` into the parent of `location`, and returns whether it
    /// has. If a lookup of `location` `is_in_progress`, its reply completes the move.
    pub async fn move_directory(
        &self, node: INodeNo, location: Location, is_in_progress: bool, lock_timeout: Duration,
    ) -> bool {
        let (nodes, parent) = (self.nodes.clone(), location.0);
        let old_location = nodes.directories.read().find_location(node).cloned();
        let look_up = move |path: &Path| {
            let name = if is_in_progress {
                UNUSED_NAME
            } else {
                location.1.clone()
            };
            // The kernel refuses the move while any rename between directories is in progress.
            while let Err(error) = read_cached_permissions(&path.join(OsStr::from_bytes(&name))) {
                if error.kind() != io::ErrorKind::StaleNetworkFileHandle {
                    return Err(error);
                }
                std::thread::sleep(MOVE_RETRY_DELAY);
            }
            let mut directories = nodes.directories.write();
            if old_location.is_some() && directories.find_location(node) == old_location.as_ref() {
                directories.move_node(node, location);
            }
            Ok(())
        };
        matches!(
            self.call_on_directory(parent, Some(node), lock_timeout, look_up)
                .await,
            Some(Ok(()))
        )
    }

    /// Resolves `relative_path` as any other process would.
    pub async fn resolve_path(&self, relative_path: &Path) -> RequestResult<()> {
        self.run_call(None, relative_path.into(), read_cached_permissions)
            .await
            .map(drop)
    }

    async fn call_on_file<T: Send + 'static>(
        &self, node: INodeNo, function: impl FnOnce(&Path) -> io::Result<T> + Send + 'static,
    ) -> RequestResult<T> {
        // The reply to this lookup can wait for a call on the file's pages, so their names differ.
        let path = self
            .kernel
            .loopback
            .get_file_path(node)
            .with_extension("attributes");
        let (calls, name) = (
            self.clone(),
            path.file_name().unwrap_or_default().to_owned(),
        );
        // The task outlives a caller's timeout.
        let task = tokio::spawn(async move {
            let result = calls
                .run_call(Some(NodeCall::File(node)), path, function)
                .await;
            // The name would keep the inode in the kernel's cache after its deletion.
            tokio::spawn(run_kernel_call(move || {
                calls.kernel.notifier.inval_entry(DIRECTORY_NODE, &name)
            }));
            result
        });
        task.await.map_err(|_| Errno::EIO)?
    }

    /// Returns `None` if `function` has not ended `lock_timeout` after it has reached `directory`.
    async fn call_on_directory<T: Send + 'static>(
        &self, directory: INodeNo, child: Option<INodeNo>, lock_timeout: Duration,
        function: impl FnOnce(&Path) -> io::Result<T> + Send + 'static,
    ) -> Option<RequestResult<T>> {
        let unreachable = Errno::ENOENT.into();
        let _suspension = self.ttls.suspend_attributes(directory);
        self.ttls.wait_for_outdated_names(directory).await;
        let Some(relative_path) = self.nodes.directories.read().find_path(directory) else {
            return Some(Err(unreachable));
        };
        let (arrival, abandonment) = (CancellationToken::new(), CancellationToken::new());
        let _guard = abandonment.clone().drop_guard();
        let walk = Arc::new(DirectoryWalk {
            directory,
            child,
            arrival,
            abandonment,
        });
        let expiry = async {
            let _ = timeout(CALL_TIMEOUT, walk.arrival.cancelled()).await;
            tokio::time::sleep(lock_timeout).await;
        };
        tokio::select! {
            biased;
            result = self.run_call(Some(NodeCall::Directory(walk.clone())), relative_path, function) => {
                // The path can lead into another filesystem.
                Some(if walk.arrival.is_cancelled() { result } else { Err(unreachable) })
            }
            () = expiry => None,
        }
    }

    async fn run_call<T: Send + 'static>(
        &self, call: Option<NodeCall>, relative_path: PathBuf,
        function: impl FnOnce(&Path) -> io::Result<T> + Send + 'static,
    ) -> RequestResult<T> {
        let (kernel, call) = (self.kernel.clone(), call.map(Into::into));
        run_kernel_call(move || kernel.loopback.run_call(call, &relative_path, function)).await
    }
}
