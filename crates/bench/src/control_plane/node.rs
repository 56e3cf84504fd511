//! A storage node whose cleaning and rebuild workers only record their tasks.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, SystemTime};

use anyhow::Result;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use shinglefs_cluster::{
    ClusterConfig, ClusterService, NodeReport, encode_map_snapshot, list_groups,
};
use shinglefs_environment::Environment;
use shinglefs_maintenance::{MaintenanceConfig, MaintenanceService};
use shinglefs_metadata::MetadataService;
use shinglefs_metadata::state::ShardState;
use shinglefs_protocol::drive::{DriveHardware, DriveSlot};
use shinglefs_protocol::worker::{CleanSegment, RebuildColumn};
use shinglefs_protocol::{GroupId, NodeId, ShardId};
use shinglefs_replication::{Member, ReplicaHost, StateMachine};
use shinglefs_rpc::{Network, Router, RpcClient, RpcServer};
use shinglefs_storage::{DriveConfig, DriveService, StorageService};
use shinglefs_zone::{
    DEFAULT_MAX_OPEN_ZONE_COUNT, DeviceGeometry, DriveKind, DriveLabel, Emulator, TimingModel,
    load_or_create_label,
};

use super::device::SyntheticDevice;
use super::layout::{Layout, PARAMETERS, USED_ZONE_COUNT, ZONE_COUNT};

/// Of a drive that only takes binds. Its node reports the true size.
const SMALL_ZONE_COUNT: u32 = 384;
/// The reserve of a drive of the true size.
const RESERVED_ZONE_COUNT: u32 = 195;
/// Beyond the reserve, between the cleaner's watermarks.
const SCARCE_ZONE_COUNT: u32 = 100;
/// A column's time in a rebuild at its default budget.
const REBUILD_DURATION: Duration = Duration::from_secs(30);
const METADATA_GEOMETRY: DeviceGeometry = DeviceGeometry {
    zone_count: 1024,
    zone_size_bytes: 32 << 20,
    max_open_zone_count: DEFAULT_MAX_OPEN_ZONE_COUNT,
};
/// Above the term in the ids of the synthetic segments.
const FIRST_TERM: u64 = 2;

/// The tasks that the root's shard has sent to the workers of one process.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct TaskTimes {
    pub cleanings: Vec<SystemTime>,
    pub rebuilds: Vec<SystemTime>,
}

/// What the nodes of one process share.
pub struct NodeContext {
    pub layout: Layout,
    pub network: Arc<dyn Network>,
    /// For all but heartbeats. Hundreds of nodes with their own connections would exceed the host's ports.
    pub rpc: RpcClient,
    pub task_times: Mutex<TaskTimes>,
    pub is_space_scarce: AtomicBool,
}

pub struct SyntheticNode {
    pub host: Arc<ReplicaHost>,
    pub storage: Arc<StorageService>,
    _server: RpcServer,
    _cluster: Arc<ClusterService>,
}

impl SyntheticNode {
    /// The first start in `directory` creates the node's replicas.
    pub async fn start(context: Arc<NodeContext>, node: NodeId, directory: &Path) -> Result<Self> {
        let (layout, environment) = (context.layout, Environment::from_system());
        let path = directory.join(format!("metadata-{}.drive", node.0));
        let is_new = !path.exists();
        if is_new {
            Emulator::create_file(&path, METADATA_GEOMETRY)?;
        }
        let timing_model = Some(TimingModel::for_hard_disk(1));
        let device = Arc::new(Emulator::open_file(
            &path,
            timing_model,
            environment.clone(),
        )?);
        load_or_create_label(
            &*device,
            PARAMETERS.cluster,
            DriveKind::Metadata,
            &environment,
        )
        .await?;
        let (address, rpc) = (layout.get_address(node), context.rpc.clone());
        let host = ReplicaHost::open(
            device,
            node,
            address.clone(),
            rpc.clone(),
            environment.clone(),
            Default::default(),
        )
        .await?;
        let seeds = vec![layout.get_address(NodeId(0))];
        let cluster = ClusterService::start(
            host.clone(),
            RpcClient::new(context.network.clone()),
            environment.clone(),
            ClusterConfig::new(PARAMETERS.cluster, node, address.clone(), seeds),
        );
        let metadata = MetadataService::start(host.clone(), environment, Default::default());
        if is_new {
            create_replicas(&host, layout, node).await?;
        }
        let storage = start_drives(layout, node).await?;
        let reconciled_storage = match layout.has_true_drives(node) {
            true => storage.clone(),
            false => StorageService::new(),
        };
        // Scrub reads payload.
        let config = MaintenanceConfig {
            scrub_period: Duration::from_secs(1 << 32),
            ..Default::default()
        };
        let maintenance =
            MaintenanceService::new(node, reconciled_storage, metadata.clone(), config);

        let mut router = Router::new();
        storage.register_routes(&mut router);
        host.register_routes(&mut router);
        cluster.register_routes(&mut router);
        metadata.register_routes(&mut router);
        register_workers(&context, &mut router);
        cluster.register_relay(&mut router);
        let server = RpcServer::start(context.network.listen(&address).await?, router);
        let sources = (storage.clone(), maintenance.clone());
        cluster.start_heartbeats(
            move || create_report(&context, &sources.0, &sources.1),
            storage.subscribe(),
        );
        let service = cluster.clone();
        tokio::spawn(async move {
            let client = service.wait_for_client().await.with_rpc(rpc);
            metadata.attach_cluster(client.clone());
            maintenance.attach_cluster(client);
        });
        Ok(Self {
            host,
            storage,
            _server: server,
            _cluster: cluster,
        })
    }
}

async fn create_replicas(host: &Arc<ReplicaHost>, layout: Layout, node: NodeId) -> Result<()> {
    let map = layout.create_map();
    for (group_index, group) in (1..).zip(list_groups(&map)) {
        let voters = map.get_voters(group);
        if !voters.contains(&node) {
            continue;
        }
        let members = Vec::from_iter(voters.iter().map(|&node| Member {
            replica: group_index << 32 | u64::from(node.0),
            node,
            address: layout.get_address(node),
            max_pinned_id: None,
        }));
        let mut state = host.begin_restore(group)?;
        tokio::task::block_in_place(|| match group {
            GroupId::ClusterMap => state.add_chunk(&encode_map_snapshot(map.clone())),
            GroupId::Shard(shard) => ShardState::from_segments(shard, layout.list_segments(shard))
                .encode_snapshot()
                .try_for_each(|chunk| state.add_chunk(&chunk)),
        })?;
        let replica = state.write_snapshot(FIRST_TERM, &members).await?;
        replica.start_replica().await?;
    }
    Ok(())
}

async fn start_drives(layout: Layout, node: NodeId) -> Result<Arc<StorageService>> {
    let storage = StorageService::new();
    let config = DriveConfig {
        min_reserved_zone_count: RESERVED_ZONE_COUNT,
        ..DriveConfig::default()
    };
    let (zone_count, used_zone_count) = match layout.has_true_drives(node) {
        true => (ZONE_COUNT, USED_ZONE_COUNT),
        false => (SMALL_ZONE_COUNT, 0),
    };
    for drive in layout.list_drives(node) {
        let label = DriveLabel {
            cluster: PARAMETERS.cluster,
            drive,
            kind: DriveKind::Data,
        };
        let device = SyntheticDevice {
            layout,
            label,
            zone_count,
            used_zone_count,
            read_count: 0.into(),
        };
        storage.add_drive(DriveService::start(Arc::new(device), label, config.clone()).await?);
    }
    Ok(storage)
}

fn register_workers(context: &Arc<NodeContext>, router: &mut Router) {
    let (cleaner_context, context) = (context.clone(), context.clone());
    router.add(move |request: CleanSegment| {
        if request.layout.id.shard() == ShardId::ROOT {
            cleaner_context
                .task_times
                .lock()
                .cleanings
                .push(SystemTime::now());
        }
        std::future::pending()
    });
    router.add(move |request: RebuildColumn| {
        if request.layout.id.shard() == ShardId::ROOT {
            context.task_times.lock().rebuilds.push(SystemTime::now());
        }
        async {
            tokio::time::sleep(REBUILD_DURATION).await;
            Ok(Default::default())
        }
    });
}

fn create_report(
    context: &NodeContext,
    storage: &StorageService,
    maintenance: &MaintenanceService,
) -> NodeReport {
    let mut drives = storage.list_reports();
    for report in &mut drives {
        if report.zone_count < SMALL_ZONE_COUNT {
            report.zone_count = ZONE_COUNT - 1;
            report.empty_zone_count += ZONE_COUNT - USED_ZONE_COUNT - SMALL_ZONE_COUNT;
        }
        if context.is_space_scarce.load(Relaxed) {
            report.empty_zone_count = RESERVED_ZONE_COUNT + SCARCE_ZONE_COUNT;
        }
    }
    let drive_slots = drives.iter().map(|report| DriveSlot {
        path: format!("/dev/disk/by-id/wwn-{:#018x}", report.drive.0),
        hardware: DriveHardware {
            serial_number: Some(format!("{:08X}", report.drive.0)),
            ..DriveHardware::default()
        },
        drive: Some(report.drive),
        ..DriveSlot::default()
    });
    NodeReport {
        drive_slots: drive_slots.collect(),
        drives,
        shards: maintenance.list_shard_reports(),
    }
}
