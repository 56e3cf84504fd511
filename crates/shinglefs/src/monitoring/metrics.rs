//! The Prometheus metrics. `docs/operations/monitoring.md` describes them.
//!
//! Every node exports its own drives. Only the leader of the cluster map exports the cluster and
//! its shards, so that each series exists once.

use std::collections::BTreeSet;
use std::fmt;
use std::sync::Arc;
use std::time::{SystemTime, UNIX_EPOCH};

use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric};
use prometheus_client::metrics::MetricType::{self, Counter, Gauge, Histogram};
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;
use shinglefs_protocol::NodeId;
use shinglefs_protocol::activity::{
    ActivitySummary, LATENCY_BOUNDS_SECONDS, OperationStatistics, WriteBurst,
};
use shinglefs_protocol::cluster::{
    ClusterMap, ClusterStatus, GroupReport, NodeInfo, NodeLiveness, NodeMode, ShardReport,
};
use shinglefs_protocol::drive::DriveReport;
use shinglefs_protocol::worker::ScrubStatus;
use shinglefs_replication::GroupStatus;

use crate::config::format_hex_id;
use crate::status::{format_uid, format_variant};

/// What a node knows at the time of a scrape.
#[derive(Debug)]
pub struct Snapshot {
    pub node: NodeId,
    pub drives: Vec<DriveReport>,
    pub scrub: ScrubStatus,
    pub groups: Vec<GroupStatus>,
    pub credentials_expiry_time: SystemTime,
    /// Present on the leader of the cluster map.
    pub cluster: Option<Arc<(ClusterStatus, ActivitySummary)>>,
}

/// The name, type, help text and value of a metric of `T`.
type Metric<T> = (&'static str, MetricType, &'static str, fn(&T) -> f64);
type Labels = Vec<(&'static str, String)>;

#[rustfmt::skip]
const PROCESS_METRICS: &[Metric<Snapshot>] = &[
    ("credentials_expiry_timestamp_seconds", Gauge, "When the node's certificate expires", |node| node.credentials_expiry_time.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs_f64()),
    ("scrub_verified_bytes", Counter, "Bytes that scrub has verified", |node| node.scrub.verified_bytes as f64),
    ("scrub_damaged_columns", Counter, "Damaged columns that scrub has found", |node| node.scrub.damaged_column_count as f64),
    ("scrub_wrong_parity_columns", Counter, "Parity columns that scrub found not to match their data", |node| node.scrub.wrong_parity_column_count as f64),
    ("scrub_metadata_damages", Counter, "Damaged logs and snapshots that scrub has found", |node| node.scrub.metadata_damage_count as f64),
    ("replicas", Gauge, "Raft replicas on the node", |node| node.groups.len() as f64),
    ("replicas_out_of_space", Gauge, "Replicas whose last snapshot did not fit on the metadata drive", |node| node.groups.iter().filter(|group| group.is_out_of_space).count() as f64),
    ("replica_stored_bytes", Gauge, "Logs and snapshots on the metadata drive", |node| node.groups.iter().map(|group| group.log_bytes + group.snapshot_bytes).sum::<u64>() as f64),
];

#[rustfmt::skip]
const DRIVE_METRICS: &[Metric<DriveReport>] = &[
    ("drive_failed", Gauge, "1 if the drive does not answer", |drive| drive.is_failed.into()),
    ("drive_zones", Gauge, "Zones that can hold a column", |drive| drive.zone_count.into()),
    ("drive_empty_zones", Gauge, "Empty zones", |drive| drive.empty_zone_count.into()),
    ("drive_open_zones", Gauge, "Zones that are bound and not finished", |drive| drive.open_zone_count.into()),
    ("drive_seconds_per_byte", Gauge, "Recent drive time per byte, flushes included", |drive| drive.seconds_per_byte),
    ("drive_reads", Counter, "Read commands", |drive| drive.read_count as f64),
    ("drive_read_bytes", Counter, "Bytes read", |drive| drive.read_bytes as f64),
    ("drive_written_bytes", Counter, "Bytes written", |drive| drive.written_bytes as f64),
    ("drive_busy_seconds", Counter, "Time spent in commands", |drive| drive.busy_seconds),
    ("drive_repair_busy_seconds", Counter, "Time spent in commands of rebuilds", |drive| drive.repair_busy_seconds),
    ("drive_failed_zones", Gauge, "Zones that are offline or read-only", |drive| drive.failed_zone_count.into()),
    ("drive_stall_seconds", Gauge, "Duration of the current command, once it has reached 15 s", |drive| drive.stall_seconds.into()),
    ("drive_read_errors", Counter, "Reads that failed with a medium error", |drive| drive.read_error_count as f64),
    ("drive_write_errors", Counter, "Writes that failed", |drive| drive.write_error_count as f64),
    ("drive_corrupt_appends", Counter, "Appends refused because a block failed its CRC", |drive| drive.corrupt_append_count as f64),
    ("drive_refused_binds", Counter, "Zones refused for lack of an open-zone slot", |drive| drive.refused_bind_count as f64),
    ("drive_rejected_writes", Counter, "Commands that violated the zone rules", |drive| drive.rejected_write_count as f64),
];

#[rustfmt::skip]
const CLUSTER_METRICS: &[Metric<ClusterStatus>] = &[
    ("cluster_health", Gauge, "0 if healthy, 1 if degraded, 2 if unavailable", |cluster| (cluster.health as u8).into()),
    ("cluster_capacity_bytes", Gauge, "File bytes that the drives could hold, reserves included", |cluster| cluster.usage.capacity_bytes as f64),
    ("cluster_available_bytes", Gauge, "File bytes that applications can still write", |cluster| cluster.usage.get_reported_available_bytes() as f64),
    ("cluster_writable_segments", Gauge, "Segments that writers could allocate now", |cluster| cluster.usage.writable_segment_count as f64),
    ("cluster_target_writable_segments", Gauge, "Writable segments below which the cleaner runs", |cluster| cluster.usage.target_writable_segment_count as f64),
    ("cluster_failed_drives", Gauge, "Drives that have failed or are absent, and were not removed", |cluster| cluster.map.drives.values().filter(|drive| drive.is_failed).count() as f64),
    ("cluster_can_rebuild_largest_node", Gauge, "1 if the live bytes would fit without the largest node", |cluster| cluster.can_rebuild_largest_node.into()),
];

#[rustfmt::skip]
const PROBLEM_METRICS: &[Metric<()>] = &[
    ("cluster_problem", Gauge, "1 for each action that `status` lists", |()| 1.0),
];

#[rustfmt::skip]
const MEMBER_METRICS: &[Metric<NodeInfo>] = &[
    ("node_up", Gauge, "1 if the map leader receives the node's heartbeats", |node| (node.liveness == NodeLiveness::Up).into()),
    ("node_in_maintenance", Gauge, "1 if the node is in maintenance", |node| (node.mode == NodeMode::Maintenance).into()),
    ("node_draining", Gauge, "1 if the node is draining", |node| (node.mode == NodeMode::Draining).into()),
];

#[rustfmt::skip]
const GROUP_METRICS: &[Metric<GroupReport>] = &[
    ("group_healthy_voters", Gauge, "Voters that respond to the leader; 0 without a leader", |group| group.healthy_voter_count as f64),
    ("group_term", Gauge, "The Raft term", |group| group.term as f64),
];

#[rustfmt::skip]
const SHARD_METRICS: &[Metric<ShardReport>] = &[
    ("shard_inodes", Gauge, "Inodes", |shard| shard.inode_count as f64),
    ("shard_memory_bytes", Gauge, "Memory of one replica", |shard| shard.memory_bytes as f64),
    ("shard_sessions", Gauge, "Sessions of mounts and nodes", |shard| shard.session_count as f64),
    ("shard_live_bytes", Gauge, "File bytes that extents refer to", |shard| shard.live_bytes as f64),
    ("shard_lost_bytes", Gauge, "File bytes that cannot be decoded", |shard| shard.lost_bytes as f64),
    ("shard_segments", Gauge, "Segments", |shard| shard.segment_count as f64),
    ("shard_degraded_segments", Gauge, "Segments that lack at least one column", |shard| shard.maintenance.degraded_segment_count as f64),
    ("shard_unprotected_segments", Gauge, "Segments that lack exactly two columns", |shard| shard.maintenance.unprotected_segment_count as f64),
    ("shard_unreadable_segments", Gauge, "Segments that lack more than two columns", |shard| shard.maintenance.unreadable_segment_count as f64),
    ("shard_rack_violation_segments", Gauge, "Segments with too many columns in one rack", |shard| shard.maintenance.rack_violation_segment_count as f64),
    ("shard_pending_repair_bytes", Gauge, "Column bytes that wait for a rebuild or a move", |shard| shard.maintenance.pending_repair_bytes as f64),
    ("shard_user_written_bytes", Counter, "File bytes that mounts have committed", |shard| shard.user_bytes_written as f64),
    ("shard_cleaner_written_bytes", Counter, "File bytes that the cleaner has copied", |shard| shard.cleaner_bytes_written as f64),
    ("shard_repair_written_bytes", Counter, "Column bytes that were rebuilt or moved", |shard| shard.repair_bytes_written as f64),
];

#[rustfmt::skip]
const ACTIVITY_METRICS: &[Metric<ActivitySummary>] = &[
    ("mounts", Gauge, "Mounts that have reported recently", |activity| activity.mount_count as f64),
    ("mount_pending_wait_seconds", Gauge, "The longest unfinished wait of any mount's writes", |activity| activity.pending_wait.map_or(0.0, |wait| wait.duration.as_secs_f64())),
];

#[rustfmt::skip]
const OPERATION_METRICS: &[Metric<OperationStatistics>] = &[
    ("mount_transferred_bytes", Counter, "Bytes that programs have read or written, page cache hits aside", |calls| calls.transferred_bytes as f64),
];

#[rustfmt::skip]
const BURST_METRICS: &[Metric<WriteBurst>] = &[
    ("burst_bytes", Gauge, "Size of a directory's latest write burst", |burst| burst.size_bytes as f64),
    ("burst_duration_seconds", Gauge, "From its first write to its last flush", |burst| burst.duration.as_secs_f64()),
    ("burst_age_seconds", Gauge, "Since its last flush", |burst| burst.age.as_secs_f64()),
];

fn encode_activity(
    encoder: &mut DescriptorEncoder<'_>,
    activity: &ActivitySummary,
    map: &ClusterMap,
) -> fmt::Result {
    encode_families(encoder, ACTIVITY_METRICS, [(Vec::new(), activity)])?;
    let series = activity
        .operations
        .0
        .iter()
        .map(|(&(uid, operation), calls)| {
            (
                vec![
                    ("uid", format_uid(uid)),
                    ("operation", format_variant(operation)),
                ],
                calls,
            )
        });
    let transfers = series
        .clone()
        .filter(|(_, calls)| calls.transferred_bytes > 0);
    encode_families(encoder, OPERATION_METRICS, transfers)?;
    let mut family = encoder.encode_descriptor(
        "mount_request_seconds",
        "Latency of the requests to mounts",
        None,
        Histogram,
    )?;
    for (labels, calls) in series {
        let bounds = LATENCY_BOUNDS_SECONDS.into_iter().chain([f64::MAX]);
        let buckets = Vec::from_iter(bounds.zip(calls.bucket_counts));
        family.encode_family(&labels)?.encode_histogram::<Labels>(
            calls.total_seconds,
            calls.count_calls(),
            &buckets,
            None,
        )?;
    }
    let mut paths = BTreeSet::new();
    let bursts = activity
        .bursts
        .iter()
        .filter(|burst| paths.insert(&burst.path))
        .map(|burst| {
            let part = burst.longest_wait.map(|wait| wait.cause.describe_in(map));
            (
                vec![
                    ("directory", burst.path.clone()),
                    ("slowest_part", part.unwrap_or_default()),
                ],
                burst,
            )
        });
    encode_families(encoder, BURST_METRICS, bursts)
}

fn encode_families<'a, T: 'a>(
    encoder: &mut DescriptorEncoder<'_>,
    metrics: &[Metric<T>],
    subjects: impl IntoIterator<Item = (Labels, &'a T)>,
) -> fmt::Result {
    let subjects: Vec<_> = subjects.into_iter().collect();
    for &(name, metric_type, help, get_value) in metrics {
        let mut family = encoder.encode_descriptor(name, help, None, metric_type)?;
        for (labels, subject) in &subjects {
            let (series, value) = (family.encode_family(labels)?, get_value(subject));
            match metric_type {
                Counter => ConstCounter::new(value).encode(series)?,
                _ => ConstGauge::new(value).encode(series)?,
            }
        }
    }
    Ok(())
}

impl Collector for Snapshot {
    fn encode(&self, mut encoder: DescriptorEncoder<'_>) -> fmt::Result {
        let create_node_label = |node: NodeId| ("node", node.0.to_string());
        encode_families(
            &mut encoder,
            PROCESS_METRICS,
            [(vec![create_node_label(self.node)], self)],
        )?;
        let drives = self.drives.iter().map(|report| {
            (
                vec![
                    create_node_label(self.node),
                    ("drive", format_hex_id(report.drive.0)),
                ],
                report,
            )
        });
        encode_families(&mut encoder, DRIVE_METRICS, drives)?;
        let Some((status, activity)) = self.cluster.as_deref() else {
            return Ok(());
        };
        encode_activity(&mut encoder, activity, &status.map)?;
        encode_families(&mut encoder, CLUSTER_METRICS, [(Vec::new(), status)])?;
        let nodes =
            (status.map.nodes.iter()).map(|(&node, info)| (vec![create_node_label(node)], info));
        encode_families(&mut encoder, MEMBER_METRICS, nodes)?;
        let groups = (status.groups.iter())
            .map(|report| (vec![("group", report.group.to_string())], report));
        encode_families(&mut encoder, GROUP_METRICS, groups)?;
        let problems = BTreeSet::from_iter(status.problems.iter().map(|problem| {
            vec![
                ("kind", format_variant(problem.kind)),
                ("health", format_variant(problem.health)),
                ("action", problem.action.clone()),
            ]
        }));
        encode_families(
            &mut encoder,
            PROBLEM_METRICS,
            problems.into_iter().map(|labels| (labels, &())),
        )?;
        // A shard that has not reported to this leader has zeros, which would look like a counter reset.
        let shards = status.usage.shards.iter().filter(|report| {
            let shard = report.shard;
            !status.unknown_shards.contains(&shard)
                && **report
                    != ShardReport {
                        shard,
                        ..ShardReport::default()
                    }
        });
        let shards = shards.map(|report| (vec![("shard", report.shard.0.to_string())], report));
        encode_families(&mut encoder, SHARD_METRICS, shards)
    }
}

pub fn encode_metrics(snapshot: Snapshot) -> String {
    let mut registry = Registry::with_prefix("shinglefs");
    registry.register_collector(Box::new(snapshot));
    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, &registry)
        .expect("writing to a string cannot fail");
    text
}
