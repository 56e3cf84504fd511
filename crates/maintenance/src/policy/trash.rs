//! When the trash gives its segments back.

use std::time::Duration;

use shinglefs_protocol::cluster::ClusterUsage;
use shinglefs_protocol::drive::AllocationClass;
use shinglefs_protocol::trash::TrashReport;
use shinglefs_protocol::{MIN_COLUMN_COUNT, NodeId, ShardId};

/// A running node reports its drives within this time.
const REPORT_TIMEOUT: Duration = Duration::from_millis(500);

/// No segment seems writable while drives have yet to report, or while too many are slow. That is no
/// reason to destroy the trash.
pub fn is_deficit_reliable(usage: &ClusterUsage, writable_node_count: usize) -> bool {
    let lacks_zones = |node: &NodeId| {
        u64::from(usage.count_available_zones(*node, AllocationClass::Foreground))
            < usage.target_writable_segment_count
    };
    usage.nodes.len() >= MIN_COLUMN_COUNT
        && usage.nodes.keys().any(lacks_zones)
        && (usage.nodes.len() >= writable_node_count
            || usage
                .shards
                .iter()
                .any(|shard| shard.allocation.longest_wait >= REPORT_TIMEOUT))
}

/// Returns how many retained segments `shard` releases. `own_report` is more recent than `usage`.
///
/// Only the shard with the oldest ones does, unless writers are about to wait, or `is_stalled`.
pub fn count_segments_to_release(
    usage: &ClusterUsage,
    shard: ShardId,
    own_report: TrashReport,
    is_stalled: bool,
) -> u64 {
    let mut expected_count = usage.writable_segment_count;
    let mut is_oldest = true;
    for report in &usage.shards {
        expected_count += report.maintenance.pending_reset_count;
        if report.shard == shard {
            expected_count += own_report
                .released_segment_count
                .saturating_sub(report.trash.released_segment_count);
        } else if let Some(time_ns) = report.trash.oldest_segment_time_ns {
            is_oldest &= own_report.oldest_segment_time_ns <= Some(time_ns);
        }
    }
    let deficit = usage
        .target_writable_segment_count
        .saturating_sub(expected_count);
    deficit.min(own_report.retained_segment_count)
        * u64::from(is_oldest || is_stalled || usage.is_below_lower_watermark())
}

#[cfg(test)]
mod tests {
    use shinglefs_protocol::cluster::{NodeSpace, ShardReport};

    use super::*;

    #[test]
    fn deficit_is_unreliable_while_no_node_lacks_zones() {
        for (empty_zone_count, expected) in [(3, true), (4, false)] {
            let space = NodeSpace {
                empty_zone_count,
                ..NodeSpace::default()
            };
            let usage = ClusterUsage {
                target_writable_segment_count: 4,
                nodes: (0..3).map(|node| (NodeId(node), space)).collect(),
                ..ClusterUsage::default()
            };
            assert_eq!(is_deficit_reliable(&usage, 3), expected);
        }
    }

    #[test]
    fn oldest_shard_releases_the_deficit_once_and_all_do_below_the_watermark() {
        let create_report = |index| ShardReport {
            shard: ShardId(index),
            trash: TrashReport {
                retained_segment_count: 50,
                oldest_segment_time_ns: Some(index.into()),
                ..TrashReport::default()
            },
            ..ShardReport::default()
        };
        for (writable_segment_count, released_segment_count, expected) in [
            (20, 0, [0, 0]),
            (17, 0, [3, 0]),
            (17, 2, [1, 0]),
            (9, 0, [11, 11]),
        ] {
            let usage = ClusterUsage {
                writable_segment_count,
                target_writable_segment_count: 20,
                shards: vec![create_report(0), create_report(1)],
                ..ClusterUsage::default()
            };
            let counts = [0, 1].map(|index| {
                let report = TrashReport {
                    released_segment_count,
                    ..create_report(index).trash
                };
                count_segments_to_release(&usage, ShardId(index), report, false)
            });
            assert_eq!(counts, expected);
        }
    }
}
