//! Faults of up to two nodes during a checkpoint or a restore.

use std::fmt;
use std::num::NonZeroUsize;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::Serialize;
use shinglefs_protocol::InodeId;

use crate::admin::{Admin, ClusterStatus, DriveFault};
use crate::checkpoint_store::StartHook;
use crate::harness::Harness;
use crate::parallel::{StopFlag, run_threads};
use crate::settings::{Settings, SetupArguments, parse_seconds};
use crate::shape::sample_log_uniform;

const LEADER_TIMEOUT: Duration = Duration::from_secs(30);
const MIN_FLAP_PERIOD: Duration = Duration::from_millis(100);
const MAX_FLAP_PERIOD: Duration = Duration::from_secs(10);
const MAX_LEAD_MS: u64 = 3000;

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
enum FaultKind {
    /// SIGKILL the node
    Kill,
    /// SIGSTOP the node, so that it is silent and its connections stay open
    Pause,
    /// Slow the node's data drives, from before the barrier
    Slow,
    /// Slow the node's metadata drive, from before the barrier
    SlowMetadata,
    /// Pause the node for half of each period, from before the barrier
    Flap,
    /// Fail the node's first data drive
    DeadDrive,
    /// Fail the node's metadata drive
    DeadMetadata,
    /// Block the node's traffic with all mounts and nodes
    Partition,
    /// Block its traffic with the mounts
    PartitionMounts,
    /// Block its traffic with the other nodes
    PartitionNodes,
    /// Block all of it for half of each period
    FlapLink,
    /// Delay what the node receives
    SlowLink,
    /// Drop packets that the node receives
    LossyLink,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
enum FaultTarget {
    /// A random node that is neither of the two leaders
    Node,
    /// The metadata leader of the checkpoint's directory
    ShardLeader,
    /// The leader of the cluster map
    MapLeader,
}

#[derive(Debug, clap::Args)]
#[command(next_help_heading = "Faults")]
pub struct FaultArguments {
    /// Inject faults during a round, and clear them after its verification. Each faulty node gets
    /// a random one of these kinds
    #[arg(long = "fault", value_name = "KINDS", value_delimiter = ',')]
    kinds: Vec<FaultKind>,
    /// Nodes that are faulty at once
    #[arg(long, value_name = "COUNT", default_value_t = 1, requires = "kinds")]
    #[arg(value_parser = clap::value_parser!(u8).range(1..=2))]
    fault_count: u8,
    /// Each fault hits a random one of these targets
    #[arg(long = "fault-target", value_name = "TARGETS", value_delimiter = ',')]
    #[arg(default_value = "node", requires = "kinds")]
    targets: Vec<FaultTarget>,
    /// Node that gets the first fault
    #[arg(long, value_name = "INDEX", requires = "kinds")]
    fault_node: Option<usize>,
    /// Give the first fault to the target `shard-leader`
    #[arg(long, requires = "kinds", conflicts_with = "fault_node")]
    fault_leader: bool,
    /// Rounds that get faults, counted from 1 [default: the middle one]
    #[arg(long, value_name = "NUMBERS", value_delimiter = ',')]
    #[arg(requires = "kinds")]
    fault_checkpoints: Vec<usize>,
    /// Give faults to each round whose number is a multiple of this
    #[arg(long, value_name = "COUNT", requires = "kinds")]
    #[arg(conflicts_with = "fault_checkpoints")]
    fault_every: Option<NonZeroUsize>,
    /// Slowdown of a slow drive [default: random, from 3 to 400]
    #[arg(long, value_name = "FACTOR", requires = "kinds")]
    fault_factor: Option<std::num::NonZeroU16>,
    /// Period of a flapping node [default: random, from 0.1 to 10]
    #[arg(long, value_name = "SECONDS", value_parser = parse_seconds, requires = "kinds")]
    fault_period: Option<Duration>,
    /// Delay of a slow link [default: random, from 6 to 800]
    #[arg(long, value_name = "MILLISECONDS", requires = "kinds")]
    #[arg(value_parser = clap::value_parser!(u16).range(1..=60_000))]
    fault_delay_ms: Option<u16>,
    /// Loss of a lossy link [default: random, from 1 to 30]
    #[arg(long, value_name = "PERCENT", requires = "kinds")]
    #[arg(value_parser = clap::value_parser!(u8).range(1..=90))]
    fault_loss: Option<u8>,
    /// Lengthen every round trip by this much, in all rounds
    #[arg(long, value_name = "MILLISECONDS", default_value_t = 0)]
    #[arg(value_parser = clap::value_parser!(u16).range(..=1000))]
    round_trip_ms: u16,
}

#[derive(Clone, Copy, Debug, Serialize)]
#[serde(tag = "kind", rename_all = "kebab-case")]
enum Fault {
    Kill,
    Pause,
    Slow {
        factor: u32,
    },
    SlowMetadata {
        factor: u32,
    },
    /// It starts at least `lead_ms` before the barrier, which therefore has a random phase.
    Flap {
        period_ms: u64,
        lead_ms: u64,
    },
    DeadDrive,
    DeadMetadata,
    Partition,
    PartitionMounts,
    PartitionNodes,
    FlapLink {
        period_ms: u64,
    },
    SlowLink {
        delay_ms: u16,
    },
    LossyLink {
        percent: u8,
    },
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct NodeFault {
    #[serde(flatten)]
    fault: Fault,
    node: usize,
    is_shard_leader: bool,
    is_map_leader: bool,
    /// For a fault of a link or a dead drive: see [`Self::get_lead`].
    #[serde(skip)]
    lead_ms: Option<u64>,
    /// The delay that the node's link has without the fault.
    #[serde(skip)]
    round_trip_ms: u16,
}

impl fmt::Display for NodeFault {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let role = match (self.is_shard_leader, self.is_map_leader) {
            (true, true) => " (shard and map leader)",
            (true, false) => " (shard leader)",
            (false, true) => " (map leader)",
            (false, false) => "",
        };
        write!(formatter, "{:?} on node {}{role}", self.fault, self.node)?;
        (self.get_lead()).map_or(Ok(()), |lead| write!(formatter, " {lead:?} earlier"))
    }
}

impl FaultArguments {
    /// Applies `--round-trip-ms` to all nodes.
    pub fn set_round_trip(&self, harness: &Harness) -> Result<()> {
        match self.round_trip_ms {
            0 => Ok(()),
            delay_ms => set_link_fault(harness.require_cluster()?.admin(), delay_ms, Vec::new()),
        }
    }

    /// Returns the numbers of the rounds that get faults.
    pub fn list_faulty_rounds(
        &self,
        count: usize,
        setup: &SetupArguments,
        settings: &Settings,
    ) -> Result<Vec<usize>> {
        ensure!(
            self.round_trip_ms == 0
                || settings.cluster.has_timing_model() && setup.existing_mounts.is_empty(),
            "--round-trip-ms needs a profile with HDD timing, and a cluster that the benchmark starts"
        );
        if self.kinds.is_empty() {
            return Ok(Vec::new());
        }
        let numbers = match (self.fault_every, self.fault_checkpoints.as_slice()) {
            (Some(step), _) => (step.get()..=count.max(step.get()))
                .step_by(step.get())
                .collect(),
            (None, []) => vec![count / 2 + 1],
            (None, numbers) => numbers.to_vec(),
        };
        ensure!(
            numbers.iter().all(|number| (2..=count).contains(number)),
            "--fault-checkpoints is {numbers:?}, expected numbers from 2 to the number of rounds \
             ({count}): the fault is timed from an earlier round"
        );
        let (node, node_count) = (self.fault_node.unwrap_or(0), settings.cluster.node_count);
        ensure!(
            node < node_count,
            "--fault-node is {node}, expected an index below {node_count}"
        );
        let period = self.fault_period.unwrap_or(MIN_FLAP_PERIOD);
        ensure!(
            (MIN_FLAP_PERIOD..=MAX_FLAP_PERIOD).contains(&period),
            "--fault-period is {period:?}, expected {MIN_FLAP_PERIOD:?} to {MAX_FLAP_PERIOD:?}"
        );
        let needs_signal =
            |kind: &FaultKind| matches!(kind, FaultKind::Kill | FaultKind::Pause | FaultKind::Flap);
        ensure!(
            setup.existing_mounts.is_empty()
                || setup.emulated_drives && !self.kinds.iter().any(needs_signal),
            "--fault with --mount needs --emulated-drives, and excludes kill, pause and flap"
        );
        let needs_timing = |kind: &FaultKind| {
            use FaultKind::{DeadDrive, DeadMetadata, Flap, Kill, Pause};
            !matches!(kind, Kill | Pause | Flap | DeadDrive | DeadMetadata)
        };
        ensure!(
            !self.kinds.iter().any(needs_timing) || settings.cluster.has_timing_model(),
            "--fault slow, slow-metadata and those of links need a profile with HDD timing"
        );
        Ok(numbers)
    }

    /// Draws the faults of a round whose first job uses `directory`.
    pub fn draw_faults(
        &self,
        harness: &Harness,
        directory: &Path,
        seed: u64,
    ) -> Result<Vec<NodeFault>> {
        let leaders = find_leaders(harness, directory)?;
        Ok(self.assign_faults(harness.settings.cluster.node_count, leaders, seed))
    }

    fn assign_faults(&self, node_count: usize, leaders: [usize; 2], seed: u64) -> Vec<NodeFault> {
        let [shard_leader, map_leader] = leaders;
        let mut faults: Vec<NodeFault> = Vec::new();
        for index in 0..self.fault_count {
            // Each fault has its own stream, so its parameters do not depend on who leads.
            let mut random = ChaCha8Rng::seed_from_u64(seed);
            random.set_stream(1 + u64::from(index));
            let fault = self.draw_fault(&mut random);
            let is_healthy = |node: &usize| faults.iter().all(|fault| fault.node != *node);
            let preferred_node = match self.targets.choose(&mut random) {
                _ if index == 0 && self.fault_node.is_some() => self.fault_node,
                _ if index == 0 && self.fault_leader => Some(shard_leader),
                Some(FaultTarget::ShardLeader) => Some(shard_leader),
                Some(FaultTarget::MapLeader) => Some(map_leader),
                _ => None,
            };
            let other_nodes = (0..node_count).filter(|node| !leaders.contains(node));
            let node = (preferred_node.filter(is_healthy))
                .or_else(|| other_nodes.filter(is_healthy).choose(&mut random))
                .expect("a cluster has at least five nodes");
            let lead_ms = (random.random::<bool>()).then(|| random.random_range(0..MAX_LEAD_MS));
            faults.push(NodeFault {
                fault,
                node,
                is_shard_leader: node == shard_leader,
                is_map_leader: node == map_leader,
                lead_ms,
                round_trip_ms: self.round_trip_ms,
            });
        }
        faults
    }

    fn draw_fault(&self, random: &mut impl Rng) -> Fault {
        let factor = sample_log_uniform(3.0, 400.0, random).round() as u32;
        let factor = self
            .fault_factor
            .map_or(factor, |factor| factor.get().into());
        let [min, max] = [MIN_FLAP_PERIOD, MAX_FLAP_PERIOD].map(|period| period.as_secs_f64());
        let period = Duration::from_secs_f64(sample_log_uniform(min, max, random));
        let period_ms = self.fault_period.unwrap_or(period).as_millis() as u64;
        match self.kinds.choose(random).expect("--fault is given") {
            FaultKind::Kill => Fault::Kill,
            FaultKind::Pause => Fault::Pause,
            FaultKind::Slow => Fault::Slow { factor },
            FaultKind::SlowMetadata => Fault::SlowMetadata { factor },
            FaultKind::Flap => Fault::Flap {
                period_ms,
                lead_ms: random.random_range(0..MAX_FLAP_PERIOD.as_millis() as u64),
            },
            FaultKind::DeadDrive => Fault::DeadDrive,
            FaultKind::DeadMetadata => Fault::DeadMetadata,
            FaultKind::Partition => Fault::Partition,
            FaultKind::PartitionMounts => Fault::PartitionMounts,
            FaultKind::PartitionNodes => Fault::PartitionNodes,
            FaultKind::FlapLink => Fault::FlapLink { period_ms },
            FaultKind::SlowLink => Fault::SlowLink {
                delay_ms: (self.fault_delay_ms)
                    .unwrap_or(sample_log_uniform(6.0, 800.0, random).round() as u16),
            },
            FaultKind::LossyLink => Fault::LossyLink {
                percent: (self.fault_loss)
                    .unwrap_or(sample_log_uniform(1.0, 30.0, random).round() as u8),
            },
        }
    }
}

impl NodeFault {
    /// Returns how long before the barrier the fault starts, or `None` if it starts during the round.
    fn get_lead(self) -> Option<Duration> {
        match self.fault {
            Fault::Kill | Fault::Pause => None,
            Fault::Slow { .. } | Fault::SlowMetadata { .. } => Some(0),
            Fault::Flap { lead_ms, .. } => Some(lead_ms),
            _ => self.lead_ms,
        }
        .map(Duration::from_millis)
    }

    /// Returns the drives that have the fault, as `drive-fault` names them.
    fn list_drive_faults(self, harness: &Harness) -> Vec<(String, DriveFault)> {
        let (data_drives, metadata) = (
            0..harness.settings.cluster.drives_per_node,
            "metadata".to_owned(),
        );
        match self.fault {
            Fault::Slow { factor } => Vec::from_iter(
                data_drives.map(|drive| (drive.to_string(), DriveFault::Slow { factor })),
            ),
            Fault::SlowMetadata { factor } => vec![(metadata, DriveFault::Slow { factor })],
            Fault::DeadDrive => vec![("0".to_owned(), DriveFault::Dead)],
            Fault::DeadMetadata => vec![(metadata, DriveFault::Dead)],
            _ => Vec::new(),
        }
    }

    /// Returns the options of `link-fault`.
    fn list_link_options(self) -> Vec<String> {
        let block_peers = |peers| format!("--partition={peers}");
        match self.fault {
            Fault::Partition => vec![block_peers("mounts,nodes")],
            Fault::PartitionMounts => vec![block_peers("mounts")],
            Fault::PartitionNodes => vec![block_peers("nodes")],
            Fault::FlapLink { period_ms } => {
                vec![
                    block_peers("mounts,nodes"),
                    format!("--period={period_ms}ms"),
                ]
            }
            Fault::SlowLink { delay_ms } => vec![format!("--delay={delay_ms}ms")],
            Fault::LossyLink { percent } => vec![format!("--loss={percent}")],
            _ => Vec::new(),
        }
    }

    fn set_link_fault(self, harness: &Harness, mut options: Vec<String>) -> Result<()> {
        options.push(format!("--node={}", self.node));
        set_link_fault(harness.require_admin()?, self.round_trip_ms, options)
    }

    /// Injects the fault. For a flapping node, it returns once `stop` is set.
    fn inject_fault(self, harness: &Harness, stop: &StopFlag) -> Result<()> {
        while let Fault::Flap { period_ms, .. } = self.fault
            && !stop.is_set()
        {
            let half_period = Duration::from_millis(period_ms) / 2;
            harness.require_cluster()?.pause_node(self.node)?;
            stop.sleep_until(Instant::now() + half_period);
            harness.require_cluster()?.resume_node(self.node)?;
            stop.sleep_until(Instant::now() + half_period);
        }
        for (drive, fault) in self.list_drive_faults(harness) {
            harness
                .require_admin()?
                .set_drive_fault(self.node, drive, fault)?;
        }
        match (self.fault, self.list_link_options()) {
            (Fault::Kill, _) => harness.require_cluster()?.kill_node(self.node),
            (Fault::Pause, _) => harness.require_cluster()?.pause_node(self.node),
            (_, options) if options.is_empty() => Ok(()),
            (_, options) => self.set_link_fault(harness, options),
        }
    }

    /// Ends any fault but a kill.
    fn clear_fault(self, harness: &Harness) -> Result<()> {
        if matches!(self.fault, Fault::Pause) {
            harness.require_cluster()?.resume_node(self.node)?;
        }
        for (drive, _) in self.list_drive_faults(harness) {
            harness
                .require_admin()?
                .set_drive_fault(self.node, drive, DriveFault::Clear)?;
        }
        if self.list_link_options().is_empty() {
            return Ok(());
        }
        self.set_link_fault(harness, Vec::new())
    }
}

fn set_link_fault(admin: &Admin, round_trip_ms: u16, mut options: Vec<String>) -> Result<()> {
    options.push(format!("--request-delay={round_trip_ms}ms"));
    let options = Vec::from_iter(options.iter().map(String::as_str));
    admin.run_subcommand("link-fault", &options).map(drop)
}

/// Runs `work` under `faults`. Its hook injects those without a lead `signal_delay` after the barrier.
pub fn run_with_faults<T>(
    harness: &Harness,
    faults: &[NodeFault],
    signal_delay: Duration,
    work: impl FnOnce(StartHook) -> Result<T>,
) -> Result<T> {
    let stop = &StopFlag::default();
    let inject_faults = |is_selected: fn(&NodeFault) -> bool| {
        let faults = Vec::from_iter(faults.iter().copied().filter(is_selected));
        run_threads(faults.len(), stop, |index| {
            faults[index].inject_fault(harness, stop)
        })
        .map(drop)
    };
    let inject_late_faults = |start: Instant| {
        std::thread::sleep(signal_delay.saturating_sub(start.elapsed()));
        inject_faults(|fault| fault.get_lead().is_none())?;
        if faults.iter().any(|fault| fault.get_lead().is_none()) {
            // A command can take longer than the rest of the round.
            eprintln!(
                "injected faults until {:.3?} after the barrier",
                start.elapsed()
            );
        }
        Ok(())
    };
    inject_faults(|fault| {
        fault.get_lead().is_some() && !matches!(fault.fault, Fault::Flap { .. })
    })?;
    let output = std::thread::scope(|scope| {
        let flapping =
            scope.spawn(|| inject_faults(|fault| matches!(fault.fault, Fault::Flap { .. })));
        let leads = faults.iter().filter_map(|fault| fault.get_lead());
        std::thread::sleep(leads.max().unwrap_or_default());
        let output = work(&inject_late_faults);
        stop.set();
        flapping
            .join()
            .expect("a fault thread panicked")
            .and(output)
    })?;
    (faults.iter()).try_for_each(|fault| fault.clear_fault(harness))?;
    for fault in faults
        .iter()
        .filter(|fault| matches!(fault.fault, Fault::Kill))
    {
        harness.require_cluster()?.start_missing_processes()?;
        if fault.round_trip_ms > 0 {
            fault.set_link_fault(harness, Vec::new())?;
        }
    }
    Ok(output)
}

/// Returns the nodes that lead the metadata shard of `directory` and the cluster map.
fn find_leaders(harness: &Harness, directory: &Path) -> Result<[usize; 2]> {
    let shard = InodeId(directory.metadata()?.ino()).shard();
    let get_leaders = |status: &ClusterStatus| {
        let shard_status = status
            .shards
            .iter()
            .find(|status| status.shard == shard.0)?;
        Some([shard_status.leader?, status.cluster_map.leader?])
    };
    let status = harness
        .require_admin()?
        .wait_for_status(LEADER_TIMEOUT, |status| get_leaders(status).is_some())
        .with_context(|| format!("{shard} or the cluster map has no leader"))?;
    Ok(get_leaders(&status).expect("the condition held"))
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use clap::Parser;

    use super::*;

    #[derive(Parser)]
    struct CommandLine {
        #[command(flatten)]
        faults: FaultArguments,
    }

    #[test]
    fn seeded_faults_hit_two_distinct_nodes_and_cover_every_kind_and_target() {
        let words = "bench --fault kill,pause,slow,slow-metadata,flap --fault-count 2 \
                     --fault-target node,shard-leader,map-leader";
        let arguments = CommandLine::parse_from(words.split_whitespace()).faults;
        let mut combinations = BTreeSet::new();
        for seed in 0..100 {
            let draw_faults = || serde_json::json!(arguments.assign_faults(5, [1, 3], seed));
            let faults = draw_faults();
            assert_eq!(faults, draw_faults());
            assert_ne!(faults[0]["node"], faults[1]["node"]);
            let fields = ["kind", "is_shard_leader", "is_map_leader"];
            combinations.insert(fields.map(|field| faults[1][field].to_string()));
        }
        assert_eq!(combinations.len(), 15);
    }
}
