//! The health check: what is wrong with the cluster, and what the operator should do about it.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use shinglefs_placement::WritableNodes;
use shinglefs_protocol::MIN_COLUMN_COUNT;
use shinglefs_protocol::cluster::{
    ClusterStatus, DelayCause, DriveInfo, Health, MetadataDriveFault, NodeInfo, NodeLiveness,
    NodeMode, Problem, ProblemKind,
};
use shinglefs_protocol::drive::{DriveReport, DriveSlot};
use shinglefs_protocol::{DriveId, NodeId, PARITY_COLUMN_COUNT};
use shinglefs_replication::VOTER_COUNT;
use tokio::time::Instant;

use super::monitor::NodeRecord;

/// The shards' counts of degraded segments reflect a drive failure within this time.
const DAMAGE_REPORT_DELAY: Duration = Duration::from_secs(5);
const DUPLICATE_NOTICE_DURATION: Duration = Duration::from_secs(10);
/// The time within which a whole checkpoint should be saved.
const MAX_HEALTHY_WAIT: Duration = Duration::from_secs(2);
/// One slow command lists a drive for less than this.
const MIN_SLOW_DURATION: Duration = Duration::from_secs(3);
/// A write is refused whole, so a full cluster keeps up to the size of the largest FUSE request. On a tiny
/// cluster, the limit is 1% of the capacity.
const MIN_HEALTHY_AVAILABLE_BYTES: u64 = 1 << 20;
const CHECK_ACTION: &str =
    "Stop no node and erase no drive until the check ends: `shinglefs wait-healthy`.";
const SPACE_ACTION: &str = "Delete files or add drives. See operations/space.md.";
const RACK_ACTION: &str = "Add drives to the smallest racks, replace or `shinglefs drain` their lost nodes, or delete files. See operations/space.md.";
/// The rack limit gets a notice if it costs more than this part of the capacity.
const MAX_UNREPORTED_OVERHEAD_DIVISOR: u64 = 10;

pub(super) struct HealthCheck<'a> {
    /// Complete, except for its health and its problems.
    pub status: &'a ClusterStatus,
    pub nodes: &'a BTreeMap<NodeId, NodeRecord>,
    pub writable_nodes: &'a WritableNodes,
    pub drive_failure_time: Option<Instant>,
    pub slow_start_times: &'a BTreeMap<DriveId, Instant>,
    pub now: Instant,
}

/// Collects the problems of one kind.
struct Problems<'a>(ProblemKind, &'a mut Vec<Problem>);

impl Problems<'_> {
    fn add_problem(
        &mut self,
        health: Health,
        description: impl Into<String>,
        action: impl Into<String>,
    ) {
        self.1.push(Problem {
            health,
            kind: self.0,
            description: description.into(),
            action: action.into(),
        });
    }
}

impl HealthCheck<'_> {
    /// Returns the most severe first.
    pub fn list_problems(&self) -> Vec<Problem> {
        let mut problems = Vec::new();
        for (&node, info) in &self.status.map.nodes {
            self.check_node(node, info, Problems(ProblemKind::Node, &mut problems));
            if let Some(record) = self
                .nodes
                .get(&node)
                .filter(|_| info.liveness == NodeLiveness::Up)
            {
                self.check_metadata_drive(
                    node,
                    record,
                    Problems(ProblemKind::MetadataDrive, &mut problems),
                );
                self.check_drive_slots(node, record, Problems(ProblemKind::Drive, &mut problems));
                for report in record.drives.values().filter(|report| !report.is_failed) {
                    self.check_drive_report(
                        node,
                        report,
                        Problems(ProblemKind::Drive, &mut problems),
                    );
                }
            }
        }
        for (&drive, info) in &self.status.map.drives {
            self.check_drive(drive, info, &mut problems);
        }
        self.check_groups(Problems(ProblemKind::Group, &mut problems));
        self.check_segments(Problems(ProblemKind::Data, &mut problems));
        self.check_racks(Problems(ProblemKind::Data, &mut problems));
        self.check_space(Problems(ProblemKind::Space, &mut problems));
        problems.sort_by_key(|problem| Reverse(problem.health));
        problems
    }

    fn get_slots(&self, node: NodeId) -> &[DriveSlot] {
        self.nodes
            .get(&node)
            .map_or(&[], |record| &record.drive_slots)
    }

    /// Names the path, the serial number and the node.
    fn locate_drive(&self, node: NodeId, drive: DriveId) -> String {
        let slots = self.get_slots(node);
        if let Some(slot) = slots
            .iter()
            .filter(|slot| slot.drive == Some(drive))
            .min_by_key(|slot| slot.failure.is_some())
        {
            return format!("{slot} in {node}");
        }
        // The node has not read the drive's label since it started.
        let candidates = slots
            .iter()
            .filter(|slot| slot.drive.is_none() && slot.failure.is_some());
        match Vec::from_iter(candidates.map(DriveSlot::to_string)).join(" or ") {
            paths if paths.is_empty() => format!("{drive} in {node}"),
            paths => format!("{paths} in {node}"),
        }
    }

    fn locate_metadata_drive(&self, node: NodeId) -> String {
        match self.get_slots(node).first() {
            Some(slot) => format!("{slot} in {node}"),
            None => format!("the metadata drive in {node}"),
        }
    }

    fn has_recent_drive_failure(&self) -> bool {
        (self.drive_failure_time).is_some_and(|time| self.now < time + DAMAGE_REPORT_DELAY)
    }

    fn check_node(&self, node: NodeId, info: &NodeInfo, mut problems: Problems) {
        let (address, id) = (&info.address, node.0);
        let start_action = format!("Start {node} at {address}.");
        match (info.liveness, info.mode) {
            _ if self
                .nodes
                .get(&node)
                .is_some_and(|record| record.is_unreachable) =>
            {
                problems.add_problem(
                    Health::Degraded,
                    format!("{node} at {address} is unreachable for other nodes"),
                    format!("Check the process, the firewall and the MTU of {node} at {address}."),
                )
            }
            (NodeLiveness::Up, _) => {}
            (NodeLiveness::Down, NodeMode::Maintenance) => problems.add_problem(
                Health::Degraded,
                format!("{node} at {address} is down"),
                start_action,
            ),
            (NodeLiveness::Down, _) => problems.add_problem(
                Health::Degraded,
                format!("{node} at {address} is down"),
                format!(
                    "{start_action} After the grace period its data is rebuilt on other nodes."
                ),
            ),
            (NodeLiveness::Lost, _) => problems.add_problem(
                Health::Degraded,
                format!("{node} at {address} is lost"),
                format!("{start_action} If it will not return, see operations/node-failure.md."),
            ),
        }
        match info.mode {
            NodeMode::Active => {}
            NodeMode::Maintenance => problems.add_problem(
                Health::Healthy,
                format!("{node} is in maintenance"),
                format!("After the work on {node}, run `shinglefs maintenance off --node {id}`."),
            ),
            NodeMode::Draining => problems.add_problem(
                Health::Healthy,
                format!("{node} is draining"),
                format!("Run `shinglefs drain --node {id} --wait` before you stop {node}."),
            ),
        }
        let Some(record) = self.nodes.get(&node) else {
            return;
        };
        let log_action = || format!("If this lasts, read the log of {node} at {address}.");
        if info.liveness == NodeLiveness::Up && record.identity.is_none() {
            problems.add_problem(
                Health::Degraded,
                format!("{node} at {address} has not reported yet"),
                log_action(),
            );
        }
        for peer_address in &record.relayed_addresses {
            let mut nodes = self.status.map.nodes.iter();
            if info.liveness == NodeLiveness::Up
                && let Some((peer, _)) = nodes.find(|(_, peer)| peer.address == *peer_address)
            {
                problems.add_problem(
                    Health::Degraded,
                    format!("{node} reaches {peer} only through a relay"),
                    format!("Check the network path from {address} to {peer_address}."),
                );
            }
        }
        if let Some(cause) = record.outages.find_cause(self.now) {
            let action = match (cause, record.drive_slots.first()) {
                (DelayCause::MetadataDrive, Some(slot)) => {
                    format!("Check the cable of {slot} in {node}, or replace it.")
                }
                _ => format!("Check the link, the memory and the load of {node}, or stop it."),
            };
            problems.add_problem(
                Health::Degraded,
                format!("{node} at {address} {cause}"),
                action,
            );
        }
        if (record.drives.keys()).any(|drive| !self.status.map.drives.contains_key(drive)) {
            problems.add_problem(
                Health::Degraded,
                format!("{node} is registering its drives"),
                log_action(),
            );
        }
        if let Some((refusal, time)) = &record.duplicate_refusal
            && self.now < *time + DUPLICATE_NOTICE_DURATION
        {
            problems.add_problem(
                Health::Healthy,
                refusal,
                format!("Give the second process of {node} another id, or stop it."),
            );
        }
    }

    fn check_metadata_drive(&self, node: NodeId, record: &NodeRecord, mut problems: Problems) {
        let Some(fault) = &record.metadata_drive_fault else {
            return;
        };
        let location = self.locate_metadata_drive(node);
        let action = match fault {
            MetadataDriveFault::Failed { .. } => {
                format!("Replace {location}, and restart the node.")
            }
            MetadataDriveFault::Full => {
                format!("Delete files, add shards, or replace {location} with a larger drive.")
            }
            MetadataDriveFault::Damaged => {
                format!("If the damage lasts or recurs, replace {location}.")
            }
            MetadataDriveFault::DamagedLabel => {
                format!(
                    "Format or replace {location}, one node at a time. See operations/drives.md."
                )
            }
            MetadataDriveFault::UnusableLogMark { .. } => format!(
                "Make the directory of the log marks on {node} private and writable, and restart the node. See replication.md."
            ),
            MetadataDriveFault::Hung { .. } => {
                format!("Check the cable of {location}, and replace the drive if this lasts.")
            }
        };
        problems.add_problem(
            Health::Degraded,
            format!("the metadata drive of {node} {fault}"),
            action,
        );
    }

    fn check_drive_slots(&self, node: NodeId, record: &NodeRecord, mut problems: Problems) {
        for (drive, reason) in &record.drive_refusals {
            problems.add_problem(
                Health::Degraded,
                format!("{drive} of {node} is refused: {reason}"),
                format!(
                    "Delete {} from `data_drives`.",
                    self.locate_drive(node, *drive)
                ),
            );
        }
        for slot in &record.drive_slots {
            let is_in_map =
                (slot.drive).is_some_and(|drive| self.status.map.drives.contains_key(&drive));
            if let Some(reason) = slot.failure.as_ref().filter(|_| !is_in_map) {
                problems.add_problem(
                    Health::Healthy,
                    format!("{node} runs without {slot}: {reason}"),
                    format!("Check the path and the cable of {slot} in {node}."),
                );
            }
            if slot.hardware.is_write_cache_disabled {
                problems.add_problem(
                    Health::Healthy,
                    format!("the write cache of {slot} in {node} is disabled, which slows writes"),
                    format!("Enable the write cache of {slot} in {node}, and restart the node."),
                );
            }
        }
    }

    fn check_drive_report(&self, node: NodeId, report: &DriveReport, mut problems: Problems) {
        let DriveReport {
            drive,
            stall_seconds,
            failed_zone_count,
            rejected_write_count,
            ..
        } = *report;
        let locate = || self.locate_drive(node, drive);
        if stall_seconds > 0 {
            problems.add_problem(
                Health::Degraded,
                format!(
                    "{} has not completed a command for {stall_seconds} s",
                    locate()
                ),
                format!("Check the cable of {}, and the kernel's log.", locate()),
            );
        } else if (self.slow_start_times.get(&drive))
            .is_some_and(|&time| self.now >= time + MIN_SLOW_DURATION)
            && Some(report.seconds_per_byte) > self.status.usage.slow_seconds_per_byte
        {
            problems.add_problem(
                Health::Degraded,
                format!("{} is slow, so reads and writes avoid it", locate()),
                format!("Check the cable of {}. If it stays slow, retire it: `shinglefs drain --drive {:016x}`.", locate(), drive.0),
            );
        }
        if report.is_filesystem_full {
            problems.add_problem(
                Health::Degraded,
                format!(
                    "{} takes no writes, because the filesystem that holds it is full",
                    locate()
                ),
                format!("Free space in the filesystem that holds {}.", locate()),
            );
        }
        let error_count = report.read_error_count + report.write_error_count;
        if failed_zone_count > 0 || error_count > 0 {
            Problems(ProblemKind::Notice, problems.1).add_problem(
                Health::Healthy,
                format!("{} has {failed_zone_count} failed zones, and has failed {error_count} transfers", locate()),
                format!("If its errors grow, retire {}: `shinglefs drain --drive {:016x}`.", locate(), drive.0),
            );
        }
        if rejected_write_count > 0 {
            problems.add_problem(
                Health::Healthy,
                format!("{drive} of {node} has rejected {rejected_write_count} commands"),
                format!("Report a bug: {} has rejected commands.", locate()),
            );
        }
    }

    fn check_drive(&self, drive: DriveId, info: &DriveInfo, problems: &mut Vec<Problem>) {
        let (node, id) = (info.node, drive.0);
        if info.is_failed {
            let slot = (self.get_slots(node).iter()).find(|slot| slot.drive == Some(drive));
            let reason = (slot.and_then(|slot| slot.failure.as_ref()))
                .map_or(String::new(), |reason| format!(": {reason}"));
            let location = self.locate_drive(node, drive);
            let action = if self.may_need_failed_drives() {
                format!(
                    "Bring {location} back if you can. Do not erase it: its data may be needed."
                )
            } else {
                format!(
                    "Replace {location}, then run `shinglefs remove --drive {id:016x}`. The rebuild does not wait for this."
                )
            };
            let description = format!("{drive} of {node} has failed or is absent{reason}");
            Problems(ProblemKind::Drive, problems).add_problem(
                Health::Healthy,
                description,
                action,
            );
        } else if info.is_draining {
            Problems(ProblemKind::Notice, problems).add_problem(
                Health::Healthy,
                format!("{drive} of {node} is draining"),
                format!(
                    "Run `shinglefs drain --drive {id:016x} --wait` before you detach {}.",
                    self.locate_drive(node, drive)
                ),
            );
        }
    }

    /// Whether some data is unreadable, or whether that is not known.
    fn may_need_failed_drives(&self) -> bool {
        !self.status.outdated_shards.is_empty()
            || self.has_recent_drive_failure()
            || (self.status.usage)
                .sum_shards(|shard| shard.maintenance.unreadable_segment_count + shard.lost_bytes)
                > 0
    }

    fn check_groups(&self, mut problems: Problems) {
        if self.status.map.shards.is_empty() {
            problems.add_problem(
                Health::Unavailable,
                "no shard has been created yet",
                "Wait for `shinglefs create` to finish.",
            );
        }
        for report in &self.status.groups {
            let (group, healthy_count) = (report.group, report.healthy_voter_count);
            for description in report.describe_divergence() {
                problems.add_problem(
                    Health::Degraded,
                    description,
                    "Stop the writers, and verify the files before you erase a replica. Until then its shard keeps the space of all data that it had when the difference was found. Drain its node if that will not return. See operations/metadata-recovery.md.",
                );
            }
            let (health, description) = if report.leader.is_none() {
                (Health::Unavailable, format!("the {group} has no leader"))
            } else if !report.stall_duration.is_zero() {
                let seconds = report.stall_duration.as_secs();
                (
                    Health::Unavailable,
                    format!("the {group} has made no progress for {seconds} s"),
                )
            } else if healthy_count + report.divergent_voters.len() < VOTER_COUNT {
                (
                    Health::Degraded,
                    format!("the {group} has {healthy_count} of {VOTER_COUNT} healthy voters"),
                )
            } else {
                continue;
            };
            let is_working = |node: &NodeId| {
                (self.status.map.nodes.get(node))
                    .is_some_and(|info| info.liveness == NodeLiveness::Up)
                    && (self.nodes.get(node))
                        .is_some_and(|record| record.has_working_metadata_drive())
            };
            let is_cause_unknown = report.voters.iter().all(is_working);
            let suspects =
                (report.voters.iter()).filter(|node| is_cause_unknown || !is_working(node));
            let locations =
                Vec::from_iter(suspects.map(|&node| self.locate_metadata_drive(node))).join(", ");
            let mut action =
                format!("Check the processes and drives of these voters: {locations}.");
            if report.leader.is_none() {
                action +=
                    " Erase none. If three are lost for good, see operations/metadata-recovery.md.";
                let absent_voters = (report.voters.iter())
                    .filter_map(|node| self.status.map.nodes.get(node))
                    .filter(|info| info.liveness != NodeLiveness::Up);
                let addresses = Vec::from_iter(absent_voters.map(|info| info.address.to_string()));
                if !addresses.is_empty() {
                    action += &format!(
                        " A voter that is down may hold the only copy of a change. If none of them will return, run `shinglefs metadata recover --destroyed {}`.",
                        addresses.join(",")
                    );
                }
            }
            problems.add_problem(health, description, action);
        }
    }

    fn check_segments(&self, mut problems: Problems) {
        let usage = &self.status.usage;
        let unreadable_count = usage.sum_shards(|shard| shard.maintenance.unreadable_segment_count);
        if unreadable_count > 0 {
            problems.add_problem(
                Health::Unavailable,
                format!("{unreadable_count} segments lack more than two columns"),
                "Bring the missing drives back, and erase none of them. `shinglefs fsck` lists the affected files.",
            );
        }
        let lost_bytes = usage.sum_shards(|shard| shard.lost_bytes);
        if lost_bytes > 0 {
            problems.add_problem(
                Health::Unavailable,
                format!("{lost_bytes} bytes of files cannot be decoded"),
                "Restore or delete the files whose ranges `shinglefs fsck` lists. See operations/corruption.md.",
            );
        }
        if let count @ 1.. =
            usage.sum_shards(|shard| shard.maintenance.unrepairable_trash_segment_count)
        {
            problems.add_problem(
                Health::Healthy,
                format!(
                    "{count} segments of the trash have columns that cannot be rebuilt or moved"
                ),
                "Restore the deleted files that you need before you erase or remove a drive.",
            );
        }
        let wait_action = "Wait for the repair: `shinglefs wait-healthy`.";
        let degraded_count = self.status.degraded_segment_count;
        let unprotected_count =
            usage.sum_shards(|shard| shard.maintenance.unprotected_segment_count);
        if degraded_count > 0 {
            problems.add_problem(
                Health::Degraded,
                format!("{degraded_count} segments are degraded, and {unprotected_count} of them have no redundancy"),
                match unprotected_count {
                    0 => wait_action,
                    _ => "Stop no further node: some segments have no redundancy left.",
                },
            );
        } else if self.has_recent_drive_failure() {
            problems.add_problem(Health::Degraded, "a drive has just failed", wait_action);
        }
        for node in self.status.list_unverified_nodes() {
            problems.add_problem(
                Health::Degraded,
                format!("{node} is checking that its drives have their latest contents"),
                CHECK_ACTION,
            );
        }
        if let count @ 1.. = self.status.outdated_shards.len() {
            problems.add_problem(
                Health::Degraded,
                format!("the redundancy of the data in {count} shards is not known yet"),
                CHECK_ACTION,
            );
        }
    }

    fn check_racks(&self, mut problems: Problems) {
        let (usage, width) = (&self.status.usage, self.writable_nodes.full_width);
        let count = usage.sum_shards(|shard| shard.maintenance.rack_violation_segment_count);
        if count > 0 {
            problems.add_problem(
                Health::Degraded,
                format!("{count} segments have too many columns in one rack"),
                match usage.is_below_lower_watermark() {
                    true => "Stop no whole rack. The columns move once there is space: add drives to the smallest racks, or delete files. See operations/space.md.",
                    false => "Stop no whole rack until the columns have moved: `shinglefs wait-healthy`.",
                },
            );
        }
        if usage.rack_limited_bytes > usage.capacity_bytes / MAX_UNREPORTED_OVERHEAD_DIVISOR {
            problems.add_problem(
                Health::Healthy,
                format!("the racks are unequal, so {} bytes of the drives' capacity do not fit within the rack limit", usage.rack_limited_bytes),
                RACK_ACTION,
            );
        }
        if self.writable_nodes.rack_rule.get_limit().is_some()
            && let Some(rack) = super::availability::find_indispensable_rack(&self.status.map)
        {
            problems.add_problem(
                Health::Healthy,
                format!("the nodes outside rack {rack} are no majority"),
                "Add nodes to the other racks. Until then, the cluster stops while that rack is down.",
            );
        }
        let nodes = self.status.map.nodes.values();
        let rack_count = BTreeSet::from_iter(nodes.filter_map(|info| info.rack.as_ref())).len();
        if rack_count * PARITY_COLUMN_COUNT >= width
            && self.writable_nodes.rack_rule.get_limit().is_none()
        {
            let limit = self.writable_nodes.get_columns_per_rack(width);
            problems.add_problem(
                Health::Healthy,
                format!("some of the {rack_count} racks have under two usable nodes, so others hold up to {limit} columns of a segment"),
                "Add nodes to the smallest racks. Until then, the loss of a rack loses data.",
            );
        }
    }

    /// Returns why no segment is writable although bytes are available, and the operator's action.
    fn explain_space_wait(&self) -> (&'static str, &'static str) {
        let usage = &self.status.usage;
        if self.writable_nodes.absent_node_count > 0 {
            (
                "the empty zones are on absent nodes",
                "Start those nodes, run `shinglefs maintenance off` or `shinglefs drain` for them, or delete files. See operations/space.md.",
            )
        } else if !usage.slow_drives.is_empty() {
            (
                "the cleaner depends on slow drives",
                "Repair or `shinglefs drain` the slow drives, or delete files. See operations/space.md.",
            )
        } else if usage.is_rack_limited {
            ("a rack has no empty zone", RACK_ACTION)
        } else {
            ("the cleaner is behind", SPACE_ACTION)
        }
    }

    fn check_space(&self, mut problems: Problems) {
        let (usage, writable_count) = (&self.status.usage, self.writable_nodes.drives.len());
        if writable_count < MIN_COLUMN_COUNT {
            problems.add_problem(
                Health::Unavailable,
                format!("{writable_count} nodes have a writable drive, but writes need {MIN_COLUMN_COUNT}"),
                "Start nodes, end their maintenance, or add drives to them.",
            );
        }
        let action = match usage.is_rack_limited {
            true => RACK_ACTION,
            false => SPACE_ACTION,
        };
        let known_shards = (usage.shards.iter())
            .filter(|report| !self.status.unknown_shards.contains(&report.shard));
        for report in known_shards {
            let (shard, allocation) = (report.shard, &report.allocation);
            if report.is_full {
                problems.add_problem(
                    Health::Degraded,
                    format!("the {shard} is full, so new names in its directories may fail with ENOSPC"),
                    format!("Delete files of the {shard}, raise `shard_memory`, or enlarge its full metadata drives. See operations/space.md."),
                );
            }
            if allocation.has_refused_writes {
                problems.add_problem(
                    Health::Degraded,
                    format!("writes to the {shard} fail with ENOSPC"),
                    action,
                );
            } else if allocation.longest_wait > MAX_HEALTHY_WAIT {
                let (count, seconds) = (
                    allocation.waiting_request_count,
                    allocation.longest_wait.as_secs(),
                );
                let (cause, action) = self.explain_space_wait();
                problems.add_problem(
                    Health::Degraded,
                    format!(
                        "{count} writes to the {shard} have waited up to {seconds} s for space, because {cause}"
                    ),
                    action,
                );
            }
        }
        // Writers wait only once no segment is writable. A burst also takes the count this low for a moment.
        if usage.is_below_lower_watermark()
            && usage.sum_shards(|shard| shard.maintenance.reclaimable_zone_count) > 0
        {
            let (cause, action) = self.explain_space_wait();
            let (count, target) = (
                usage.writable_segment_count,
                usage.target_writable_segment_count,
            );
            problems.add_problem(
                Health::Healthy,
                format!(
                    "only {count} of a target of {target} segments are writable, because {cause}"
                ),
                action,
            );
        }
        if usage.available_bytes() < MIN_HEALTHY_AVAILABLE_BYTES.min(usage.capacity_bytes / 100) {
            problems.add_problem(Health::Degraded, "the cluster is full", action);
        } else if usage.capacity_bytes > 0 && !self.status.can_rebuild_largest_node {
            problems.add_problem(
                Health::Healthy,
                "the free space would not cover the rebuild of the largest node",
                action,
            );
        }
    }
}
