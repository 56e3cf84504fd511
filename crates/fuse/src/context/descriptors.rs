//! Finds the handle behind another process's descriptor.
//!
//! The mount duplicates the descriptor and sends itself a `GETLK`, whose request names the handle.

use std::io;
use std::sync::Arc;

use fuser::{FileHandle, LockType, ReplyLock};
use rustix::io::Errno;
use rustix::process::{
    FlockType, Pid, PidfdFlags, PidfdGetfdFlags, fcntl_getlk, pidfd_getfd, pidfd_open,
};

use crate::cache::pages::PageCache;
use crate::context::callers::SystemCall;
use crate::convert::RequestResult;
use crate::kernel::loopback::LoopbackCall;
use crate::kernel::notify::run_kernel_call;

/// Returns `None` unless `call` is an `fstat` through a handle of the file. Fails if that is unknown.
pub async fn find_fstat_handle(
    cache: Arc<PageCache>, call: SystemCall,
) -> RequestResult<Option<FileHandle>> {
    let (thread, descriptor) = (call.caller, call.arguments[0] as u32);
    let query_handle = move || -> io::Result<Option<FileHandle>> {
        let process_id = thread
            .read_status()
            .and_then(|status| Pid::from_raw(status.tgid));
        let process = pidfd_open(process_id.ok_or(Errno::SRCH)?, PidfdFlags::empty())?;
        let file = pidfd_getfd(process, descriptor as i32, PidfdGetfdFlags::empty())?;
        match fcntl_getlk(file, &FlockType::ReadLock.into()) {
            // An `O_PATH` descriptor has no handle.
            Err(Errno::BADF) => Ok(None),
            result => Ok(result?.map(|lock| FileHandle(lock.start))),
        }
    };
    run_kernel_call(move || {
        // A negative descriptor stands for the working directory.
        if !call.is_fstat() || (descriptor as i32) < 0 {
            return Ok(None);
        }
        let (device, inode_number) = thread.query_file(descriptor)?;
        match cache.has_identity(device, inode_number) {
            true => (cache.kernel.loopback)
                .run_isolated_call(Some(LoopbackCall::default()), query_handle),
            false => Ok(None),
        }
    })
    .await
}

/// Answers that `GETLK`.
pub fn send_handle(reply: ReplyLock, handle: FileHandle) {
    reply.locked(handle.0, handle.0, LockType::Write, 0);
}
