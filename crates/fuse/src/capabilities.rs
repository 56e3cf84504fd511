//! The features and limits that the mount requests in `FUSE_INIT`.

use std::io;

use fuser::{InitFlags, KernelConfig};

use crate::convert::MAX_REQUEST_BYTES;

const MAX_BACKGROUND_REQUEST_COUNT: u16 = 1024;
/// Without these, locks would be local to the host, truncating opens would lose atomicity, and a short
/// read through `io_uring` would repeat its bytes.
const REQUIRED_CAPABILITIES: InitFlags = InitFlags::FUSE_POSIX_LOCKS
    .union(InitFlags::FUSE_FLOCK_LOCKS)
    .union(InitFlags::FUSE_ATOMIC_O_TRUNC)
    .union(InitFlags::FUSE_ASYNC_DIO)
    .union(InitFlags::FUSE_PARALLEL_DIROPS)
    .union(InitFlags::FUSE_CACHE_SYMLINKS)
    .union(InitFlags::FUSE_HANDLE_KILLPRIV_V2);
/// Shared mappings of writable files need Linux 6.6, and `syncfs` needs FUSE 7.47.
const OPTIONAL_CAPABILITIES: InitFlags =
    InitFlags::FUSE_DIRECT_IO_ALLOW_MMAP.union(InitFlags::FUSE_HAS_SYNCFS);

pub fn request_capabilities(config: &mut KernelConfig) -> io::Result<()> {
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
    Ok(())
}
