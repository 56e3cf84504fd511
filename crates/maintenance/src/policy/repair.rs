//! Whether a segment needs repair, how urgently, and by which method.

use shinglefs_protocol::cluster::DriveHealth;
use shinglefs_protocol::segment::Segment;
use shinglefs_protocol::{MAX_COLUMN_COUNT, PARITY_COLUMN_COUNT};

use super::topology::Topology;

/// Below this utilization a copy of the live bytes costs less I/O than a rebuild.
const MAX_EVACUATION_UTILIZATION: f64 = 0.25;

/// The columns of one segment that are not in order, as bit sets.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ColumnFaults {
    pub unreadable: u16,
    /// Damaged, or on a lost drive.
    pub lost: u16,
    /// On a node that has been down for a while, unless a rack outage explains all erasures.
    pub overdue: u16,
    /// On a node that may only be restarting or flapping.
    pub recently_down: u16,
    pub draining: u16,
    /// On the same node as an earlier column that stays, because a drive was moved.
    pub colocated: u16,
    /// The intact columns that share their node with an earlier one, draining ones included.
    pub shared_node_count: usize,
    /// Above the rack limit.
    pub rack_excess: u16,
    /// Files have lost bytes that an absent zone may restore, so cleaning cannot free the segment.
    pub is_pinned: bool,
    /// Has placeholders and is not pinned. The rest of their codewords lacks parity until it is copied.
    pub has_final_loss: bool,
}

impl ColumnFaults {
    pub fn new(segment: &Segment, topology: &Topology) -> Self {
        let mut faults = Self {
            lost: segment.damaged_columns,
            rack_excess: topology
                .get_rack_rule()
                .find_excess_columns(&segment.layout),
            ..Self::default()
        };
        let [mut nodes, mut intact_nodes] = [[None; MAX_COLUMN_COUNT]; 2];
        for (column, location) in segment.layout.columns.iter().enumerate() {
            let bit = 1 << column;
            let health = topology.get_health(location.drive);
            let node = topology.find_node(location.drive);
            if health.is_readable() && segment.damaged_columns & bit == 0 {
                faults.shared_node_count += usize::from(intact_nodes.contains(&node));
                intact_nodes[column] = node;
            }
            match health {
                DriveHealth::Healthy => {
                    nodes[column] = node;
                    if nodes[..column].contains(&nodes[column]) {
                        faults.colocated |= bit;
                    }
                }
                DriveHealth::Draining => faults.draining |= bit,
                DriveHealth::Down => {
                    faults.unreadable |= bit;
                    if topology.is_overdue(location.drive) {
                        faults.overdue |= bit;
                    } else if topology.is_recently_down(location.drive) {
                        faults.recently_down |= bit;
                    }
                }
                DriveHealth::Lost => {
                    faults.unreadable |= bit;
                    faults.lost |= bit;
                }
            }
        }
        if faults.overdue != 0 && faults.is_rack_outage(segment, topology) {
            faults.overdue = 0;
        }
        if let Some(loss) = &segment.loss {
            let mut zones = segment.list_absent_zones();
            faults.is_pinned = loss.live_bytes > 0
                && zones.any(|(_, zone)| topology.find_node(zone.drive).is_some());
            faults.has_final_loss = !faults.is_pinned && !segment.is_retained();
        }
        faults
    }

    /// A rack loses its power or its switch, and rarely its drives. It would return long before the
    /// rebuild of its columns could end.
    fn is_rack_outage(self, segment: &Segment, topology: &Topology) -> bool {
        let mut racks = (segment.list_columns())
            .filter(|reference| self.unreadable >> reference.column & 1 == 1)
            .map(|reference| topology.find_failed_rack(reference.location.drive));
        let first_rack = racks.next().flatten();
        self.lost == 0 && first_rack.is_some() && racks.all(|rack| rack == first_rack)
    }

    /// Returns the number of columns that are unreadable or damaged.
    pub fn count_erasures(self) -> usize {
        (self.unreadable | self.lost).count_ones() as usize
    }

    /// Whether the segment tolerates fewer failures than its layout should.
    pub fn is_degraded(self) -> bool {
        self.count_erasures() + self.shared_node_count > 0 || self.has_final_loss
    }

    /// Whether all faults but `rack_excess` end when the nodes that are down return.
    pub fn is_transient(self) -> bool {
        self.lost | self.draining | self.colocated == 0 && !self.is_pinned && !self.has_final_loss
    }

    /// Whether `segment` holds only trash, and has a lasting fault that no rebuild can end now.
    pub fn is_unrepairable_trash(self, segment: &Segment, topology: &Topology) -> bool {
        segment.is_retained()
            && !self.is_transient()
            && (self.count_erasures() > PARITY_COLUMN_COUNT
                || !list_columns(self.lost | self.draining | self.colocated)
                    .any(|column| topology.has_destination(segment, column)))
    }

    /// Damaged columns do not count, since a bad block is an erasure of its own codeword only.
    pub fn is_unreadable(self) -> bool {
        self.unreadable.count_ones() as usize > PARITY_COLUMN_COUNT
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Repair {
    /// The column to rebuild or move. `None`: clean the whole segment instead.
    pub column: Option<u8>,
    pub is_urgent: bool,
}

fn list_columns(bits: u16) -> impl Iterator<Item = u8> {
    (0..u16::BITS as u8).filter(move |column| bits >> column & 1 == 1)
}

/// Moves a column, or copies the segment to a narrower one if no rack within the limit can take it.
/// All columns are intact, so without writable space the segment stays as it is.
fn select_rack_repair(
    segment: &Segment,
    faults: ColumnFaults,
    topology: &Topology,
    has_writable_segment: bool,
) -> Option<Repair> {
    let column = list_columns(faults.rack_excess)
        .find(|&column| topology.has_rack_destination(segment, column));
    let can_evacuate = faults.rack_excess != 0 && has_writable_segment && !segment.is_uncopyable();
    (column.is_some() || can_evacuate).then_some(Repair {
        column,
        is_urgent: false,
    })
}

/// Returns the next step in the repair of `segment`.
///
/// `has_writable_segment` permits a copy that takes more zones than it frees. `failure_count`
/// counts the failed attempts, after which the other method is tried too.
pub fn select_repair(
    segment: &Segment,
    faults: ColumnFaults,
    topology: &Topology,
    has_writable_segment: bool,
    failure_count: u32,
) -> Option<Repair> {
    if faults.is_transient() && faults.unreadable == 0 {
        return select_rack_repair(segment, faults, topology, has_writable_segment);
    }
    // An intact column is copied, so its drain need not wait for the absent ones.
    if faults.is_unreadable()
        && let Some(column) = list_columns(faults.draining & !faults.lost)
            .find(|&column| topology.has_destination(segment, column))
    {
        return Some(Repair {
            column: Some(column),
            is_urgent: false,
        });
    }
    let is_retained = segment.is_retained();
    if is_retained && (faults.is_transient() || faults.is_unreadable()) {
        return None;
    }
    if faults.is_unreadable() {
        // The copy succeeds once no file has bytes in the absent columns.
        let lost_count = (faults.unreadable & faults.lost).count_ones() as usize;
        return (lost_count > PARITY_COLUMN_COUNT).then_some(Repair {
            column: None,
            is_urgent: false,
        });
    }
    let is_unprotected = faults.count_erasures() >= PARITY_COLUMN_COUNT;
    // The failure of a node with two columns erases both, which is as if two were lost.
    let is_urgent = is_unprotected && faults.lost != 0 || faults.shared_node_count > 0;
    let overdue = if is_unprotected && faults.recently_down == 0 {
        faults.overdue
    } else {
        0
    };
    let mut columns = [faults.lost, overdue, faults.colocated, faults.draining]
        .into_iter()
        .flat_map(list_columns)
        .peekable();
    if columns.peek().is_none() && !faults.has_final_loss {
        return None;
    }
    let columns: Vec<u8> = columns
        .filter(|&column| topology.has_destination(segment, column))
        .collect();
    let column = columns.iter().cycle().nth(failure_count as usize).copied();
    if is_retained {
        // The cleaner does not copy the trash, so without a destination the segment stays as it is.
        return column.map(|_| Repair {
            column,
            is_urgent: false,
        });
    }

    let utilization = topology.get_utilization(segment);
    let can_evacuate = (!faults.is_pinned || column.is_none())
        && utilization.is_some_and(|value| has_writable_segment || topology.has_yield(value));
    let is_mostly_dead = utilization.is_some_and(|value| value < MAX_EVACUATION_UTILIZATION);
    let is_drain_rack_limited = column.is_some_and(|column| {
        (faults.draining & !faults.lost) >> column & 1 == 1
            && topology.is_move_rack_limited(segment, column)
    });
    let prefers_evacuation = match failure_count {
        _ if is_drain_rack_limited && failure_count.is_multiple_of(2) => true,
        // Without any intact column, a rebuild would mostly write placeholders.
        0 if faults.count_erasures() == segment.layout.columns.len() => true,
        // A copy frees the segment, to which the copies of the metadata still refer.
        0 => is_mostly_dead && !is_unprotected && topology.is_space_scarce,
        _ => failure_count % 5 == 4,
    };
    if can_evacuate && (column.is_none() || prefers_evacuation) {
        return Some(Repair {
            column: None,
            is_urgent,
        });
    }
    column.map(|_| Repair { column, is_urgent })
}

#[cfg(test)]
mod tests {
    use shinglefs_protocol::cluster::{ClusterMap, NodeLiveness, NodeMode};
    use shinglefs_protocol::{DriveId, NodeId};

    use super::*;
    use crate::policy::test_fixture::{create_map, create_segment, set_liveness};

    fn select_test_repair(
        map: &ClusterMap,
        overdue_nodes: &[u32],
        segment: &Segment,
    ) -> Option<Repair> {
        let topology = Topology::new(map, &overdue_nodes.iter().copied().map(NodeId).collect());
        select_repair(
            segment,
            ColumnFaults::new(segment, &topology),
            &topology,
            true,
            0,
        )
    }

    fn create_repair(column: Option<u8>, is_urgent: bool) -> Option<Repair> {
        Some(Repair { column, is_urgent })
    }

    #[test]
    fn repair_waits_for_one_down_node_until_it_is_lost() {
        let (mut map, segment) = (create_map(12), create_segment(1, 10, 0.9));
        set_liveness(&mut map, &[3], NodeLiveness::Down);
        assert_eq!(select_test_repair(&map, &[3], &segment), None);
        set_liveness(&mut map, &[3], NodeLiveness::Lost);
        assert_eq!(
            select_test_repair(&map, &[3], &segment),
            create_repair(Some(3), false)
        );
    }

    #[test]
    fn repair_starts_within_its_budget_for_two_overdue_nodes_outside_maintenance() {
        let (mut map, segment) = (create_map(12), create_segment(1, 10, 0.1));
        set_liveness(&mut map, &[3, 5], NodeLiveness::Down);
        assert_eq!(select_test_repair(&map, &[], &segment), None);
        assert_eq!(select_test_repair(&map, &[3], &segment), None);
        assert_eq!(
            select_test_repair(&map, &[3, 5], &segment),
            create_repair(Some(3), false)
        );
        for node in [3, 5] {
            map.nodes.get_mut(&NodeId(node)).unwrap().mode = NodeMode::Maintenance;
        }
        assert_eq!(select_test_repair(&map, &[3, 5], &segment), None);
    }

    #[test]
    fn repair_waits_for_a_whole_rack_unless_another_column_is_erased() {
        let (mut map, mut segment) = (create_map(14), create_segment(1, 10, 0.9));
        for (node, info) in &mut map.nodes {
            info.rack = Some((node.0 % 6).to_string());
        }
        for (down_nodes, damaged_columns, expected_column) in [
            (&[0, 6, 12][..], 0, None),
            (&[0, 6], 0, Some(0)),
            (&[4, 10, 5, 11], 0, Some(4)),
            (&[0, 6, 12], 0b10, Some(1)),
        ] {
            let mut map = map.clone();
            set_liveness(&mut map, down_nodes, NodeLiveness::Down);
            segment.damaged_columns = damaged_columns;
            let expected =
                expected_column.and(create_repair(expected_column, damaged_columns != 0));
            assert_eq!(select_test_repair(&map, down_nodes, &segment), expected);
        }
        set_liveness(&mut map, &[0, 6, 12], NodeLiveness::Lost);
        assert_eq!(
            select_test_repair(&map, &[], &segment),
            create_repair(Some(0), true)
        );
    }

    #[test]
    fn repair_rebuilds_three_damaged_columns_and_copies_beside_three_lost_ones() {
        let (mut map, mut segment) = (create_map(14), create_segment(1, 10, 0.9));
        segment.damaged_columns = 0b1110;
        assert_eq!(
            select_test_repair(&map, &[], &segment),
            create_repair(Some(1), true)
        );
        set_liveness(&mut map, &[4, 5, 6], NodeLiveness::Down);
        assert_eq!(select_test_repair(&map, &[], &segment), None);
        set_liveness(&mut map, &[4, 5, 6], NodeLiveness::Lost);
        assert_eq!(
            select_test_repair(&map, &[], &segment),
            create_repair(None, false)
        );
    }

    #[test]
    fn repair_cleans_mostly_dead_segment_only_while_space_is_scarce() {
        let (mut map, segment) = (create_map(12), create_segment(1, 10, 0.1));
        set_liveness(&mut map, &[0], NodeLiveness::Lost);
        assert_eq!(
            select_test_repair(&map, &[], &segment),
            create_repair(Some(0), false)
        );
        let mut topology = Topology::new(&map, &Default::default());
        topology.is_space_scarce = true;
        let faults = ColumnFaults::new(&segment, &topology);
        assert_eq!(
            select_repair(&segment, faults, &topology, true, 0),
            create_repair(None, false)
        );
    }

    #[test]
    fn repair_narrows_segment_without_spare_node_only_while_space_is_writable() {
        let (mut map, segment) = (create_map(10), create_segment(1, 10, 1.0));
        set_liveness(&mut map, &[0], NodeLiveness::Lost);
        assert_eq!(
            select_test_repair(&map, &[], &segment),
            create_repair(None, false)
        );
        let topology = Topology::new(&map, &Default::default());
        let faults = ColumnFaults::new(&segment, &topology);
        assert_eq!(select_repair(&segment, faults, &topology, false, 0), None);
    }

    #[test]
    fn repair_of_trash_continues_after_failures() {
        let (mut map, segment) = (create_map(12), create_segment(1, 10, 0.0));
        set_liveness(&mut map, &[3], NodeLiveness::Lost);
        let topology = Topology::new(&map, &Default::default());
        let faults = ColumnFaults::new(&segment, &topology);
        for failure_count in 0..10 {
            assert_eq!(
                select_repair(&segment, faults, &topology, true, failure_count),
                create_repair(Some(3), false)
            );
        }
    }

    #[test]
    fn repair_of_two_columns_on_one_node_is_urgent() {
        for is_draining in [false, true] {
            let mut map = create_map(12);
            let info = map.drives.get_mut(&DriveId(3)).unwrap();
            (info.node, info.is_draining) = (NodeId(0), is_draining);
            assert_eq!(
                select_test_repair(&map, &[], &create_segment(1, 10, 0.9)),
                create_repair(Some(3), true)
            );
        }
    }

    #[test]
    fn drain_narrows_segment_if_rack_limit_leaves_no_node() {
        // The segment has two columns in each rack, but the spare nodes are all in the first.
        for (draining_node, expected_column) in [(0, Some(0)), (1, None)] {
            let mut map = create_map(12);
            for (node, info) in &mut map.nodes {
                info.rack = Some(if node.0 < 10 { node.0 % 5 } else { 0 }.to_string());
            }
            // A lost node in the second rack keeps the limit in force.
            map.nodes.get_mut(&NodeId(11)).unwrap().rack = Some("1".into());
            set_liveness(&mut map, &[11], NodeLiveness::Lost);
            map.nodes.get_mut(&NodeId(draining_node)).unwrap().mode = NodeMode::Draining;
            assert_eq!(
                select_test_repair(&map, &[], &create_segment(1, 10, 0.9)),
                create_repair(expected_column, false)
            );
        }
    }

    #[test]
    fn repair_moves_column_of_draining_node() {
        let mut map = create_map(11);
        map.nodes.get_mut(&NodeId(7)).unwrap().mode = NodeMode::Draining;
        assert_eq!(
            select_test_repair(&map, &[], &create_segment(1, 10, 0.9)),
            create_repair(Some(7), false)
        );
    }
}
