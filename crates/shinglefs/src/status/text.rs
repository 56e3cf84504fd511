//! The readable form of the status: a summary, the problems, and what the operator should do.

use std::time::Duration;

use bytesize::ByteSize;
use shinglefs_protocol::cluster::{ClusterStatus, Health, NodeLiveness, NodeMode};

use super::{get_pending_repair_bytes, sum_readable_drives};

pub fn format_failure(error: &anyhow::Error) -> String {
    format!(
        "Health    unavailable\n\nProblems\n  {error:#}\n\nActions\n  \
         Start the stopped nodes, and check their logs and the network. The cluster map needs \
         three of its five voters."
    )
}

pub fn format_status(status: &ClusterStatus, repair_bytes_per_second: Option<f64>) -> String {
    let (map, usage) = (&status.map, &status.usage);
    let health = match status.health {
        Health::Healthy => "healthy",
        Health::Degraded => "degraded: all data is served, with reduced redundancy",
        Health::Unavailable => "unavailable: some data cannot be read or written",
    };
    let up_count = map
        .nodes
        .values()
        .filter(|node| node.liveness == NodeLiveness::Up)
        .count();
    let readable_count = sum_readable_drives(status, |_| 1);
    let live_bytes = usage.live_bytes();
    let mut lines = vec![
        format!("Health    {health}"),
        format!("Nodes     {up_count} of {} up", map.nodes.len()),
        format!(
            "Drives    {readable_count} of {} readable; {} of {} zones empty",
            map.drives.len(),
            sum_readable_drives(status, |report| report.empty_zone_count),
            sum_readable_drives(status, |report| report.zone_count)
        ),
        format!(
            "Space     {} used, {} available, {} reserved",
            ByteSize(live_bytes),
            ByteSize(usage.available_bytes()),
            ByteSize(usage.reserved_bytes)
        ),
        format!(
            "Metadata  {} inodes in {} shards, {} of memory",
            usage.sum_shards(|shard| shard.inode_count),
            map.shards.len(),
            ByteSize(usage.sum_shards(|shard| shard.memory_bytes))
        ),
        format!(
            "Cleaner   {} copied for {} written; {} segments writable, target {}",
            ByteSize(status.cleaner_bytes_written),
            ByteSize(status.user_bytes_written),
            usage.writable_segment_count,
            usage.target_writable_segment_count
        ),
        format!(
            "Repair    {}",
            format_repair(status, repair_bytes_per_second)
        ),
    ];
    let problems = status
        .problems
        .iter()
        .map(|problem| problem.description.clone())
        .collect();
    for (title, items) in [("Problems", problems), ("Actions", list_actions(status))] {
        if !items.is_empty() {
            lines.push(format!("\n{title}\n  {}", items.join("\n  ")));
        }
    }
    lines.join("\n")
}

fn format_repair(status: &ClusterStatus, bytes_per_second: Option<f64>) -> String {
    let (pending_bytes, degraded_count) = (
        get_pending_repair_bytes(status),
        status.degraded_segment_count,
    );
    match (pending_bytes, bytes_per_second) {
        (0, _) if degraded_count == 0 => "nothing pending".to_owned(),
        (0, _) => format!("{degraded_count} degraded segments wait for their nodes to return"),
        (_, None) => format!(
            "{} pending; no column was completed in the last seconds",
            ByteSize(pending_bytes)
        ),
        (_, Some(rate)) => format!(
            "{} pending at {}/s; about {} remaining",
            ByteSize(pending_bytes),
            ByteSize(rate as u64),
            humantime::format_duration(Duration::from_secs(
                (pending_bytes as f64 / rate).ceil() as u64
            ))
        ),
    }
}

pub fn list_actions(status: &ClusterStatus) -> Vec<String> {
    let (map, usage) = (&status.map, &status.usage);
    let mut actions = Vec::new();
    let has_unreadable_data =
        usage.sum_shards(|shard| shard.maintenance.unreadable_segment_count) > 0;
    if has_unreadable_data {
        actions.push("Bring the missing drives back, and erase none of them. `shinglefs fsck` lists the affected files.".to_owned());
    } else if usage.sum_shards(|shard| shard.maintenance.unprotected_segment_count) > 0 {
        actions.push("Stop no further node: some segments have no redundancy left.".to_owned());
    }
    for (node, info) in map
        .nodes
        .iter()
        .filter(|(_, info)| info.mode != NodeMode::Maintenance)
    {
        let consequence = match info.liveness {
            NodeLiveness::Up => continue,
            NodeLiveness::Down => "After the grace period its data is rebuilt on other nodes.",
            NodeLiveness::Lost => {
                "Its grace period is over, so its data is rebuilt on other nodes."
            }
        };
        actions.push(format!("Start {node} at {}. {consequence}", info.address));
    }
    // Unreadable segments become readable if a failed drive returns, so none is to be replaced yet.
    for (drive, info) in map
        .drives
        .iter()
        .filter(|(_, info)| info.is_failed && !has_unreadable_data)
    {
        actions.push(format!(
            "Replace {drive} of {}, then run `shinglefs remove --drive {:016x}`. The rebuild does not wait for this.",
            info.node, drive.0
        ));
    }
    if status.rejected_write_count > 0 {
        actions.push(format!(
            "Report a bug: drives have rejected {} commands.",
            status.rejected_write_count
        ));
    }
    if usage.capacity_bytes > 0 && !status.can_rebuild_largest_node {
        actions.push("Delete files or add drives: the free space would not cover the rebuild of the largest node.".to_owned());
    }
    actions
}
