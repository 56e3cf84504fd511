//! The periodic scrub.

use std::sync::atomic::Ordering;
use std::time::Duration;

use shinglefs_protocol::worker::GetScrubStatus;
use shinglefs_sim::{Cluster, ClusterOptions};
use shinglefs_zone::Fault;

use crate::fixture::{list_live_segments, write_files};

#[test]
fn damage_is_found_within_half_a_period_after_a_downtime_of_any_length() {
    const PERIOD: Duration = Duration::from_secs(120);
    const STARTUP_DURATION: Duration = Duration::from_secs(10);
    for downtime in [0, 1, 2].map(|index| PERIOD * index / 3) {
        let options = ClusterOptions {
            scrub_period: Some(PERIOD),
            read_cache_bytes: Some(0),
            ..ClusterOptions::default()
        };
        let mut cluster = Cluster::start(1, options);
        write_files(&mut cluster, &[100_000]);
        let location = list_live_segments(&mut cluster)[0].layout.columns[0];
        let node = cluster.get_auditor().get_node_index(location);
        cluster.kill_process(node);
        // Reconciliation reads only block 0 and the last block.
        let (host, zone) = (&cluster.hosts[node], location.zone);
        host.drives[1].inject_fault(Fault::BitFlip {
            zone,
            block: 1,
            bit: 0,
        });
        (host.wall_clock_offset_ms).store(downtime.as_millis() as i64, Ordering::Relaxed);
        cluster.start_node(node);
        cluster.run_for(PERIOD / 2 + STARTUP_DURATION);
        let status = cluster.run_on_admin(async move |auditor| {
            let (map, rpc) = (auditor.cluster.get_map(), auditor.cluster.rpc());
            let address = &map.find_drive_node(location.drive).unwrap().1.address;
            rpc.call(address, &GetScrubStatus, Duration::from_secs(5))
                .await
                .unwrap()
        });
        assert_eq!(status.damaged_column_count, 1, "downtime {downtime:?}");
    }
}
