//! Repair during the outage of a whole rack, and of segments above the rack limit.

use std::time::Duration;

use shinglefs_node::NodeOptions;
use shinglefs_protocol::cluster::{ClusterStatus, Health};
use shinglefs_sim::{Cluster, ClusterOptions};

use crate::fixture::{list_live_segments, verify_files, wait_for_status, write_files};

fn assign_rack(options: &mut NodeOptions) {
    options.cluster.rack = Some((options.cluster.node.0 % 5).to_string());
}

#[test]
fn rack_outage_starts_no_repair_before_its_nodes_are_lost() {
    const FILE_BYTES: usize = 5_000_000;
    let options = ClusterOptions {
        node_count: 15,
        lost_timeout: Duration::from_secs(40),
        adjust_node_options: assign_rack,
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

#[test]
fn segments_above_rack_limit_are_reported_until_their_columns_have_moved() {
    const FILE_BYTES: usize = 30_000_000;
    let options = ClusterOptions {
        node_count: 15,
        repair_bytes_per_second: Some(200_000),
        ..ClusterOptions::default()
    };
    let mut cluster = Cluster::start(1, options);
    write_files(&mut cluster, &[FILE_BYTES]);
    cluster.options.adjust_node_options = assign_rack;
    (0..15).for_each(|node| cluster.kill_process(node));
    (0..15).for_each(|node| cluster.start_node(node));
    let has_only_rack_problem = |status: &ClusterStatus| matches!(&status.problems[..], [problem] if problem.description.contains("in one rack"));
    assert_eq!(
        wait_for_status(&mut cluster, has_only_rack_problem).health,
        Health::Degraded
    );
    let report = cluster.run_on_admin(|auditor| auditor.check_filesystem());
    assert!(report.errors[0].contains("more than 2 columns in one rack"));

    wait_for_status(&mut cluster, |status| status.health == Health::Healthy);
    for segment in list_live_segments(&mut cluster) {
        let mut column_counts = [0; 5];
        for &location in &segment.layout.columns {
            column_counts[cluster.get_auditor().get_node_index(location) % 5] += 1;
        }
        assert!(column_counts.iter().all(|&count| count <= 2), "{segment:?}");
    }
    assert!(
        cluster
            .run_on_admin(|auditor| auditor.check_filesystem())
            .is_clean()
    );
    verify_files(&mut cluster, &[FILE_BYTES]);
}
