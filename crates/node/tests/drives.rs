//! How a starting node treats its drives.

use std::time::Duration;

use shinglefs_cluster::ClusterConfig;
use shinglefs_environment::Environment;
use shinglefs_node::admin::{DriveSelector, SetDriveFault};
use shinglefs_node::{Node, NodeDrive, NodeOptions, StartError};
use shinglefs_protocol::drive::{ColumnLocation, ResetZone};
use shinglefs_protocol::{AllocationId, ClusterId, DriveId, Error, NodeId, Role, ZoneId};
use shinglefs_rpc::{MemoryNetwork, RpcClient};
use shinglefs_zone::record::encode_with_version;
use shinglefs_zone::{
    DeviceGeometry, Emulator, Fault, LABEL_ZONE, OpenedDevice, ZonedDevice, read_label,
};

const ZONE_SIZE_BYTES: u64 = 1 << 20;

struct Fixture {
    environment: Environment,
    network: MemoryNetwork,
    /// The metadata drive, then the data drives.
    drives: Vec<Emulator>,
    /// Whether the node takes `drives` for physical ones, which it closes after a failure.
    has_physical_drives: bool,
}

impl Fixture {
    fn new(zone_sizes_bytes: &[u64]) -> Self {
        let environment = Environment::from_seed(1);
        let create_drive = |&zone_size_bytes| {
            let geometry = DeviceGeometry {
                zone_count: 32,
                zone_size_bytes,
                max_open_zone_count: 128,
            };
            Emulator::create_in_memory(geometry, None, environment.clone())
        };
        Self {
            drives: zone_sizes_bytes.iter().map(create_drive).collect(),
            has_physical_drives: false,
            environment,
            network: MemoryNetwork::new(1),
        }
    }

    /// Starts a node on the drives at `indexes`, and returns the ids of the data drives that it serves.
    async fn start_node(
        &self,
        cluster: u64,
        indexes: &[usize],
    ) -> Result<Vec<DriveId>, StartError> {
        Ok(list_served_drives(
            &self.create_node(cluster, indexes).await?,
        ))
    }

    async fn create_node(&self, cluster: u64, indexes: &[usize]) -> Result<Node, StartError> {
        let mut drives = (indexes.iter()).map(|&index| {
            let mut opened = OpenedDevice::from(self.drives[index].clone());
            opened.emulator.take_if(|_| self.has_physical_drives);
            NodeDrive::from_device(format!("path {index}"), opened)
        });
        let identity = ClusterConfig::new(
            ClusterId(cluster),
            NodeId(0),
            "node:1".into(),
            vec!["node:1".into()],
        );
        let network = self.network.create_host("node", Role::Node);
        let options = NodeOptions::new(identity, ZONE_SIZE_BYTES);
        Node::start(
            options,
            network,
            drives.next().unwrap(),
            drives.collect(),
            self.environment.clone(),
            |_| (),
        )
        .await
    }
}

fn list_served_drives(node: &Node) -> Vec<DriveId> {
    let drives = node.storage().list_drives();
    drives.iter().map(|drive| drive.id()).collect()
}

#[tokio::test(start_paused = true)]
async fn drive_that_fails_at_start_is_served_when_it_recovers() {
    let fixture = Fixture::new(&[ZONE_SIZE_BYTES; 2]);
    let expected = fixture.start_node(1, &[0, 1]).await.unwrap();
    fixture.drives[1].inject_fault(Fault::DeadDrive).unwrap();
    let node = fixture.create_node(1, &[0, 1]).await.unwrap();
    tokio::time::sleep(Duration::from_secs(25)).await;
    assert_eq!(list_served_drives(&node), []);
    fixture.drives[1].clear_faults();
    tokio::time::sleep(Duration::from_secs(10)).await;
    assert_eq!(list_served_drives(&node), expected);
}

#[tokio::test(start_paused = true)]
async fn physical_drive_is_served_after_a_failure_of_any_duration() {
    /// Reads must succeed after 10 s, and the cluster map must list the drive before that.
    const MAX_DELAY: Duration = Duration::from_secs(7);
    for failure_duration_ms in (250..50_000).step_by(250) {
        let mut fixture = Fixture::new(&[ZONE_SIZE_BYTES; 2]);
        fixture.has_physical_drives = true;
        let node = fixture.create_node(1, &[0, 1]).await.unwrap();
        let drive = list_served_drives(&node)[0];
        fixture.drives[1].inject_fault(Fault::DeadDrive).unwrap();
        tokio::time::sleep(Duration::from_millis(failure_duration_ms)).await;
        fixture.drives[1].clear_faults();
        tokio::time::sleep(MAX_DELAY).await;
        let service = node.storage().get_drive(drive);
        assert_eq!(
            service.map(|service| service.get_failure_reason()),
            Ok(None),
            "failure_duration_ms={failure_duration_ms}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn drives_refuse_requests_until_revocations_are_known() {
    let fixture = Fixture::new(&[ZONE_SIZE_BYTES; 2]);
    let node = fixture.create_node(1, &[0, 1]).await.unwrap();
    let location = ColumnLocation {
        drive: list_served_drives(&node)[0],
        zone: ZoneId(1),
        allocation: AllocationId(1),
    };
    let (address, request) = (node.local_address(), ResetZone { location });
    let rpc = RpcClient::new(fixture.network.create_host("peer", Role::Node));
    let result = rpc.call(&address, &request, Duration::from_secs(1)).await;
    let expected = Err(Error::NodeIsolated {
        reached_count: 1,
        member_count: 5,
    });
    assert_eq!(result, expected);
    let request = SetDriveFault {
        drive: DriveSelector::Metadata,
        fault: Some(Fault::DeadDrive),
    };
    let result = rpc.call(&address, &request, Duration::from_secs(1)).await;
    assert_eq!(result, expected);
}

#[tokio::test(start_paused = true)]
async fn drives_are_identified_by_label_in_any_order() {
    let fixture = Fixture::new(&[ZONE_SIZE_BYTES; 3]);
    let expected = fixture.start_node(1, &[0, 1, 2]).await.unwrap();
    assert_eq!(expected.len(), 2);
    assert_eq!(fixture.start_node(1, &[2, 1, 0]).await.unwrap(), expected);
}

#[tokio::test(start_paused = true)]
async fn node_starts_without_dead_hung_and_mismatched_data_drives() {
    let fixture = Fixture::new(&[
        ZONE_SIZE_BYTES,
        ZONE_SIZE_BYTES,
        ZONE_SIZE_BYTES,
        2 * ZONE_SIZE_BYTES,
        ZONE_SIZE_BYTES,
    ]);
    fixture.drives[1].inject_fault(Fault::DeadDrive).unwrap();
    fixture.drives[2]
        .inject_fault(Fault::Stall {
            duration_ms: 3_600_000,
        })
        .unwrap();
    let served = fixture.start_node(1, &[0, 1, 2, 3, 4]).await.unwrap();
    assert_eq!(
        served,
        [read_label(&fixture.drives[4]).await.unwrap().unwrap().drive]
    );
    assert_eq!(read_label(&fixture.drives[3]).await.unwrap(), None);
}

#[tokio::test(start_paused = true)]
async fn refused_start_labels_no_drive() {
    let fixture = Fixture::new(&[ZONE_SIZE_BYTES; 4]);
    fixture.start_node(1, &[0, 1]).await.unwrap();
    for (cluster, indexes, expected) in [
        (2, [2, 3, 1], "belongs to cluster 0000000000000001"),
        (1, [2, 1, 1], "path 1 has the same label"),
        (1, [1, 2, 3], "has kind Data, expected Metadata"),
    ] {
        let error = fixture.start_node(cluster, &indexes).await.unwrap_err();
        assert!(error.to_string().contains(expected), "{error}");
        for drive in &fixture.drives[2..] {
            assert_eq!(read_label(drive).await.unwrap(), None);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn dropped_node_releases_all_tasks() {
    let fixture = Fixture::new(&[ZONE_SIZE_BYTES; 2]);
    fixture.start_node(1, &[0, 1]).await.unwrap();
    tokio::time::sleep(Duration::from_secs(1)).await;
    assert_eq!(
        tokio::runtime::Handle::current()
            .metrics()
            .num_alive_tasks(),
        0
    );
}

#[tokio::test(start_paused = true)]
async fn drive_with_label_of_unknown_version_is_refused_and_unchanged() {
    let fixture = Fixture::new(&[ZONE_SIZE_BYTES; 2]);
    let label = encode_with_version(b"SHGLABEL", 2, &());
    (fixture.drives[1].write(LABEL_ZONE, 0, vec![label; 2]).await).unwrap();
    let error = fixture.start_node(1, &[1, 0]).await.unwrap_err();
    assert_eq!(
        error.to_string(),
        "cannot use path 1: the drive's label is invalid: the format version is 2, expected 1"
    );
    assert_eq!(fixture.start_node(1, &[0, 1]).await.unwrap(), []);
    assert_eq!(fixture.drives[1].get_statistics().write_count, 1);
}
