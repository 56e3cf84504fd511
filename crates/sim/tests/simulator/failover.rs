//! How long clients wait for a leader that dies, stutters or is slow, in virtual time.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use shinglefs_protocol::InodeId;
use shinglefs_sim::files::{create_path, describe_inode, remove_path};
use shinglefs_sim::{Cluster, ClusterOptions};
use shinglefs_zone::DeviceGeometry;
use tokio::time::Instant;

use crate::fixture::{get_log_level, get_seed};
use crate::metadata_drives::{ROOT_GROUP, fetch_group_report, fetch_status, list_voters};

const MAX_FAILOVER_DURATION: Duration = Duration::from_millis(700);
/// With the interval since the last heartbeat, such a pause can outlast the lease.
const MIN_LONG_PAUSE_MS: u64 = 270;
const HANDOVER_EVENT: &str = "an unfit leader has handed over";

/// The durations of the completed calls to the root's shard.
#[derive(Clone, Default)]
struct Latencies(Arc<Mutex<Vec<Duration>>>);

impl Latencies {
    fn start_callers(cluster: &mut Cluster, caller_count: usize) -> Self {
        let latencies = Self::default();
        for index in 0..caller_count {
            let (latencies, path) = (latencies.clone(), create_path(InodeId::ROOT, index));
            let run_calls = async move |client: shinglefs_client::Client| {
                for is_creation in [true, false].into_iter().cycle() {
                    let start_time = Instant::now();
                    let result = match is_creation {
                        true => (client
                            .create_symlink(describe_inode(&path), "a".into())
                            .await)
                            .map(drop),
                        false => remove_path(&client, &path, false).await,
                    };
                    assert_eq!(result, Ok(()));
                    latencies.0.lock().push(start_time.elapsed());
                }
            };
            cluster.run_on_client(0, async |client| {
                drop(tokio::spawn(async move { run_calls(client).await }))
            });
        }
        latencies
    }

    /// Returns the longest since the previous call.
    fn take_max(&self) -> Duration {
        self.0.lock().drain(..).max().unwrap_or(Duration::MAX)
    }
}

#[derive(Clone, Copy, Debug)]
enum LeaderFault {
    Kill,
    PowerLoss,
    /// Nothing reaches the node, but it still sends.
    InboundPartition,
    /// Each value is the milliseconds with the fault, and then those without it.
    Pauses(u64, u64),
    Partitions(u64, u64),
    /// Each value is a delay in milliseconds.
    SlowDrive(u64),
    SlowLink(u64),
}

impl LeaderFault {
    fn run_for(self, cluster: &mut Cluster, node: usize, duration: Duration) {
        let name = cluster.hosts[node].name.clone();
        match self {
            Self::Kill => cluster.kill_process(node),
            Self::PowerLoss => cluster.cut_power(node),
            Self::InboundPartition => (cluster.hosts.iter())
                .for_each(|host| cluster.network.partition_one_way(&host.name, &name)),
            Self::SlowDrive(delay_ms) => {
                cluster.hosts[node].drives[0]
                    .pending_faults
                    .lock()
                    .extra_flush_latency_ms = delay_ms
            }
            Self::SlowLink(delay_ms) => cluster
                .network
                .set_host_delay(&name, Duration::from_millis(delay_ms)),
            Self::Pauses(..) | Self::Partitions(..) => {}
        }
        for time_ms in 0..duration.as_millis() as u64 {
            match self {
                Self::Pauses(down_ms, up_ms) => {
                    cluster.set_paused(node, time_ms % (down_ms + up_ms) < down_ms)
                }
                Self::Partitions(down_ms, up_ms) => match time_ms % (down_ms + up_ms) {
                    0 => cluster.network.isolate_host(&name),
                    phase_ms if phase_ms == down_ms => cluster.network.heal_host(&name),
                    _ => {}
                },
                _ => {}
            }
            cluster.run_step();
        }
    }
}

fn start_cluster(seed: u64, shard_count: u16) -> Cluster {
    let options = ClusterOptions {
        node_count: 6,
        shard_count,
        // A write and a flush then take as long as on a hard disk.
        max_drive_latency_ms: 5,
        log_level: get_log_level(),
        ..ClusterOptions::default()
    };
    Cluster::start(seed, options)
}

#[test]
fn failover_takes_less_than_700_ms() {
    use LeaderFault::*;
    for fault in [Kill, PowerLoss, Pauses(10_000, 1), InboundPartition] {
        let mut durations = Vec::from_iter((0..8).map(|seed| {
            let mut cluster = start_cluster(seed, 1);
            let latencies = Latencies::start_callers(&mut cluster, 4);
            let voters = list_voters(&mut cluster, ROOT_GROUP);
            cluster.run_for(Duration::from_millis(2000 + 17 * seed));
            latencies.take_max();
            if seed % 2 == 1 {
                cluster.cut_power(voters[1 + seed as usize / 2 % 4]);
            }
            fault.run_for(&mut cluster, voters[0], Duration::from_secs(6));
            latencies.take_max()
        }));
        durations.sort();
        println!("{fault:?}: {durations:?}");
        let is_expected =
            |duration| (Duration::from_millis(200)..MAX_FAILOVER_DURATION).contains(duration);
        assert!(durations.iter().all(is_expected));
    }
}

#[test]
fn slow_or_stuttering_leader_is_replaced_and_does_not_return() {
    use LeaderFault::*;
    let mut generator = ChaCha8Rng::seed_from_u64(1);
    let mut faults = vec![Pauses(900, 50), Pauses(90, 10), SlowDrive(60), SlowLink(60)];
    for _ in 0..2 {
        let mut draw_ms =
            |max_ms: f64| generator.random_range(120f64.ln()..max_ms.ln()).exp() as u64;
        let [pause_ms, partition_ms] = [(); 2].map(|()| draw_ms(5000.0));
        faults.extend([
            Pauses(draw_ms(380.0), 50),
            Partitions(draw_ms(380.0), 50),
            Pauses(pause_ms, pause_ms),
            Partitions(partition_ms, partition_ms),
            SlowDrive(draw_ms(2000.0)),
            SlowLink(draw_ms(1000.0)),
        ]);
    }
    for (seed, fault) in (0..).zip(faults) {
        // With one group for each node, the balancer selects the faulty node after 30 s.
        let (shard_count, later_seconds) = match fault {
            Pauses(90, 10) => (5, 40),
            SlowLink(60) => (5, 70),
            _ => (1, 10),
        };
        let mut cluster = start_cluster(seed, shard_count);
        let latencies = Latencies::start_callers(&mut cluster, 1);
        cluster.run_for(Duration::from_secs(3));
        let node = list_voters(&mut cluster, ROOT_GROUP)[0];
        latencies.take_max();
        fault.run_for(&mut cluster, node, Duration::from_secs(5));
        let first_latency = latencies.take_max();
        fault.run_for(&mut cluster, node, Duration::from_secs(later_seconds));
        let later_latency = latencies.take_max();
        println!("{fault:?}: {first_latency:?} in the first 5 s, then {later_latency:?}");
        assert!(first_latency < Duration::from_millis(1500));
        assert!(later_latency < Duration::from_millis(60));
        if matches!(fault, SlowDrive(60)) {
            assert_ne!(cluster.observer.get_event_count(HANDOVER_EVENT), 0);
        }
    }
}

#[test]
fn load_and_short_pauses_cause_no_election() {
    let options = ClusterOptions {
        node_count: 6,
        max_network_latency_ms: 10,
        max_drive_latency_ms: 20,
        metadata_geometry: DeviceGeometry {
            zone_count: 64,
            zone_size_bytes: 1 << 20,
            max_open_zone_count: 8,
        },
        ..ClusterOptions::default()
    };
    let mut cluster = Cluster::start(1, options);
    let list_terms = |cluster: &mut Cluster| {
        Vec::from_iter(
            fetch_status(cluster)
                .groups
                .iter()
                .map(|report| report.term),
        )
    };
    let terms = list_terms(&mut cluster);
    let latencies = Latencies::start_callers(&mut cluster, 64);
    let mut generator = ChaCha8Rng::seed_from_u64(1);
    for node in (0..6).cycle().take(30) {
        let pause_ms = generator.random_range(0..250);
        LeaderFault::Pauses(pause_ms, 1000).run_for(&mut cluster, node, Duration::from_secs(1));
    }
    assert!(latencies.take_max() < MAX_FAILOVER_DURATION);
    assert_eq!(list_terms(&mut cluster), terms);
}

#[test]
fn elections_become_rare_if_all_voters_pause_for_longer_than_the_lease() {
    let mut cluster = start_cluster(1, 1);
    let latencies = Latencies::start_callers(&mut cluster, 1);
    let mut generator = ChaCha8Rng::seed_from_u64(1);
    let node_count = cluster.hosts.len();
    for _ in 0..200 {
        for node in 0..node_count {
            cluster.set_paused(node, generator.random_bool(0.3));
        }
        cluster.run_for(Duration::from_millis(500));
        (0..node_count).for_each(|node| cluster.set_paused(node, false));
        cluster.run_for(Duration::from_millis(100));
    }
    assert!(latencies.take_max() < Duration::from_secs(4));
    cluster.run_for(Duration::from_secs(5));
    let term = fetch_group_report(&mut cluster, ROOT_GROUP).term;
    // A fixed election timeout gives over 50.
    assert!(term < 40, "{term} terms in two minutes");
}

/// A machine whose hypervisor takes 20% to 70% of its CPU time in bursts, for a third of the time.
#[derive(Clone, Default)]
struct CpuContention {
    /// Zero between the bursts.
    lost_fraction: f64,
    phase_end_ms: u64,
    slice_end_ms: u64,
}

impl CpuContention {
    /// Returns whether the machine runs from `time_ms` on, if a time slice starts then.
    fn start_slice(&mut self, generator: &mut ChaCha8Rng, time_ms: u64) -> Option<bool> {
        if time_ms >= self.phase_end_ms {
            let is_burst = generator.random_bool(1.0 / 3.0);
            self.lost_fraction = generator.random_range(0.2..0.7) * f64::from(is_burst);
            self.phase_end_ms = time_ms + generator.random_range(1000..6000);
        }
        (time_ms >= self.slice_end_ms).then(|| {
            self.slice_end_ms = time_ms + generator.random_range(10..80);
            !generator.random_bool(self.lost_fraction)
        })
    }
}

/// The two minutes after the first minute of contention.
#[derive(Debug)]
struct ContentionOutcome {
    /// Those of the root's shard.
    term_count: u64,
    /// Those of all groups.
    handover_count: u64,
    /// How often the leader of the root's shard lost [`MIN_LONG_PAUSE_MS`] in succession.
    long_pause_count: u64,
    max_latency: Duration,
}

fn run_under_contention(
    seed: u64,
    set_running: fn(&mut Cluster, usize, bool),
) -> ContentionOutcome {
    let mut cluster = start_cluster(seed, 1);
    let latencies = Latencies::start_callers(&mut cluster, 1);
    let mut generator = ChaCha8Rng::seed_from_u64(seed);
    let mut machines = vec![CpuContention::default(); cluster.options.node_count];
    let client = cluster.get_client(0);
    let is_leader = |node| {
        let address = client.cluster().router().get_last_address(ROOT_GROUP);
        address == format!("node-{node}:1").into()
    };
    let [first, last] = [0..60_000, 60_000..180_000].map(|times_ms| {
        latencies.take_max();
        let (mut pause_starts_ms, mut long_pause_count) = (vec![None; machines.len()], 0);
        for time_ms in times_ms {
            for (node, machine) in machines.iter_mut().enumerate() {
                let start_ms = &mut pause_starts_ms[node];
                if let Some(is_running) = machine.start_slice(&mut generator, time_ms) {
                    set_running(&mut cluster, node, is_running);
                    *start_ms = start_ms.or(Some(time_ms)).filter(|_| !is_running);
                }
                let is_long = *start_ms == Some(time_ms.wrapping_sub(MIN_LONG_PAUSE_MS));
                long_pause_count += u64::from(is_long && is_leader(node));
            }
            cluster.run_step();
        }
        (0..machines.len()).for_each(|node| set_running(&mut cluster, node, true));
        let handover_count = cluster.observer.get_event_count(HANDOVER_EVENT);
        let term = fetch_group_report(&mut cluster, ROOT_GROUP).term;
        (term, handover_count, long_pause_count)
    });
    let call_count = latencies.0.lock().len();
    let outcome = ContentionOutcome {
        term_count: last.0 - first.0,
        handover_count: last.1 - first.1,
        long_pause_count: last.2,
        max_latency: latencies.take_max(),
    };
    println!("{call_count} calls: {outcome:?}");
    outcome
}

#[test]
fn leaders_rarely_change_if_all_voters_pause_in_bursts() {
    let outcome = run_under_contention(get_seed(), |cluster, node, is_running| {
        cluster.set_paused(node, !is_running)
    });
    assert!(outcome.handover_count <= 2);
    assert!(outcome.term_count <= 2 + outcome.long_pause_count);
    assert!(outcome.max_latency < Duration::from_millis(1500));
}

#[test]
fn leader_stays_if_all_links_are_slow_in_bursts() {
    let outcome = run_under_contention(get_seed(), |cluster, node, is_running| {
        let delay = Duration::from_millis(80) * u32::from(!is_running);
        (cluster.network).set_host_delay(&cluster.hosts[node].name, delay)
    });
    assert!(outcome.term_count <= 2);
}

#[test]
fn single_stalls_of_the_link_of_the_leader_cause_no_handover() {
    for caller_count in [0, 4] {
        let mut cluster = start_cluster(get_seed(), 1);
        Latencies::start_callers(&mut cluster, caller_count);
        let report = fetch_group_report(&mut cluster, ROOT_GROUP);
        let name = cluster.hosts[report.leader.unwrap().0 as usize]
            .name
            .clone();
        for stall_ms in [120, 160, 200, 240] {
            cluster.run_for(Duration::from_secs(3));
            for remaining_ms in (0..=stall_ms).rev() {
                (cluster.network).set_host_delay(&name, Duration::from_millis(remaining_ms));
                cluster.run_step();
            }
        }
        cluster.run_for(Duration::from_secs(1));
        let term = fetch_group_report(&mut cluster, ROOT_GROUP).term;
        assert_eq!(term, report.term, "caller_count={caller_count}");
    }
}
