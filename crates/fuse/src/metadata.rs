//! Requests on attributes and directory listings.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use fuser::{Errno, FileHandle, FileType, INodeNo, ReplyDirectory, SetAttr, TimeOrNow};
use shinglefs_protocol::InodeId;
use shinglefs_protocol::file::{DirectoryEntry, SetAttributes};

use crate::caller::is_unprivileged;
use crate::convert::{RequestResult, to_file_type};
use crate::dispatch::MountState;
use crate::page_cache::{Caller, PinnedAttributes};

/// The size of the shortest entry in a `READDIR` reply.
const MIN_DIRECTORY_ENTRY_BYTES: usize = 32;

/// `.` and `..` have the cookies 1 and 2, which no stored entry has.
fn send_entries(
    mut reply: ReplyDirectory, directory: InodeId, after_cookie: u64,
    (parent, entries): (InodeId, Vec<DirectoryEntry>),
) {
    let dot_entries = [(INodeNo(directory.0), 1, "."), (INodeNo(parent.0), 2, "..")]
        .map(|(inode, cookie, name)| (inode, cookie, FileType::Directory, OsStr::new(name)));
    let stored_entries = entries.iter().map(|entry| {
        let (inode, kind) = (
            INodeNo(entry.target.inode.0),
            to_file_type(entry.target.kind),
        );
        (inode, entry.cookie, kind, OsStr::from_bytes(&entry.name))
    });
    for (inode, cookie, kind, name) in dot_entries.into_iter().chain(stored_entries) {
        if cookie > after_cookie && reply.add(inode, cookie, kind, name) {
            break;
        }
    }
    reply.ok();
}

impl MountState {
    pub async fn set_attributes(
        &self, caller: Caller, uid: Option<u32>, inode: InodeId, changes: SetAttr,
        handle: Option<FileHandle>, is_privilege_cleared: bool,
    ) -> RequestResult<PinnedAttributes> {
        // A later write-back of mapped pages would replace the modification time. The kernel
        // suspends write-back during a change of size, so waiting for it then would deadlock.
        if changes.mtime.is_some() && changes.size.is_none() {
            self.collect_stores(inode).await?;
        }
        let now = self.client.get_time();
        let to_timestamp = |time| match time {
            TimeOrNow::SpecificTime(time) => time.into(),
            TimeOrNow::Now => now,
        };
        // For a call on a descriptor, the kernel has checked only the owner that it last saw.
        let is_for_owner = changes.mode.is_some() || changes.uid.or(changes.gid).is_some();
        let request = SetAttributes {
            inode,
            mode: changes.mode.map(|mode| mode.bits()),
            is_privilege_cleared,
            uid: changes.uid,
            gid: changes.gid,
            size_bytes: None,
            access_time: changes.atime.map(to_timestamp),
            modification_time: changes.mtime.map(to_timestamp),
            required_owner: uid.filter(|_| is_for_owner && is_unprivileged(caller.thread_id)),
        };
        let Some(size_bytes) = changes.size else {
            let attributes = self.client.set_attributes(request).await?;
            return self.pin_size_report(caller, attributes).await;
        };
        let attributes = match handle.and_then(|handle| self.find_file(handle)) {
            Some(open) => {
                self.truncate_handle(caller.thread_id, &open, request, size_bytes)
                    .await?
            }
            None => self.truncate_file(request, size_bytes).await?,
        };
        Ok(attributes.into())
    }

    pub fn open_directory(&self, node: INodeNo) -> FileHandle {
        let handle = self.next_directory_handle.fetch_add(1, Ordering::Relaxed);
        let directory = Arc::new(self.client.open_directory(self.get_inode(node)));
        self.directories.lock().insert(handle, directory);
        FileHandle(handle)
    }

    pub fn read_directory(
        self: &Arc<Self>, thread_id: u32, node: INodeNo, handle: FileHandle, after_cookie: u64,
        reply: ReplyDirectory,
    ) {
        let Some(directory) = self.directories.lock().get(&handle.0).cloned() else {
            return reply.error(Errno::EBADF);
        };
        let max_count = reply.remaining_capacity() / MIN_DIRECTORY_ENTRY_BYTES;
        let inode = self.get_inode(node);
        let operation =
            |_| async move { Ok(directory.list_entries(after_cookie, max_count).await?) };
        self.dispatch(thread_id, reply, operation, move |reply, listing| {
            send_entries(reply, inode, after_cookie, listing)
        });
    }
}
