//! The status report and the health check.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use shinglefs_protocol::cluster::{
    ClusterMap, ClusterStatus, ClusterUsage, GroupReport, Health, NodeLiveness, NodeMode, Problem,
};
use shinglefs_protocol::{NodeId, Result};
use shinglefs_replication::VOTER_COUNT;
use tokio::time::Instant;

use super::Monitor;
use crate::placement::MIN_COLUMN_COUNT;

/// The shards' counts of degraded segments reflect a drive failure within this time.
const DAMAGE_REPORT_DELAY: Duration = Duration::from_secs(5);
const DUPLICATE_NOTICE_DURATION: Duration = Duration::from_secs(10);

#[derive(Default)]
struct Problems(Vec<Problem>);

impl Problems {
    fn add_problem(&mut self, health: Health, description: String) {
        self.0.push(Problem {
            health,
            description,
        });
    }
}

impl Monitor {
    pub fn get_status(&mut self, now: Instant) -> Result<ClusterStatus> {
        let usage = self.update_usage(now)?;
        let groups = self.list_group_reports(now);
        let mut problems = Problems::default();
        self.check_nodes(&mut problems, now);
        check_groups(&groups, &mut problems);
        check_segments(&usage, &mut problems);
        let mut problems = problems.0;
        problems.sort_by_key(|problem| Reverse(problem.health));
        let drives: Vec<_> = self.placer.list_reports().cloned().collect();
        Ok(ClusterStatus {
            health: problems
                .first()
                .map_or(Health::Healthy, |problem| problem.health),
            problems,
            degraded_segment_count: usage
                .sum_shards(|shard| shard.maintenance.degraded_segment_count),
            rejected_write_count: drives.iter().map(|drive| drive.rejected_write_count).sum(),
            max_open_zone_count: drives
                .iter()
                .map(|drive| drive.max_open_zone_count)
                .max()
                .unwrap_or(0),
            user_bytes_written: usage.sum_shards(|shard| shard.user_bytes_written),
            cleaner_bytes_written: usage.sum_shards(|shard| shard.cleaner_bytes_written),
            can_rebuild_largest_node: usage.live_bytes()
                < self.compute_usable_bytes_after_node_loss(),
            map: self.map.clone(),
            usage,
            drives,
            groups,
        })
    }

    fn compute_usable_bytes_after_node_loss(&self) -> u64 {
        let mut zone_counts = BTreeMap::<NodeId, u64>::new();
        for (&id, drive) in &self.map.drives {
            if self.map.get_drive_health(id).is_readable() {
                *zone_counts.entry(drive.node).or_default() += u64::from(drive.zone_count);
            }
        }
        let largest_node = zone_counts
            .into_iter()
            .max_by_key(|&(_, count)| count)
            .map(|(node, _)| node);
        let mut map = ClusterMap::clone(&self.map);
        map.drives
            .retain(|_, drive| Some(drive.node) != largest_node);
        self.placer.compute_capacity(&map).usable_bytes()
    }

    fn check_nodes(&self, problems: &mut Problems, now: Instant) {
        let writable_count = self.placer.count_writable_nodes();
        if writable_count < MIN_COLUMN_COUNT {
            let description = format!(
                "{writable_count} nodes have a writable drive, but writes need {MIN_COLUMN_COUNT}"
            );
            problems.add_problem(Health::Unavailable, description);
        }
        if self.map.shards.is_empty() {
            problems.add_problem(
                Health::Unavailable,
                "no shard has been created yet".to_owned(),
            );
        }
        if self
            .drive_failure_time
            .is_some_and(|time| now < time + DAMAGE_REPORT_DELAY)
        {
            problems.add_problem(Health::Degraded, "a drive has just failed".to_owned());
        }
        for (node, info) in &self.map.nodes {
            let address = &info.address;
            match info.liveness {
                NodeLiveness::Up => {}
                NodeLiveness::Down => {
                    problems.add_problem(Health::Degraded, format!("{node} at {address} is down"))
                }
                NodeLiveness::Lost => problems.add_problem(
                    Health::Degraded,
                    format!("{node} at {address} is lost; restart or remove it"),
                ),
            }
            match info.mode {
                NodeMode::Active => {}
                NodeMode::Maintenance => {
                    problems.add_problem(Health::Healthy, format!("{node} is in maintenance"))
                }
                NodeMode::Draining => {
                    problems.add_problem(Health::Healthy, format!("{node} is draining"))
                }
            }
            let Some(record) = self.nodes.get(node) else {
                continue;
            };
            if info.liveness == NodeLiveness::Up && record.identity.is_none() {
                problems.add_problem(
                    Health::Degraded,
                    format!("{node} at {address} has not reported yet"),
                );
            }
            if record
                .drives
                .keys()
                .any(|drive| !self.map.drives.contains_key(drive))
            {
                problems.add_problem(
                    Health::Degraded,
                    format!("{node} is registering its drives"),
                );
            }
            if let Some(fault) = &record.metadata_drive_fault {
                problems.add_problem(
                    Health::Degraded,
                    format!("the metadata drive of {node} {fault}"),
                );
            }
            for refusal in &record.drive_refusals {
                problems.add_problem(Health::Degraded, refusal.clone());
            }
            if let Some((refusal, time)) = &record.duplicate_refusal
                && now < *time + DUPLICATE_NOTICE_DURATION
            {
                problems.add_problem(Health::Healthy, refusal.clone());
            }
        }
        for (id, drive) in &self.map.drives {
            if drive.is_failed {
                problems.add_problem(
                    Health::Healthy,
                    format!("{id} of {} has failed or is absent", drive.node),
                );
            } else if drive.is_draining {
                problems.add_problem(
                    Health::Healthy,
                    format!("{id} of {} is draining", drive.node),
                );
            }
        }
    }
}

fn check_groups(groups: &[GroupReport], problems: &mut Problems) {
    for report in groups {
        let (group, healthy_count) = (report.group, report.healthy_voter_count);
        if report.leader.is_none() {
            problems.add_problem(
                Health::Unavailable,
                format!(
                    "the {group} has no leader; its voters are {:?}",
                    report.voters
                ),
            );
        } else if healthy_count < VOTER_COUNT {
            problems.add_problem(
                Health::Degraded,
                format!("the {group} has {healthy_count} of {VOTER_COUNT} healthy voters"),
            );
        }
    }
}

fn check_segments(usage: &ClusterUsage, problems: &mut Problems) {
    let unreadable_count = usage.sum_shards(|shard| shard.maintenance.unreadable_segment_count);
    if unreadable_count > 0 {
        problems.add_problem(
            Health::Unavailable,
            format!("{unreadable_count} segments lack more than two columns"),
        );
    }
    let lost_bytes = usage.sum_shards(|shard| shard.lost_bytes);
    if lost_bytes > 0 {
        problems.add_problem(
            Health::Unavailable,
            format!("{lost_bytes} bytes of files cannot be decoded"),
        );
    }
    let degraded_count = usage.sum_shards(|shard| shard.maintenance.degraded_segment_count);
    if degraded_count > 0 {
        let unprotected_count =
            usage.sum_shards(|shard| shard.maintenance.unprotected_segment_count);
        let description = format!(
            "{degraded_count} segments are degraded, and {unprotected_count} of them have no redundancy"
        );
        problems.add_problem(Health::Degraded, description);
    }
    if usage.capacity_bytes > 0 && usage.available_bytes() == 0 {
        problems.add_problem(Health::Healthy, "the cluster is full".to_owned());
    }
}
