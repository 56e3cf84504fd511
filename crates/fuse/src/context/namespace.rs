//! What a caller can reach with system calls: the nodes of its descriptors, and the mounts over entries.
//!
//! No function sends a request to a filesystem, and all of them block.

use std::collections::{BTreeMap, BTreeSet};
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;

use bytes::Bytes;
use fuser::INodeNo;
use rustix::fs::{AtFlags, Mode, OFlags, StatxFlags};

use crate::context::callers::Caller;
use crate::mount::point::decode_path;

const FILEID_INO64_GEN: i32 = 0x81;

/// `struct file_handle`, with the handle of a FUSE inode.
#[repr(C)]
#[derive(Default)]
struct NodeHandle {
    length_bytes: u32,
    kind: i32,
    /// The upper and the lower half of the node id, and the generation.
    words: [u32; 3],
}

fn read_node(file: &OwnedFd, flags: libc::c_int) -> Option<INodeNo> {
    let (mut handle, mut mount_id) = (NodeHandle::default(), 0 as libc::c_int);
    handle.length_bytes = size_of_val(&handle.words) as u32;
    // SAFETY: the kernel writes at most `length_bytes` after the header, and one `c_int`.
    let result = unsafe {
        libc::syscall(
            libc::SYS_name_to_handle_at,
            file.as_raw_fd(),
            c"".as_ptr(),
            &raw mut handle,
            &raw mut mount_id,
            libc::AT_EMPTY_PATH | flags,
        )
    };
    let [upper_half, lower_half, _] = handle.words.map(u64::from);
    (result == 0 && handle.kind == FILEID_INO64_GEN)
        .then_some(INodeNo(upper_half << 32 | lower_half))
}

/// Returns the last components of the mount points in `mountinfo` that may be entries of `device`.
fn parse_covered_names(mountinfo: &[u8], device: (u32, u32)) -> BTreeSet<Bytes> {
    let device = format!("{}:{}", device.0, device.1);
    let mounts = BTreeMap::from_iter(mountinfo.split(|byte| *byte == b'\n').filter_map(|line| {
        match Vec::from_iter(line.splitn(6, |byte| *byte == b' '))[..] {
            [id, parent_id, number, _, path, _] => Some((id, (parent_id, number, path))),
            _ => None,
        }
    }));
    // The table omits a parent outside the root directory. A mount on its parent's root covers no entry.
    let children = mounts.values().filter(|(parent_id, _, path)| {
        (mounts.get(parent_id)).is_none_or(|(_, number, parent_path)| {
            *number == device.as_bytes() && parent_path != path
        })
    });
    let get_name = |path| {
        Some(Bytes::copy_from_slice(
            decode_path(path)?.file_name()?.as_bytes(),
        ))
    };
    children.filter_map(|(.., path)| get_name(path)).collect()
}

impl Caller {
    /// Returns a reference to the file of `descriptor`, its mount id and its node.
    fn open_descriptor(
        self, descriptor: u32, device: (u32, u32),
    ) -> Option<(OwnedFd, u64, INodeNo)> {
        // Another thread can replace the caller's descriptor between the two queries.
        let flags = OFlags::PATH | OFlags::CLOEXEC;
        let file =
            rustix::fs::open(self.get_descriptor_link(descriptor), flags, Mode::empty()).ok()?;
        let flags = AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC;
        let status = rustix::fs::statx(&file, "", flags, StatxFlags::MNT_ID).ok()?;
        if (status.stx_dev_major, status.stx_dev_minor) != device {
            return None;
        }
        // The kernel's inode number is ambiguous: it is the inode id after a `LOOKUP`, and else `st_ino`.
        // A mount that cannot be exported (Linux 6.9) needs `AT_HANDLE_FID`, which is invalid before 6.5.
        let node = read_node(&file, libc::AT_HANDLE_FID).or_else(|| read_node(&file, 0))?;
        Some((file, status.stx_mnt_id, node))
    }

    /// Returns the node of `descriptor`, unless that is closed, unknown or not on `device`.
    pub fn find_descriptor_node(self, descriptor: u32, device: (u32, u32)) -> Option<INodeNo> {
        (self.open_descriptor(descriptor, device)).map(|(.., node)| node)
    }

    /// Returns the node of `descriptor`, and at least the names of its entries that a mount covers. Those
    /// are unknown unless the descriptor's mount is below the caller's root directory, in its namespace.
    pub fn inspect_descriptor(
        self, descriptor: u32, device: (u32, u32),
    ) -> Option<(INodeNo, Option<BTreeSet<Bytes>>)> {
        // The open file keeps its mount id from being reused.
        let (_file, mount_id, node) = self.open_descriptor(descriptor, device)?;
        let (mountinfo, prefix) = (self.read_mountinfo()?, format!("{mount_id} "));
        let is_listed = (mountinfo.split(|byte| *byte == b'\n'))
            .any(|line| line.starts_with(prefix.as_bytes()));
        Some((
            node,
            is_listed.then(|| parse_covered_names(&mountinfo, device)),
        ))
    }

    /// Lists the descriptors on `device` with their nodes, lazily and starting with the highest.
    pub fn list_descriptor_nodes(self, device: (u32, u32)) -> impl Iterator<Item = (u32, INodeNo)> {
        let descriptors = self.list_descriptors().unwrap_or_default().into_iter();
        (descriptors.rev())
            .filter_map(move |number| Some((number, self.find_descriptor_node(number, device)?)))
    }

    /// Lists the names that a mount covers in some directory of `device` below the caller's root directory.
    pub fn list_covered_names(self, device: (u32, u32)) -> Option<BTreeSet<Bytes>> {
        Some(parse_covered_names(&self.read_mountinfo()?, device))
    }

    fn read_mountinfo(self) -> Option<Vec<u8>> {
        let mut path = self.get_descriptor_link(0);
        path.pop();
        std::fs::read(path.with_file_name("mountinfo")).ok()
    }

    /// Whether Landlock may restrict the caller, which `/proc` does not show. It needs `no_new_privs`, so
    /// that flag stands for it, unless the mount has the flag too.
    pub fn may_be_sandboxed(self) -> bool {
        let has_own_flag = rustix::thread::no_new_privs() == Ok(true);
        (self.read_status()).is_none_or(|status| status.nonewprivs != Some(0) && !has_own_flag)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_mounts_that_may_be_on_the_device_cover_names() {
        let mountinfo = b"2 1 8:1 / / rw\n3 2 0:9 /team /data rw\n4 3 0:9 /team /data rw\n\
            5 4 0:5 /null /data/keys/a\\040b rw\n6 2 0:6 / /proc rw\n7 99 0:7 / /orphan rw\n";
        let expected = BTreeSet::from(["a b", "orphan"].map(Bytes::from));
        assert_eq!(parse_covered_names(mountinfo, (0, 9)), expected);
    }
}
