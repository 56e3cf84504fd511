//! The readable form of the status: a summary, the problems, and what the operator should do.

use std::collections::BTreeSet;
use std::time::Duration;

use bytesize::ByteSize;
use shinglefs_protocol::cluster::{ClusterStatus, Health, NodeLiveness, Problem};

use super::{describe_failure, get_pending_repair_bytes, sum_readable_drives};

pub fn format_failure(error: &anyhow::Error) -> String {
    format!(
        "Health    unavailable{}",
        format_problems(&[describe_failure(error)])
    )
}

pub fn format_status(status: &ClusterStatus, repair_bytes_per_second: Option<f64>) -> String {
    let (map, usage) = (&status.map, &status.usage);
    let health = match status.health {
        Health::Healthy => "healthy",
        Health::Degraded => "degraded: all data can be read, but redundancy or space is short",
        Health::Unavailable => "unavailable: some data cannot be read or written",
    };
    let up_count = map
        .nodes
        .values()
        .filter(|node| node.liveness == NodeLiveness::Up)
        .count();
    let readable_count = sum_readable_drives(status, |_| 1);
    let live_bytes = usage.live_bytes;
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
            ByteSize(usage.get_reported_available_bytes()),
            ByteSize(usage.reserved_bytes)
        ),
        format!(
            "Metadata  {} inodes in {} shards, {} of memory",
            usage.sum_shards(|shard| shard.inode_count),
            map.shards.len(),
            ByteSize(usage.sum_shards(|shard| shard.memory_bytes))
        ),
        format!("Trash     {}", format_trash(status)),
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
    if !status.unknown_shards.is_empty() {
        lines.truncate(3);
        lines.extend(
            ["Space", "Metadata", "Trash", "Cleaner", "Repair"].map(|title| {
                format!("{title:10}unknown until the leader of each shard has reported")
            }),
        );
    }
    lines.join("\n") + &format_problems(&status.problems)
}

fn format_trash(status: &ClusterStatus) -> String {
    super::find_trash_reach_seconds(status).map_or("empty".to_owned(), |seconds| {
        format!(
            "{} entries, {}; complete for the last {}",
            status.usage.sum_shards(|shard| shard.trash.entry_count),
            ByteSize(status.usage.sum_shards(|shard| shard.trash.bytes)),
            humantime::format_duration(Duration::from_secs(seconds))
        )
    })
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

/// Returns the distinct actions, the most urgent first.
pub fn list_actions(problems: &[Problem]) -> Vec<&str> {
    let mut seen = BTreeSet::new();
    let actions = problems.iter().map(|problem| problem.action.as_str());
    actions.filter(|action| seen.insert(*action)).collect()
}

fn format_problems(problems: &[Problem]) -> String {
    if problems.is_empty() {
        return String::new();
    }
    // The error of a drive may contain its path.
    let descriptions =
        (problems.iter()).map(|problem| problem.description.replace(char::is_control, "?"));
    format!(
        "\n\nProblems\n  {}\n\nActions\n  {}",
        Vec::from_iter(descriptions).join("\n  "),
        list_actions(problems).join("\n  ")
    )
}
