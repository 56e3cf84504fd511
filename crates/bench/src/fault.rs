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

use crate::admin::{ClusterStatus, DriveFault};
use crate::checkpoint_store::StartHook;
use crate::local_cluster::LocalCluster;
use crate::parallel::{StopFlag, run_threads};
use crate::settings::{Settings, SetupArguments, parse_seconds};
use crate::shape::sample_log_uniform;

const LEADER_TIMEOUT: Duration = Duration::from_secs(30);
const MIN_FLAP_PERIOD: Duration = Duration::from_millis(100);
const MAX_FLAP_PERIOD: Duration = Duration::from_secs(10);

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
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct NodeFault {
    #[serde(flatten)]
    fault: Fault,
    node: usize,
    is_shard_leader: bool,
    is_map_leader: bool,
}

impl fmt::Display for NodeFault {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let role = match (self.is_shard_leader, self.is_map_leader) {
            (true, true) => " (shard and map leader)",
            (true, false) => " (shard leader)",
            (false, true) => " (map leader)",
            (false, false) => "",
        };
        write!(formatter, "{:?} on node {}{role}", self.fault, self.node)
    }
}

impl FaultArguments {
    /// Returns the numbers of the rounds that get faults.
    pub fn list_faulty_rounds(
        &self,
        count: usize,
        setup: &SetupArguments,
        settings: &Settings,
    ) -> Result<Vec<usize>> {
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
        ensure!(
            setup.existing_mounts.is_empty(),
            "--fault needs a cluster that the benchmark starts, not --mount"
        );
        let is_slow = |kind: &FaultKind| matches!(kind, FaultKind::Slow | FaultKind::SlowMetadata);
        ensure!(
            !self.kinds.iter().any(is_slow) || settings.cluster.has_timing_model(),
            "--fault slow and slow-metadata need a profile with HDD timing"
        );
        Ok(numbers)
    }

    /// Draws the faults of a round whose first job uses `directory`.
    pub fn draw_faults(
        &self,
        cluster: &LocalCluster,
        directory: &Path,
        seed: u64,
    ) -> Result<Vec<NodeFault>> {
        let leaders = find_leaders(cluster, directory)?;
        Ok(self.assign_faults(cluster.options().node_count, leaders, seed))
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
            faults.push(NodeFault {
                fault,
                node,
                is_shard_leader: node == shard_leader,
                is_map_leader: node == map_leader,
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
        }
    }
}

impl NodeFault {
    fn set_slowdown(self, cluster: &LocalCluster, is_slow: bool) -> Result<()> {
        let data_drives = 0..cluster.options().drives_per_node;
        let (drives, factor): (Vec<String>, _) = match self.fault {
            Fault::Slow { factor } => {
                (data_drives.map(|drive| drive.to_string()).collect(), factor)
            }
            Fault::SlowMetadata { factor } => (vec!["metadata".to_owned()], factor),
            _ => return Ok(()),
        };
        let fault = match is_slow {
            true => DriveFault::Slow { factor },
            false => DriveFault::Clear,
        };
        (drives.iter())
            .try_for_each(|drive| cluster.admin().set_drive_fault(self.node, drive, fault))
    }

    fn flap_until(self, cluster: &LocalCluster, stop: &StopFlag) -> Result<()> {
        while let Fault::Flap { period_ms, .. } = self.fault
            && !stop.is_set()
        {
            let half_period = Duration::from_millis(period_ms) / 2;
            cluster.pause_node(self.node)?;
            stop.sleep_until(Instant::now() + half_period);
            cluster.resume_node(self.node)?;
            stop.sleep_until(Instant::now() + half_period);
        }
        Ok(())
    }
}

/// Runs `work` under `faults`. Its hook kills or pauses nodes `signal_delay` after the barrier.
pub fn run_with_faults<T>(
    cluster: &LocalCluster,
    faults: &[NodeFault],
    signal_delay: Duration,
    work: impl FnOnce(StartHook) -> Result<T>,
) -> Result<T> {
    let send_signals = |start: Instant| {
        std::thread::sleep(signal_delay.saturating_sub(start.elapsed()));
        faults.iter().try_for_each(|fault| match fault.fault {
            Fault::Kill => cluster.kill_node(fault.node),
            Fault::Pause => cluster.pause_node(fault.node),
            _ => Ok(()),
        })
    };
    let leads_ms = faults.iter().map(|fault| match fault.fault {
        Fault::Flap { lead_ms, .. } => lead_ms,
        _ => 0,
    });
    (faults.iter()).try_for_each(|fault| fault.set_slowdown(cluster, true))?;
    let stop = StopFlag::default();
    let output = std::thread::scope(|scope| {
        let flap_node = |index: usize| faults[index].flap_until(cluster, &stop);
        let stop = &stop;
        let flapping = scope.spawn(move || run_threads(faults.len(), stop, flap_node));
        std::thread::sleep(Duration::from_millis(leads_ms.max().unwrap_or(0)));
        let output = work(&send_signals);
        stop.set();
        flapping
            .join()
            .expect("a fault thread panicked")
            .and(output)
    })?;
    for fault in faults
        .iter()
        .filter(|fault| matches!(fault.fault, Fault::Pause))
    {
        cluster.resume_node(fault.node)?;
    }
    if faults
        .iter()
        .any(|fault| matches!(fault.fault, Fault::Kill))
    {
        cluster.start_missing_processes()?;
    }
    (faults.iter()).try_for_each(|fault| fault.set_slowdown(cluster, false))?;
    Ok(output)
}

/// Returns the nodes that lead the metadata shard of `directory` and the cluster map.
fn find_leaders(cluster: &LocalCluster, directory: &Path) -> Result<[usize; 2]> {
    let shard = InodeId(directory.metadata()?.ino()).shard();
    let get_leaders = |status: &ClusterStatus| {
        let shard_status = status
            .shards
            .iter()
            .find(|status| status.shard == shard.0)?;
        Some([shard_status.leader?, status.cluster_map.leader?])
    };
    let status = (cluster.admin())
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
