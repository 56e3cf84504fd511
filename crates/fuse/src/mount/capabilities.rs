//! The features and limits that the mount requests in `FUSE_INIT`.

use std::io;
use std::sync::{LazyLock, OnceLock};

use fuser::{InitFlags, KernelConfig, Version};

use crate::context::host::read_max_page_count;
use crate::convert::MAX_REQUEST_BYTES;

/// Further write-backs would wait outside the queue that the request barrier covers.
const MAX_BACKGROUND_REQUEST_COUNT: u16 = u16::MAX;
/// The kernel starts no readahead while this many background requests are unanswered.
const CONGESTION_REQUEST_COUNT: u16 = 768;
const LINUX_5_16_VERSION: Version = Version(7, 35);
const LINUX_6_16_VERSION: Version = Version(7, 44);
/// Without these, locks would be local to the host, ACLs would not apply, and a short read through `io_uring` would repeat
/// its bytes. `FUSE_ATOMIC_O_TRUNC` is absent, because with it a truncation does not exclude appends.
const REQUIRED_CAPABILITIES: InitFlags = InitFlags::FUSE_POSIX_LOCKS
    .union(InitFlags::FUSE_FLOCK_LOCKS)
    .union(InitFlags::FUSE_ASYNC_DIO)
    .union(InitFlags::FUSE_PARALLEL_DIROPS)
    .union(InitFlags::FUSE_CACHE_SYMLINKS)
    .union(InitFlags::FUSE_POSIX_ACL)
    .union(InitFlags::FUSE_DONT_MASK)
    .union(InitFlags::FUSE_HANDLE_KILLPRIV_V2);
/// An NFS export is refused, because its file handles would go stale when the kernel forgets an inode.
const OPTIONAL_CAPABILITIES: InitFlags = InitFlags::FUSE_DIRECT_IO_ALLOW_MMAP
    .union(InitFlags::FUSE_HAS_SYNCFS)
    .union(InitFlags::FUSE_CREATE_SUPP_GROUP)
    .union(InitFlags::FUSE_NO_EXPORT_SUPPORT);

/// The differences between kernels for which the mount compensates.
#[derive(Clone, Copy)]
pub struct KernelFeatures {
    /// Whether a handle can be closed without the inode's lock (Linux 5.16).
    pub is_flush_optional: bool,
    /// Whether a handle that bypasses the page cache allows shared mappings (Linux 6.6).
    pub is_direct_handle_mappable: bool,
    /// Whether an invalidation waits for the write-backs that are in progress (Linux 6.16).
    pub is_write_back_awaited: bool,
}

/// The kernel ends a direct request after this many pages of the caller's memory, or later.
pub static REQUEST_PAGE_COUNT: LazyLock<usize> = LazyLock::new(|| {
    let count_pages = || count_request_pages(rustix::param::page_size(), read_max_page_count());
    *NEGOTIATED_PAGE_COUNT.get_or_init(count_pages)
});
/// A worker sets it to the count at the time of the mount, because a later change of the limit does not apply.
pub static NEGOTIATED_PAGE_COUNT: OnceLock<usize> = OnceLock::new();

/// `FUSE_INIT` asks for the pages of [`MAX_REQUEST_BYTES`], and the kernel silently grants up to `limit`.
fn count_request_pages(page_bytes: usize, limit: Option<usize>) -> usize {
    (MAX_REQUEST_BYTES as usize / page_bytes).min(limit.unwrap_or(1))
}

pub fn request_capabilities(config: &mut KernelConfig) -> io::Result<KernelFeatures> {
    let capabilities = REQUIRED_CAPABILITIES | OPTIONAL_CAPABILITIES & config.capabilities();
    config.add_capabilities(capabilities).map_err(|missing| {
        io::Error::other(format!(
            "the kernel lacks the FUSE capabilities {missing:?}"
        ))
    })?;
    config
        .set_max_write(MAX_REQUEST_BYTES)
        .expect("max_write is within fuser's limits");
    config
        .set_max_background(MAX_BACKGROUND_REQUEST_COUNT)
        .expect("max_background is positive");
    config
        .set_congestion_threshold(CONGESTION_REQUEST_COUNT)
        .expect("congestion_threshold is positive");
    Ok(KernelFeatures {
        is_flush_optional: config.kernel_abi() >= LINUX_5_16_VERSION,
        is_direct_handle_mappable: capabilities.contains(InitFlags::FUSE_DIRECT_IO_ALLOW_MMAP),
        is_write_back_awaited: config.kernel_abi() >= LINUX_6_16_VERSION,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn request_has_fewer_pages_if_they_are_large_or_limited() {
        let actual = [
            (4096, Some(1024)),
            (65_536, Some(256)),
            (4096, Some(32)),
            (4096, None),
        ]
        .map(|(page_bytes, limit)| count_request_pages(page_bytes, limit));
        assert_eq!(actual, [256, 16, 32, 1]);
    }
}
