//! Checks the part of a cluster's status that a restore from the trash makes wrong until the next survey.

use std::collections::BTreeSet;

use shinglefs_protocol::Result;
use shinglefs_protocol::cluster::ClusterStatus;
use shinglefs_routing::ClusterClient;

use crate::policy::repair::ColumnFaults;
use crate::policy::topology::Topology;
use crate::query::list_segments;

/// Whether a shard has a degraded segment with live data, while `status` counts only degraded trash there.
pub async fn has_unreported_degradation(
    cluster: &ClusterClient,
    status: &ClusterStatus,
) -> Result<bool> {
    let topology = Topology::new(&status.map, &BTreeSet::new());
    for report in &status.usage.shards {
        if report.maintenance.degraded_segment_count == 0
            && report.maintenance.unrepairable_trash_segment_count > 0
            && (list_segments(cluster, report.shard).await?.iter()).any(|segment| {
                !segment.is_retained() && ColumnFaults::new(segment, &topology).is_degraded()
            })
        {
            return Ok(true);
        }
    }
    Ok(false)
}
