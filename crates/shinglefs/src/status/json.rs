//! The JSON form of the status. Scripts depend on its field names, so fields are only ever added.

use serde::Serialize;
use serde_json::{Value, json};
use shinglefs_protocol::GroupId;
use shinglefs_protocol::cluster::{ClusterStatus, Health};
use shinglefs_protocol::drive::DriveReport;

use super::text::list_actions;
use super::{
    describe_failure, format_variant, get_pending_repair_bytes, get_repair_bytes_written,
    sum_readable_drives,
};
use crate::config::{HexClusterId, format_hex_id};

/// These are null while a shard has no leader. Its other counters cannot change meanwhile, so they
/// keep their last reported values.
const REDUNDANCY_FIELDS: [&str; 5] = [
    "degraded_segment_count",
    "unprotected_segment_count",
    "unreadable_segment_count",
    "rack_violation_segment_count",
    "pending_repair_bytes",
];

/// The counters of a cluster that does not answer are unknown, so they are null and not zero.
pub fn encode_failure(error: &anyhow::Error) -> Value {
    let problems = [describe_failure(error)];
    json!({
        "health": Health::Unavailable,
        "problems": problems,
        "actions": list_actions(&problems),
        "degraded_segment_count": null,
        "rejected_write_count": null,
        "max_open_zone_count": null,
        "user_bytes_written": null,
        "cleaner_bytes_written": null,
    })
}

pub fn encode_status(status: &ClusterStatus) -> Value {
    let (map, usage) = (&status.map, &status.usage);
    let zone_size_bytes = map.parameters.zone_size_bytes;
    let nodes = map.nodes.iter().map(|(node, info)| {
        json!({
            "node": node,
            "address": info.address,
            "rack": info.rack,
            "liveness": format_variant(info.liveness),
            "mode": format_variant(info.mode),
            "metadata_drive_fault": status.metadata_drive_faults.get(node).map(ToString::to_string),
        })
    });
    let drives = map.drives.iter().map(|(&drive, info)| {
        let report = status.drives.iter().find(|report| report.drive == drive);
        let fields = json!({
            "drive": format_hex_id(drive.0),
            "node": info.node,
            "health": format_variant(map.get_drive_health(drive)),
            "is_failed": info.is_failed,
            "is_slow": usage.slow_drives.contains(&drive),
            "zone_count": info.zone_count,
        });
        merge_objects(report.unwrap_or(&DriveReport::default()), fields)
    });
    let shards = map.list_shards().map(|shard| {
        let report = usage
            .shards
            .get(usize::from(shard.0))
            .cloned()
            .unwrap_or_default();
        let fields = merge_objects(
            encode_group(status, GroupId::Shard(shard)),
            json!({ "shard": shard }),
        );
        merge_objects(report, fields)
    });
    let mut value = json!({
        "health": status.health,
        "problems": status.problems,
        "actions": list_actions(&status.problems),
        "unknown_shards": status.unknown_shards,
        "cluster": HexClusterId(map.parameters.cluster),
        "map_version": map.version,
        "degraded_segment_count": status.degraded_segment_count,
        "unprotected_segment_count": usage.sum_shards(|shard| shard.maintenance.unprotected_segment_count),
        "unreadable_segment_count": usage.sum_shards(|shard| shard.maintenance.unreadable_segment_count),
        "rack_violation_segment_count": usage.sum_shards(|shard| shard.maintenance.rack_violation_segment_count),
        "rejected_write_count": status.rejected_write_count,
        "max_open_zone_count": status.max_open_zone_count,
        "user_bytes_written": status.user_bytes_written,
        "cleaner_bytes_written": status.cleaner_bytes_written,
        "repair_bytes_written": get_repair_bytes_written(status),
        "pending_repair_bytes": get_pending_repair_bytes(status),
        "last_rebuild": status.last_rebuild,
        "zone_size_bytes": zone_size_bytes,
        "raw_capacity_bytes": sum_readable_drives(status, |report| report.zone_count) * zone_size_bytes,
        "empty_zone_count": sum_readable_drives(status, |report| report.empty_zone_count),
        "capacity_bytes": usage.capacity_bytes,
        "available_bytes": usage.get_reported_available_bytes(),
        "live_bytes": usage.live_bytes,
        "lost_bytes": usage.sum_shards(|shard| shard.lost_bytes),
        "live_raw_bytes": usage.sum_shards(|shard| shard.live_raw_bytes),
        "inode_count": usage.sum_shards(|shard| shard.inode_count),
        "writable_segment_count": usage.writable_segment_count,
        "target_writable_segment_count": usage.target_writable_segment_count,
        "can_rebuild_largest_node": status.can_rebuild_largest_node,
        "cluster_map": encode_group(status, GroupId::ClusterMap),
        "nodes": nodes.collect::<Value>(),
        "drives": drives.collect::<Value>(),
        "shards": shards.collect::<Value>(),
    });
    value["trash"] = json!({
        "entry_count": usage.sum_shards(|shard| shard.trash.entry_count),
        "bytes": usage.sum_shards(|shard| shard.trash.bytes),
        "reach_seconds": super::find_trash_reach_seconds(status),
    });
    for shard in &status.unknown_shards {
        for name in REDUNDANCY_FIELDS {
            value[name] = Value::Null;
            value["shards"][usize::from(shard.0)]["maintenance"][name] = Value::Null;
        }
    }
    value
}

fn encode_group(status: &ClusterStatus, group: GroupId) -> Value {
    let report = status.groups.iter().find(|report| report.group == group);
    json!({
        "leader": report.and_then(|report| report.leader),
        "term": report.map(|report| report.term),
        "voters": report.map_or(status.map.get_voters(group), |report| &report.voters),
        "healthy_voter_count": report.map_or(0, |report| report.healthy_voter_count),
    })
}

/// Returns the fields of `base`, replaced or extended by those of `overrides`.
fn merge_objects(base: impl Serialize, overrides: Value) -> Value {
    let (Value::Object(mut fields), Value::Object(overrides)) = (json!(base), overrides) else {
        unreachable!("both arguments serialize as objects");
    };
    fields.extend(overrides);
    fields.into()
}
