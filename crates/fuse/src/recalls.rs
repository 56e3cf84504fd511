//! Passes the recalls of leases on to the kernel.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::sync::Arc;

use shinglefs_client::{KernelRecall, RecallListener};
use tokio::runtime::Handle;
use tokio::sync::Semaphore;

use crate::MountRoot;
use crate::kernel::Kernel;

/// Each occupies a thread while it waits for a directory's lock. Further names expire by their TTL.
const MAX_CONCURRENT_NAME_COUNT: usize = 32;

pub fn create_recall_listener(
    kernel: &Arc<Kernel>, root: MountRoot, runtime: Handle,
) -> RecallListener {
    let (kernel, permits) = (
        Arc::downgrade(kernel),
        Arc::new(Semaphore::new(MAX_CONCURRENT_NAME_COUNT)),
    );
    Box::new(move |recall| match (kernel.upgrade(), recall) {
        (None, _) => {}
        (Some(kernel), KernelRecall::Attributes(directory)) => {
            if let Err(error) = kernel.invalidate_attributes(root.get_node(directory)) {
                tracing::debug!(%directory, %error, "cannot invalidate recalled attributes");
            }
        }
        (
            Some(kernel),
            KernelRecall::Name {
                location: (parent, name),
                start_time,
                copy,
            },
        ) => {
            let Ok(permit) = permits.clone().try_acquire_owned() else {
                return;
            };
            let parent = root.get_node(parent);
            runtime.spawn_blocking(move || {
                std::thread::sleep(
                    start_time
                        .into_std()
                        .saturating_duration_since(std::time::Instant::now()),
                );
                // An old kernel cannot expire a name, which then ends with its TTL.
                if kernel
                    .notifier
                    .expire_entry(parent, OsStr::from_bytes(&name))
                    .is_ok()
                {
                    copy.cancel();
                }
                drop(permit);
            });
        }
    })
}
