//! Runs the tasks of the metadata drive, and reopens the drive after a failure that has passed.
//!
//! A failed write or flush leaves the drive's content unknown, as a crash does. So the log is
//! replayed, and its replicas start under the lost-state rule.

use std::sync::{Arc, Weak};
use std::time::Duration;

use shinglefs_protocol::BLOCK_SIZE_BYTES;
use shinglefs_zone::{IDLE_PROBE_INTERVAL, LABEL_ZONE, ZonedDevice};
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;

use crate::context::HostContext;
use crate::host::ReplicaHost;
use crate::store::{Store, StoreError};
use crate::types::NULL_REPLICA;

/// The delay doubles with each reopening, so that a drive that keeps failing stays out of service.
const MAX_REOPEN_DELAY: Duration = Duration::from_secs(3600);

/// `writer` is the task of the store in `context`. Runs until the host is shut down.
pub(crate) async fn supervise_drive(
    host: Weak<ReplicaHost>,
    device: Arc<dyn ZonedDevice>,
    mut context: Arc<HostContext>,
    mut writer: AbortOnDropHandle<()>,
) {
    let mut delay = IDLE_PROBE_INTERVAL;
    let request_snapshot = |group| {
        if let Some(replica) = host.upgrade().and_then(|host| host.find_replica(group)) {
            replica.snapshot_request.notify_one();
        }
    };
    loop {
        tokio::select! {
            biased;
            _ = writer => {}
            () = context.scrubber.run_passes(&context, request_snapshot) => {}
            () = context.delays.take_samples(&context) => {}
        }
        let store;
        (store, writer) = loop {
            sleep(delay).await;
            if let Ok(opened) = reopen_store(&device, &context).await {
                break opened;
            }
        };
        delay = MAX_REOPEN_DELAY.min(2 * delay);
        tracing::warn!("the metadata drive works again; restarting its replicas");
        let HostContext {
            node,
            address,
            rpc,
            environment,
            config,
            ..
        } = &*context;
        context = HostContext::new(
            *node,
            address.clone(),
            rpc.clone(),
            environment.clone(),
            config.clone(),
            store,
        );
        context.delays.record_fault();
        let Some(host) = host.upgrade() else { return };
        host.replace_context(context.clone()).await;
    }
}

async fn reopen_store(
    device: &Arc<dyn ZonedDevice>,
    context: &HostContext,
) -> Result<(Arc<Store>, AbortOnDropHandle<()>), StoreError> {
    // A replay would take a drive that fails every read for one whose log is corrupt, and erase it.
    device.read(LABEL_ZONE, 0, BLOCK_SIZE_BYTES).await?;
    device
        .refresh_zones(0..device.geometry().zone_count)
        .await?;
    let (store, writer) = Store::open(device.clone(), context.config.mark_storage.clone()).await?;
    // A record without effect, which tests a write.
    store.delete_replica(NULL_REPLICA).await?;
    Ok((store, writer))
}
