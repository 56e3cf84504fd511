//! Numbers the changes of the usage summary's tables, so that a node gets each one once. It does no I/O.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use shinglefs_protocol::cluster::{ClusterUsage, MoveDestination, NodeSpace, ShardReport};
use shinglefs_protocol::cluster_update::{TableChanges, TableVersion, UsageUpdate};
use shinglefs_protocol::{DriveId, NodeId, ShardId};
use tokio::time::Instant;

/// About 20 times what sending one row to one node takes. Under load all rows change all the time, so a
/// routine change waits for this much per shard and node: 40 ms with 80 nodes, and 4 s with 800.
const DELAY_PER_SENT_ROW: Duration = Duration::from_micros(8);
/// A change of this fraction of a node's available zones is not routine.
const SPACE_CHANGE_DIVISOR: u32 = 16;

struct Row<V> {
    /// `None` after the row's removal.
    value: Option<V>,
    change_index: u64,
    change_time: Instant,
}

struct Table<K, V> {
    rows: BTreeMap<K, Row<V>>,
    /// By `Row::change_index`.
    keys: BTreeMap<u64, K>,
}

struct Clock {
    version: TableVersion,
    now: Instant,
    routine_delay: Duration,
}

impl<K: Copy + Ord, V: Clone + PartialEq> Table<K, V> {
    fn new() -> Self {
        Self {
            rows: BTreeMap::new(),
            keys: BTreeMap::new(),
        }
    }

    fn set_rows<'a>(
        &mut self,
        rows: impl Iterator<Item = (K, &'a V)> + Clone,
        is_urgent: fn(&V, &V) -> bool,
        clock: &mut Clock,
    ) where
        V: 'a,
    {
        let keys = BTreeSet::from_iter(rows.clone().map(|(key, _)| key));
        let removed =
            (self.rows.iter()).filter(|(key, row)| row.value.is_some() && !keys.contains(key));
        for key in Vec::from_iter(removed.map(|(key, _)| *key)) {
            self.set_row(key, None, clock);
        }
        for (key, value) in rows {
            let is_due = match self.rows.get(&key) {
                Some(Row {
                    value: Some(old),
                    change_time,
                    ..
                }) => {
                    old != value
                        && (clock.now >= *change_time + clock.routine_delay
                            || is_urgent(old, value))
                }
                _ => true,
            };
            if is_due {
                self.set_row(key, Some(value.clone()), clock);
            }
        }
    }

    fn set_row(&mut self, key: K, value: Option<V>, clock: &mut Clock) {
        clock.version.change_count += 1;
        let (change_index, change_time) = (clock.version.change_count, clock.now);
        if let Some(old) = self.rows.insert(
            key,
            Row {
                value,
                change_index,
                change_time,
            },
        ) {
            self.keys.remove(&old.change_index);
        }
        self.keys.insert(change_index, key);
    }

    fn list_changes(&self, known_count: u64) -> BTreeMap<K, Option<V>> {
        let keys = self.keys.range(known_count.saturating_add(1)..);
        keys.map(|(_, key)| (*key, self.rows[key].value.clone()))
            .collect()
    }
}

pub(crate) struct UsagePublisher {
    clock: Clock,
    summary: Option<Arc<ClusterUsage>>,
    mount_summary: Option<Arc<ClusterUsage>>,
    nodes: Table<NodeId, NodeSpace>,
    shards: Table<ShardId, ShardReport>,
    move_destinations: Table<DriveId, MoveDestination>,
    underfilled_drives: Table<DriveId, ()>,
}

impl UsagePublisher {
    pub fn new(term: u64, now: Instant) -> Self {
        let version = TableVersion {
            term,
            change_count: 0,
        };
        Self {
            clock: Clock {
                version,
                now,
                routine_delay: Duration::ZERO,
            },
            summary: None,
            mount_summary: None,
            nodes: Table::new(),
            shards: Table::new(),
            move_destinations: Table::new(),
            underfilled_drives: Table::new(),
        }
    }

    pub fn publish_usage(&mut self, usage: &ClusterUsage, now: Instant) {
        let clock = &mut self.clock;
        clock.now = now;
        clock.routine_delay = DELAY_PER_SENT_ROW * (usage.nodes.len() * usage.shards.len()) as u32;
        let nodes = usage.nodes.iter().map(|(node, space)| (*node, space));
        self.nodes.set_rows(nodes, is_space_change_urgent, clock);
        let shards = usage.shards.iter().map(|report| (report.shard, report));
        (self.shards).set_rows(
            shards,
            |old, new| list_conditions(old) != list_conditions(new),
            clock,
        );
        let destinations = usage.move_destinations.iter().map(|row| (row.drive, row));
        (self.move_destinations).set_rows(destinations, |old, new| old.shard != new.shard, clock);
        let drives = usage.underfilled_drives.iter().map(|&drive| (drive, &()));
        (self.underfilled_drives).set_rows(drives, |(), ()| false, clock);
        self.summary = Some(Arc::new(usage.omit_tables()));
        self.mount_summary = Some(Arc::new(usage.summarize_for_mount()));
    }

    /// Returns `None` before the first [`Self::publish_usage`].
    pub fn create_update(&self, known_tables: Option<TableVersion>) -> Option<UsageUpdate> {
        let version = self.clock.version;
        let tables = known_tables.map(|known| {
            let known_count = known.change_count * u64::from(known.term == version.term);
            TableChanges {
                version,
                nodes: self.nodes.list_changes(known_count),
                shards: self.shards.list_changes(known_count),
                move_destinations: self.move_destinations.list_changes(known_count),
                underfilled_drives: (self
                    .underfilled_drives
                    .list_changes(known_count)
                    .into_iter())
                .map(|(drive, row)| (drive, row.is_some()))
                .collect(),
            }
        });
        Some(UsageUpdate {
            summary: match tables {
                Some(_) => self.summary.clone()?,
                None => self.mount_summary.clone()?,
            },
            tables,
        })
    }
}

fn is_space_change_urgent(old: &NodeSpace, new: &NodeSpace) -> bool {
    let change_count = old.empty_zone_count.abs_diff(new.empty_zone_count)
        + old.slow_zone_count.abs_diff(new.slow_zone_count);
    change_count
        > new.empty_zone_count.saturating_sub(new.reserved_zone_count) / SPACE_CHANGE_DIVISOR
}

/// Other shards must react to these at once.
fn list_conditions(report: &ShardReport) -> [bool; 3] {
    let allocation = &report.allocation;
    [
        report.is_full,
        allocation.waiting_request_count > 0,
        allocation.lacks_open_zones,
    ]
}

#[cfg(test)]
mod tests {
    use super::*;
    use shinglefs_routing::View;

    #[tokio::test(start_paused = true)]
    async fn node_gets_only_changed_rows_and_converges_despite_late_replies_and_new_leaders() {
        let space = NodeSpace {
            empty_zone_count: 1000,
            ..NodeSpace::default()
        };
        let create_report = |index| ShardReport {
            shard: ShardId(index),
            ..ShardReport::default()
        };
        let mut usage = ClusterUsage {
            nodes: (0..800).map(|index| (NodeId(index), space)).collect(),
            shards: (0..640).map(create_report).collect(),
            ..ClusterUsage::default()
        };
        let (view, start_time) = (View::default(), Instant::now());
        let mut publisher = UsagePublisher::new(1, start_time);
        let send_update = |publisher: &mut UsagePublisher, usage: &ClusterUsage, seconds| {
            publisher.publish_usage(usage, start_time + Duration::from_secs(seconds));
            let update = publisher
                .create_update(Some(view.get_table_version()))
                .unwrap();
            view.update_usage(update.clone());
            let tables = update.tables.as_ref().unwrap();
            ([tables.nodes.len(), tables.shards.len()], update)
        };
        let (counts, first_update) = send_update(&mut publisher, &usage, 0);
        assert_eq!(counts, [800, 640]);
        assert_eq!(send_update(&mut publisher, &usage, 1).0, [0, 0]);

        usage.shards[1].inode_count = 5;
        usage.shards[2].is_full = true;
        usage.nodes.get_mut(&NodeId(1)).unwrap().empty_zone_count = 999;
        usage.nodes.get_mut(&NodeId(2)).unwrap().empty_zone_count = 500;
        usage.nodes.remove(&NodeId(3));
        assert_eq!(send_update(&mut publisher, &usage, 2).0, [2, 1]);
        assert_eq!(send_update(&mut publisher, &usage, 5).0, [1, 1]);
        view.update_usage(first_update.clone());
        view.update_usage(publisher.create_update(None).unwrap());
        assert_eq!(**view.usage.borrow(), usage);

        usage.nodes.remove(&NodeId(4));
        assert_eq!(
            send_update(&mut UsagePublisher::new(2, start_time), &usage, 6).0,
            [798, 640]
        );
        view.update_usage(first_update);
        assert_eq!(**view.usage.borrow(), usage);
    }
}
