//! Which columns move from full drives to drives that are much emptier than the mean.

use std::collections::BTreeMap;

use shinglefs_protocol::cluster::DriveHealth;
use shinglefs_protocol::drive::DriveReport;
use shinglefs_protocol::segment::{Segment, SegmentState};
use shinglefs_protocol::{DriveId, SegmentId};

use super::repair::ColumnFaults;
use super::topology::Topology;

/// A drive receives columns while its fill is this far below the mean.
const MAX_FILL_DEFICIT: f64 = 0.15;
const MAX_MOVE_COUNT: usize = 1024;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ColumnMove {
    pub segment: SegmentId,
    pub column: u8,
    pub destination: DriveId,
}

/// Returns the moves of one of `shard_count` shards, which is its share of each drive's imbalance.
pub fn select_moves<'a>(
    segments: impl Iterator<Item = &'a Segment>,
    reports: &[DriveReport],
    topology: &Topology,
    shard_count: usize,
    has_writable_segment: bool,
) -> Vec<ColumnMove> {
    let is_writable = |report: &&DriveReport| {
        let node = topology.find_node(report.drive);
        topology.get_health(report.drive) == DriveHealth::Healthy
            && node.is_some_and(|node| topology.writable_nodes.contains(&node))
    };
    let reports: Vec<_> = reports.iter().filter(is_writable).collect();
    let count_used =
        |report: &DriveReport| f64::from(report.zone_count) - f64::from(report.empty_zone_count);
    let zone_count: f64 = reports
        .iter()
        .map(|report| f64::from(report.zone_count))
        .sum();
    let mean_fill = reports.iter().map(|report| count_used(report)).sum::<f64>() / zone_count;
    // Returns this shard's share of each drive's distance in zones above (+1) or below (-1) `fill`.
    let compute_quotas = |fill: f64, sign: f64| -> BTreeMap<DriveId, u32> {
        let quotas = reports.iter().map(|report| {
            let distance = sign * (count_used(report) - fill * f64::from(report.zone_count));
            (
                report.drive,
                (distance.floor() / shard_count as f64).ceil() as u32,
            )
        });
        quotas.filter(|(_, quota)| *quota > 0).collect()
    };
    let mut surpluses = compute_quotas(mean_fill, 1.0);
    // Empty zones make a segment only on distinct nodes, so then no drive keeps over twice its share (I13).
    let max_deficit = match has_writable_segment {
        true => MAX_FILL_DEFICIT,
        false => MAX_FILL_DEFICIT.min(1.0 - mean_fill),
    };
    let mut deficits = compute_quotas(mean_fill - max_deficit, -1.0);

    let mut moves = Vec::new();
    for segment in segments {
        if deficits.is_empty() || moves.len() == MAX_MOVE_COUNT {
            break;
        }
        if segment.state != SegmentState::Sealed
            || ColumnFaults::new(segment, topology) != ColumnFaults::default()
        {
            continue;
        }
        let sources = segment.list_columns().filter_map(|source| {
            let surplus = *surpluses.get(&source.location.drive)?;
            let destinations = deficits.iter().filter(|(drive, _)| {
                let node = topology.find_node(**drive);
                node.is_some_and(|node| topology.can_receive_column(node, segment, source.column))
            });
            let (&destination, _) = destinations.max_by_key(|(_, deficit)| **deficit)?;
            Some((surplus, source, destination))
        });
        if let Some((_, source, destination)) = sources.max_by_key(|source| source.0) {
            decrement_quota(&mut surpluses, source.location.drive);
            decrement_quota(&mut deficits, destination);
            moves.push(ColumnMove {
                segment: source.segment,
                column: source.column,
                destination,
            });
        }
    }
    moves
}

fn decrement_quota(quotas: &mut BTreeMap<DriveId, u32>, drive: DriveId) {
    if let Some(quota) = quotas.remove(&drive).filter(|quota| *quota > 1) {
        quotas.insert(drive, quota - 1);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::policy::test_fixture::{create_map, create_segment};

    fn select_with_last_drive_at(used_zone_count: u32) -> Vec<ColumnMove> {
        let segments: Vec<_> = (0..80).map(|id| create_segment(id, 10, 1.0)).collect();
        let create_report = |drive| DriveReport {
            drive: DriveId(drive),
            zone_count: 100,
            empty_zone_count: if drive == 10 {
                100 - used_zone_count
            } else {
                20
            },
            ..DriveReport::default()
        };
        let reports: Vec<_> = (0..11).map(create_report).collect();
        let topology = Topology::new(&create_map(11), &Default::default());
        select_moves(segments.iter(), &reports, &topology, 2, true)
    }

    #[test]
    fn rebalancing_fills_empty_drive_evenly_from_all_others() {
        let moves = select_with_last_drive_at(0);
        assert_eq!(moves.len(), 29);
        assert!(moves.iter().all(|entry| entry.destination == DriveId(10)));
        for column in 0..10 {
            let move_count = moves.iter().filter(|entry| entry.column == column).count();
            assert!(
                (2..=3).contains(&move_count),
                "column {column}: {move_count}"
            );
        }
    }

    #[test]
    fn rebalancing_ignores_small_imbalance() {
        assert_eq!(select_with_last_drive_at(68), []);
    }
}
