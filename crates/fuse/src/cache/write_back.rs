//! Makes the kernel write back the stores to shared mappings as often as the client commits writes.
//!
//! The kernel reports no store, and would keep it for 30 s.

use std::sync::Weak;
use std::time::Duration;

use fuser::INodeNo;
use tokio::time::sleep;

use crate::kernel::notify::run_kernel_call;
use crate::mount::services::Services;

const WRITE_BACK_INTERVAL: Duration = Duration::from_secs(2);
/// The interval of the search for mapped files while there is none.
const IDLE_INTERVAL: Duration = Duration::from_secs(1);
/// A lock of a cut-off mount is unconfirmed for five times as long before it ends.
const STORE_SCAN_INTERVAL: Duration = Duration::from_secs(2);

/// Ties buffered stores to their holders' unconfirmed locks, until the mount has ended.
pub async fn fence_stores_periodically(services: Weak<Services>) {
    while let Some(services) = services.upgrade() {
        (services.lock_holders.fence_buffered_stores(&services.files)).await;
        drop(services);
        sleep(STORE_SCAN_INTERVAL).await;
    }
}

/// The call's path walk needs the root's attributes. If it waited for them, it would keep the mount busy.
async fn wait_for_root(services: &Weak<Services>) -> Option<()> {
    let (client, root) = (services.upgrade()).map(|services| {
        (
            services.client.clone(),
            services.nodes.get_inode(INodeNo::ROOT),
        )
    })?;
    client.get_attributes(root).await.ok().map(drop)
}

/// Runs until the mount has ended.
pub async fn write_back_periodically(services: Weak<Services>) {
    let find_kernel = || {
        let services = services.upgrade()?;
        (!services.publisher.list_mapped_files().is_empty()).then(|| services.kernel.clone())
    };
    while services.strong_count() > 0 {
        if find_kernel().is_none() {
            sleep(IDLE_INTERVAL).await;
            continue;
        }
        sleep(WRITE_BACK_INTERVAL).await;
        if wait_for_root(&services).await.is_some()
            && let Some(kernel) = find_kernel()
            && let Err(error) = run_kernel_call(move || kernel.loopback.start_write_back()).await
        {
            tracing::debug!(?error, "cannot start the write-back of mapped pages");
        }
    }
}
