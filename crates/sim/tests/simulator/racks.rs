//! Repair during the outage of a whole rack.

use std::time::Duration;

use shinglefs_sim::{Cluster, ClusterOptions};

use crate::fixture::{verify_files, write_files};

#[test]
fn rack_outage_starts_no_repair_before_its_nodes_are_lost() {
    const FILE_BYTES: usize = 5_000_000;
    let options = ClusterOptions {
        node_count: 15,
        lost_timeout: Duration::from_secs(40),
        adjust_node_options: |options| {
            options.cluster.rack = Some((options.cluster.node.0 % 5).to_string())
        },
        ..ClusterOptions::default()
    };
    let mut cluster = Cluster::start(1, options);
    write_files(&mut cluster, &[FILE_BYTES]);
    [0, 5, 10]
        .into_iter()
        .for_each(|node| cluster.cut_power(node));
    for is_repair_expected in [false, true] {
        cluster.run_for(Duration::from_secs(30));
        assert_eq!(
            cluster.observer.get_event_count("AllocateColumn") > 0,
            is_repair_expected
        );
        verify_files(&mut cluster, &[FILE_BYTES]);
    }
}
