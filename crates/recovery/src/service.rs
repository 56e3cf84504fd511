//! The handlers of a node's recovery requests.

use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt};
use shinglefs_cluster::ClusterConfig;
use shinglefs_environment::Environment;
use shinglefs_protocol::cluster::MetadataDriveFault;
use shinglefs_protocol::{Request, Result};
use shinglefs_replication::{ReplicaHost, RestoredState, StoredReplica};
use shinglefs_routing::ClusterClient;
use shinglefs_rpc::Router;
use shinglefs_storage::StorageService;
use tokio_util::task::AbortOnDropHandle;

use crate::archive::{ArchiveHeader, ByteStream, encode_archive};
use crate::copy_schedule::CopyKeeper;
use crate::copy_store::{CopyStore, StoredCopy, load_headers};
use crate::create_refusal;
use crate::export::{encode_frame_lengths, refresh_map};
use crate::messages::{
    BeginRestore, HandOverCopies, InspectReplicas, ListShardZones, OpenExport, ReadExport,
    RefreshCopies, ReplicaInspection, RestoreChunk, ScanDataDrives, ScrubCopies, SetDisplayedPlan,
    StartRestoredReplica, StoreRestoredReplica,
};
use crate::transfer_table::TransferTable;

/// Dropping the service ends its periodic copies.
pub struct RecoveryService {
    config: ClusterConfig,
    environment: Environment,
    host: Arc<ReplicaHost>,
    copies: Arc<CopyKeeper>,
    exports: TransferTable<ByteStream>,
    restored_states: TransferTable<RestoredState>,
    stored_replicas: TransferTable<StoredReplica>,
    _copy_task: AbortOnDropHandle<()>,
}

impl RecoveryService {
    /// `cluster` need not have a map.
    pub fn start(
        config: ClusterConfig,
        cluster: ClusterClient,
        host: Arc<ReplicaHost>,
        storage: Arc<StorageService>,
        copy_period: Duration,
    ) -> Arc<Self> {
        let environment = cluster.environment().clone();
        let is_restarted =
            host.get_node_record().filesystem.is_some() || !host.list_statuses().is_empty();
        let copies = Arc::new(CopyKeeper::new(
            config.node,
            copy_period,
            CopyStore { storage, cluster },
        ));
        Arc::new(Self {
            config,
            host,
            copies: copies.clone(),
            exports: TransferTable::new(&environment),
            restored_states: TransferTable::new(&environment),
            stored_replicas: TransferTable::new(&environment),
            environment,
            _copy_task: AbortOnDropHandle::new(tokio::spawn(async move {
                futures::join!(
                    copies.refresh_periodically(is_restarted),
                    copies.follow_drains()
                );
            })),
        })
    }

    fn inspect_replicas(&self) -> ReplicaInspection {
        ReplicaInspection {
            cluster: self.config.cluster,
            node: self.config.node,
            address: self.config.address.clone(),
            rack: self.config.rack.clone(),
            is_metadata_drive_usable: !matches!(
                self.host.find_drive_fault(),
                Some(MetadataDriveFault::Failed { .. } | MetadataDriveFault::Hung { .. })
            ),
            cached_map: self.copies.writer.store.cluster.get_map(),
            replicas: self.host.list_summaries(),
            failed_replicas: self.host.list_failed_replicas(),
            revoked_serials: self.host.get_node_record().revoked_serials.clone(),
            displayed_plan: self.host.get_displayed_plan(),
        }
    }

    async fn open_archive(&self, request: OpenExport) -> Result<ByteStream> {
        // The archive must contain every change before `time`.
        let (cluster, time) = (self.config.cluster, self.environment.get_wall_time().into());
        let create_header = |group, position| ArchiveHeader {
            cluster,
            group,
            position,
            time,
        };
        let (group, (position, chunks)) = match request {
            OpenExport::MeasuredLeader(group) => {
                let (position, chunks) = self.host.export_state_repeatedly(group, false).await?;
                let header = create_header(group, position);
                let [measured_frames, frames] = chunks.map(|chunks| encode_archive(header, chunks));
                return Ok(encode_frame_lengths(measured_frames).chain(frames).boxed());
            }
            OpenExport::Leader(group) => (group, self.host.export_state(group, false).await?),
            OpenExport::Replica(group) => (group, self.host.export_state(group, true).await?),
            OpenExport::Preserved(group) => (group, self.host.export_preserved_state(group).await?),
            OpenExport::Copy(header) => {
                let (copies, _) = self.copies.writer.store.scan_drives().await?;
                let copy = copies
                    .into_iter()
                    .find(|copy| copy.get_header() == Some(header));
                return (copy.map(StoredCopy::into_bytes)).ok_or_else(|| {
                    create_refusal(format!("{} has no copy with {header:?}", self.config.node))
                });
            }
        };
        Ok(encode_archive(create_header(group, position), chunks))
    }

    fn add_route<R: Request, F: Future<Output = Result<R::Response>> + Send + 'static>(
        self: &Arc<Self>,
        router: &mut Router,
        handle: fn(Arc<Self>, R) -> F,
    ) {
        let service = self.clone();
        router.add(move |request: R| handle(service.clone(), request));
    }

    pub fn register_routes(self: &Arc<Self>, router: &mut Router) {
        self.add_route(router, |service, _: InspectReplicas| async move {
            Ok(service.inspect_replicas())
        });
        self.add_route(router, |service, _: ScanDataDrives| async move {
            service.copies.writer.report_drive_scan().await
        });
        self.add_route(router, |service, request: ListShardZones| async move {
            let drive = service
                .copies
                .writer
                .store
                .storage
                .get_drive(request.drive)?;
            let mut headers = load_headers(&drive, drive.list_zones()).await?;
            headers.retain(|(_, header)| header.segment.shard() == request.shard);
            Ok(headers)
        });
        self.add_route(router, |service, SetDisplayedPlan(summary)| async move {
            service.host.save_displayed_plan(summary).await;
            Ok(())
        });
        self.add_route(router, |service, _: RefreshCopies| async move {
            // The caller may know of a drain that this node does not.
            refresh_map(&service.copies.writer.store.cluster).await?;
            service.copies.refresh_copies().await
        });
        self.add_route(router, |service, _: HandOverCopies| async move {
            refresh_map(&service.copies.writer.store.cluster).await?;
            service.copies.hand_over_copies().await
        });
        self.add_route(router, |service, ScrubCopies { is_waiting }| async move {
            let copies = service.copies.clone();
            let task = tokio::spawn(async move { copies.scrub_copies().await });
            if !is_waiting {
                return Ok(0);
            }
            task.await
                .map_err(|error| create_refusal(error.to_string()))?
        });

        self.add_route(router, |service, request: OpenExport| async move {
            let cursor = service
                .exports
                .insert_state(service.open_archive(request).await?)?;
            Ok((service.config.address.clone(), cursor))
        });
        let service = self.clone();
        router.add_with_payload(move |ReadExport(cursor), _| {
            let service = service.clone();
            async move {
                let mut archive = service.exports.take_state(cursor)?;
                Ok(match archive.try_next().await? {
                    Some(bytes) => (Some(service.exports.insert_state(archive)?), vec![bytes]),
                    None => (None, Vec::new()),
                })
            }
        });

        self.add_route(router, |service, BeginRestore(group)| async move {
            service
                .restored_states
                .insert_state(service.host.begin_restore(group)?)
        });
        let service = self.clone();
        router.add_with_payload(move |RestoreChunk(cursor), chunk: bytes::Bytes| {
            let service = service.clone();
            async move {
                let mut state = service.restored_states.take_state(cursor)?;
                state.add_chunk(&chunk)?;
                Ok((service.restored_states.insert_state(state)?, Vec::new()))
            }
        });
        self.add_route(
            router,
            |service, request: StoreRestoredReplica| async move {
                let state = service.restored_states.take_state(request.cursor)?;
                let replica = state.write_snapshot(request.term, &request.members).await?;
                service.stored_replicas.insert_state(replica)
            },
        );
        self.add_route(router, |service, StartRestoredReplica(cursor)| async move {
            let replica = service.stored_replicas.take_state(cursor)?;
            replica.start_replica().await
        });
    }
}
