//! A rebuild under a small repair budget.

use std::time::Duration;

use shinglefs_sim::{Cluster, ClusterOptions};
use shinglefs_zone::Fault;

use crate::fixture::{find_drive, list_live_segments, verify_files, write_files};

#[test]
fn rebuild_of_a_thousand_seconds_is_not_restarted() {
    const FILE_BYTES: usize = 3_000_000;
    let options = ClusterOptions {
        node_count: 11,
        shard_count: 1,
        repair_bytes_per_second: Some(FILE_BYTES as u64 / 1000),
        ..ClusterOptions::default()
    };
    let mut cluster = Cluster::start(1, options);
    write_files(&mut cluster, &[FILE_BYTES]);
    let location = list_live_segments(&mut cluster)[0].layout.columns[0];
    find_drive(&cluster, location).inject_fault(Fault::DeadDrive);
    for (seconds, is_rebuilt) in [(920, false), (120, true)] {
        cluster.run_for(Duration::from_secs(seconds));
        let current = list_live_segments(&mut cluster)[0].layout.columns[0];
        assert_eq!(current != location, is_rebuilt);
        assert_eq!(cluster.observer.get_event_count("RebuildColumn"), 1);
    }
    verify_files(&mut cluster, &[FILE_BYTES]);
}
