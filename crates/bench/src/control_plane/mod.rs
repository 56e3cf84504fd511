//! `bench control-plane`: the production services at true zone counts, without payload.
//!
//! All nodes, shards and sessions exist, and use TLS. The voters of the map
//! and of the root's shard, and one further node, each have a process, whose cost is reported.

mod device;
mod layout;
mod mounts;
mod network;
mod node;
mod process;

use std::net::Ipv4Addr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use serde_json::json;
use shinglefs_environment::Environment;
use shinglefs_protocol::cluster::{GetClusterStatus, Health};
use shinglefs_protocol::segment::Lifetime;
use shinglefs_protocol::{GroupId, Role, ShardId};
use shinglefs_routing::ClusterClient;
use shinglefs_rpc::{Authority, Credentials, Encryption, TlsNetwork};
use tokio::time::{sleep, timeout};

use crate::Report;
use crate::load::Connector;
use crate::settings::parse_seconds;
use layout::{DRIVES_PER_NODE, Layout, MEASURED_NODE, WIDTH};
use mounts::{Burst, Writers};
pub use process::run_control_plane_process;
use process::{Assignment, CREDENTIALS_NAME, Event, Process, Sample};

const MAX_PROCESS_MOUNT_COUNT: u32 = 750;
/// The time in which all processes learn the start of a burst.
const BURST_DELAY: Duration = Duration::from_millis(300);
/// For how long a host without mounts measures a burst.
const BURST_DURATION: Duration = Duration::from_secs(3);
const PHASE_MARGIN: Duration = Duration::from_secs(1);
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(300);

#[derive(Debug, clap::Args)]
pub struct ControlPlaneArguments {
    #[command(flatten)]
    layout: Layout,
    /// Duration of each phase other than a burst
    #[arg(long = "seconds", value_name = "SECONDS", default_value = "40", value_parser = parse_seconds)]
    phase_duration: Duration,
    /// Where to create the temporary directory of the metadata drives
    #[arg(long = "dir", value_name = "DIR", default_value = "/dev/shm")]
    directory: PathBuf,
    /// Divide the run between these hosts, each of which runs this command and reports its own part.
    /// The first has the measured processes, the last the mounts, and the others the remaining nodes
    #[arg(long, value_name = "ADDRESS", num_args = 3..=10, requires_all = ["host_index", "start_seconds", "credentials_path"])]
    hosts: Vec<Ipv4Addr>,
    /// A node's credentials from `shinglefs init`, the same on all hosts
    #[arg(long = "credentials", value_name = "FILE")]
    credentials_path: Option<PathBuf>,
    /// This host's index in --hosts
    #[arg(long, value_name = "INDEX", default_value_t = 0, requires = "hosts")]
    host_index: usize,
    /// The Unix time of the first phase, before which all nodes and mounts must have started
    #[arg(long = "start-time", value_name = "SECONDS")]
    start_seconds: Option<u32>,
    /// Print the report as JSON
    #[arg(long)]
    json: bool,
}

struct Run {
    /// This host's, those of nodes first.
    processes: Vec<Process>,
    cluster: ClusterClient,
    phase_duration: Duration,
    report: Report,
    /// With several hosts, when the next phase begins on all of them.
    next_phase_time: Option<SystemTime>,
}

pub async fn run_control_plane(arguments: &ControlPlaneArguments) -> Result<Report> {
    let (mut layout, hosts) = (arguments.layout, &arguments.hosts);
    let (host_index, last_host_index) = (arguments.host_index, hosts.len().saturating_sub(1));
    ensure!(
        host_index <= last_host_index,
        "--host-index is {host_index}, expected at most {last_host_index}"
    );
    if let [first, others @ .., _] = &hosts[..] {
        let mut addresses = [first].into_iter().chain(others.iter().cycle());
        layout
            .hosts
            .fill_with(|| *addresses.next().expect("there are at least three hosts"));
    }
    let Layout {
        node_count,
        shard_count,
        mount_count,
        ..
    } = layout;
    ensure!(
        node_count.is_multiple_of(WIDTH as u32),
        "--nodes is {node_count}, expected a multiple of {WIDTH}"
    );
    let file_count = u64::from(mount_count + 5 * node_count);
    let file_limit = rustix::process::getrlimit(rustix::process::Resource::Nofile).current;
    ensure!(
        file_limit.is_none_or(|limit| limit >= file_count),
        "the root's shard needs an open-file limit of {file_count}"
    );
    let directory = tempfile::tempdir_in(&arguments.directory).with_context(|| {
        format!(
            "cannot create a directory in {}",
            arguments.directory.display()
        )
    })?;
    let environment = Environment::from_system();
    let credentials = match &arguments.credentials_path {
        Some(path) => Credentials::load(path)?,
        None => Authority::create("control-plane", &environment)?.issue_credentials(
            "node",
            Role::Node,
            Credentials::DEFAULT_VALIDITY,
            &environment,
        )?,
    };
    credentials.save(&directory.path().join(CREDENTIALS_NAME))?;

    let spawn_process = |nodes, mounts| {
        let directory = directory.path().to_owned();
        Process::spawn(Assignment {
            layout,
            directory,
            nodes,
            mounts,
        })
    };
    let mut processes = Vec::new();
    for node in (0..=MEASURED_NODE.0).filter(|_| host_index == 0) {
        processes.push(spawn_process(node..node + 1, 0..0).await?);
    }
    for (index, host) in layout.hosts[1..].iter().enumerate() {
        if hosts
            .get(host_index)
            .is_none_or(|own_host| own_host == host)
        {
            processes.push(spawn_process(layout.list_shared_nodes(index), 0..0).await?);
        }
    }
    send_event(&mut processes, Event::Nothing).await?;
    let connector = Connector {
        network: Arc::new(TlsNetwork::new(&credentials, Encryption::Enabled)?),
        seeds: vec![layout.get_address(MEASURED_NODE)],
        environment,
    };
    let title = format!(
        "bench control-plane, {node_count} nodes, {shard_count} shards, {mount_count} mounts, {} segments",
        layout.count_segments()
    );
    let mut run = Run {
        processes,
        cluster: connector.connect_to_cluster().await?,
        phase_duration: arguments.phase_duration,
        next_phase_time: arguments
            .start_seconds
            .map(|seconds| SystemTime::UNIX_EPOCH + Duration::from_secs(seconds.into())),
        report: Report::with_title(title, arguments.json),
    };
    run.report.add_field("layout", layout);
    run.wait_until_available().await?;
    let mount_count = mount_count * u32::from(host_index == last_host_index);
    for first in (0..mount_count).step_by(MAX_PROCESS_MOUNT_COUNT as usize) {
        let mounts = first..mount_count.min(first + MAX_PROCESS_MOUNT_COUNT);
        run.processes.push(spawn_process(0..0, mounts).await?);
    }
    run.run_phases().await?;
    // It saturates the host, which then delays all phases after it.
    if layout.is_complete {
        run.measure_burst("all mounts", Writers::AllShards, Lifetime::Long)
            .await?;
    }
    Ok(run.report)
}

async fn send_event(processes: &mut [Process], event: Event) -> Result<Vec<Sample>> {
    try_join_all(
        processes
            .iter_mut()
            .map(|process| process.send_event(event)),
    )
    .await
}

impl Run {
    async fn run_phases(&mut self) -> Result<()> {
        send_event(&mut self.processes, Event::Nothing).await?;
        self.begin_phase(self.phase_duration / 2).await;
        sleep(self.phase_duration / 2).await;
        self.measure_phase("idle", Event::Nothing).await?;
        self.measure_phase("readers", Event::StartLookups).await?;
        self.measure_burst("one job", Writers::OneJob, Lifetime::Short)
            .await?;
        self.measure_burst("shard's mounts", Writers::OneShard, Lifetime::Long)
            .await?;
        self.measure_power_cut().await?;
        self.measure_burst("next job", Writers::OneJob, Lifetime::Short)
            .await?;
        self.measure_phase("drive failure", Event::FailDrive)
            .await?;
        self.measure_phase("cleaning", Event::ConsumeSpace).await
    }

    /// Waits for the other hosts, and lets the next phase begin after `duration` and a margin.
    async fn begin_phase(&mut self, duration: Duration) {
        if let Some(time) = &mut self.next_phase_time {
            match time.duration_since(SystemTime::now()) {
                Ok(delay) => sleep(delay).await,
                Err(error) => eprintln!("the next phase begins {:.1?} late", error.duration()),
            }
            *time += duration + PHASE_MARGIN;
        }
    }

    async fn wait_until_available(&self) -> Result<()> {
        let mut problems = Vec::new();
        let poll_status = async {
            loop {
                let status = self.cluster.call_map_leader(&GetClusterStatus).await?;
                // Nodes that share a process delay each other, and may count as slow.
                if status.health != Health::Unavailable
                    && status.degraded_segment_count == 0
                    && status.drives.len() == status.map.drives.len()
                {
                    return Ok(());
                }
                problems = status.problems;

                sleep(Duration::from_secs(2)).await;
            }
        };
        let result = timeout(RECOVERY_TIMEOUT, poll_status).await;
        result.with_context(|| {
            format!(
                "not available after {RECOVERY_TIMEOUT:?}: {:?}",
                problems.first()
            )
        })?
    }

    async fn measure_burst(
        &mut self,
        name: &str,
        writers: Writers,
        lifetime: Lifetime,
    ) -> Result<()> {
        self.begin_phase(self.phase_duration / 8 + BURST_DURATION)
            .await;
        sleep(self.phase_duration / 8).await;
        let start_time = SystemTime::now() + BURST_DELAY;
        self.measure_phase(
            name,
            Event::Burst(Burst {
                start_time,
                writers,
                lifetime,
            }),
        )
        .await
    }

    async fn measure_phase(&mut self, name: &str, event: Event) -> Result<()> {
        if !matches!(event, Event::Burst(_)) {
            self.begin_phase(self.phase_duration).await;
        }
        let before = send_event(&mut self.processes, Event::Nothing).await?;
        let mut start_time = SystemTime::now();
        let replies = send_event(&mut self.processes, event).await?;
        match event {
            Event::Burst(_) if replies.iter().all(|reply| reply.grant_latencies.is_empty()) => {
                sleep(BURST_DURATION).await
            }
            Event::Burst(burst) => start_time = burst.start_time,
            _ => sleep(self.phase_duration).await,
        }
        let mut after = send_event(&mut self.processes, Event::Nothing).await?;
        for (sample, reply) in after.iter_mut().zip(replies) {
            sample.grant_latencies = reply.grant_latencies;
        }
        self.report_phase(name, start_time, &before, &after)
    }

    async fn measure_power_cut(&mut self) -> Result<()> {
        self.begin_phase(4 * self.phase_duration).await;
        let node_process_count = self
            .processes
            .partition_point(|process| process.assignment.mounts.is_empty());
        let node_processes = &mut self.processes[..node_process_count];
        try_join_all(
            node_processes
                .iter_mut()
                .map(|process| process.child.kill()),
        )
        .await?;
        let start_time = SystemTime::now();
        for process in node_processes {
            *process = Process::spawn(process.assignment.clone()).await?;
        }
        self.wait_until_available().await?;
        let seconds = start_time.elapsed()?.as_secs_f64();
        self.add_row("power cut", format!("available after {seconds:.1} s"));
        self.report.add_field("recovery_seconds", seconds);
        sleep(self.phase_duration).await;
        let after = send_event(&mut self.processes, Event::Nothing).await?;
        self.report_phase("power cut", start_time, &[], &after)
    }

    /// `before` is empty if the processes started in this phase.
    fn report_phase(
        &mut self,
        name: &str,
        start_time: SystemTime,
        before: &[Sample],
        after: &[Sample],
    ) -> Result<()> {
        let seconds = start_time.elapsed()?.as_secs_f64();
        let mut fields = json!({ "seconds": seconds });
        let find_leader = |group| {
            after
                .iter()
                .position(|sample| sample.led_groups.contains(&group))
        };
        for (role, index) in [
            ("map leader", find_leader(GroupId::ClusterMap)),
            ("shard leader", find_leader(GroupId::Shard(ShardId::ROOT))),
            (
                "node",
                self.processes
                    .iter()
                    .position(|process| process.assignment.nodes.contains(&MEASURED_NODE.0)),
            ),
        ] {
            let Some(index) = index else {
                continue;
            };
            let get_increase = |get_value: fn(&Sample) -> f64| {
                get_value(&after[index]) - before.get(index).map_or(0.0, get_value)
            };
            let cpu_seconds = get_increase(|sample| sample.usage.cpu_seconds);
            let traffic_mb = get_increase(|sample| sample.traffic_bytes as f64) / 1e6;
            let read_count = get_increase(|sample| sample.drive_read_count as f64).max(0.0)
                / f64::from(DRIVES_PER_NODE);
            let resident_mb = after[index].usage.resident_bytes / 1_000_000;
            let text = format!(
                "{role}: {:.3} cores ({cpu_seconds:.2} s), {resident_mb} MB, {:.2} MB/s, {read_count:.0} reads per drive",
                cpu_seconds / seconds,
                traffic_mb / seconds,
            );
            self.add_row(name, text);
            fields[role.replace(' ', "_")] = json!({
                "cpu_seconds": cpu_seconds,
                "resident_mb": resident_mb,
                "traffic_mb": traffic_mb,
                "reads_per_drive": read_count,
            });
        }
        let list_delays = |get_times: fn(&Sample) -> &Vec<SystemTime>| {
            let times = after.iter().flat_map(get_times);
            Vec::from_iter(times.filter_map(|time| time.duration_since(start_time).ok()))
        };
        for (kind, mut delays) in [
            (
                "grants",
                after
                    .iter()
                    .flat_map(|sample| sample.grant_latencies.clone())
                    .collect(),
            ),
            (
                "rebuilds",
                list_delays(|sample| &sample.task_times.rebuilds),
            ),
            (
                "cleanings",
                list_delays(|sample| &sample.task_times.cleanings),
            ),
        ] {
            delays.sort_unstable();
            if let Some(last_index) = delays.len().checked_sub(1) {
                let delays_ms =
                    [0, 50, 99, 100].map(|percent| delays[last_index * percent / 100].as_millis());
                self.add_row(
                    name,
                    format!(
                        "{} {kind}: first, p50, p99, last after {delays_ms:?} ms",
                        delays.len()
                    ),
                );
                fields[format!("{kind}_ms")] = json!(delays_ms);
            }
        }
        self.report.add_field(&name.replace(' ', "_"), fields);
        Ok(())
    }

    fn add_row(&mut self, name: &str, text: String) {
        eprintln!("{name}: {text}");
        self.report.add_row(name, text);
    }
}
