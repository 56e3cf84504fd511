//! A child process with some nodes or mounts. It answers each JSON line on stdin with one on stdout.

use std::ops::Range;
use std::path::PathBuf;
use std::process::Stdio;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use shinglefs_environment::Environment;
use shinglefs_protocol::{GroupId, NodeId};
use shinglefs_rpc::{Credentials, Encryption, RpcClient, TlsNetwork};
use shinglefs_session::Sessions;
use tokio::io::{AsyncBufReadExt, AsyncWrite, AsyncWriteExt, BufReader, Lines};
use tokio::process::{Child, ChildStdin, ChildStdout};

use super::layout::{Layout, MEASURED_NODE};
use super::mounts::{Burst, Mount};
use super::network::{Counted, TRAFFIC_BYTES};
use super::node::{NodeContext, SyntheticNode, TaskTimes};
use crate::load::{Connector, ProcessUsage};

pub const CREDENTIALS_NAME: &str = "credentials.pem";
const CONNECT_CONCURRENCY: usize = 8;

/// The first line of a process's input.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Assignment {
    pub layout: Layout,
    pub directory: PathBuf,
    pub nodes: Range<u32>,
    pub mounts: Range<u32>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Event {
    Nothing,
    StartLookups,
    Burst(Burst),
    /// The measured node loses a drive.
    FailDrive,
    /// All drives report so few empty zones that the cleaner must run.
    ConsumeSpace,
}

/// The state of a process after an [`Event`].
#[derive(Serialize, Deserialize)]
pub struct Sample {
    pub usage: ProcessUsage,
    pub traffic_bytes: u64,
    pub drive_read_count: u64,
    pub led_groups: Vec<GroupId>,
    pub task_times: TaskTimes,
    pub grant_latencies: Vec<Duration>,
}

/// Dropping it kills the process.
pub struct Process {
    pub assignment: Assignment,
    pub child: Child,
    input: ChildStdin,
    output: Lines<BufReader<ChildStdout>>,
}

impl Process {
    pub async fn spawn(assignment: Assignment) -> Result<Self> {
        let mut child = tokio::process::Command::new(std::env::current_exe()?)
            .args(["bench", "control-plane-process"])
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .kill_on_drop(true)
            .spawn()?;
        let mut input = child.stdin.take().expect("stdin is piped");
        let output = BufReader::new(child.stdout.take().expect("stdout is piped")).lines();
        write_line(&mut input, &assignment).await?;
        Ok(Self {
            assignment,
            child,
            input,
            output,
        })
    }

    pub async fn send_event(&mut self, event: Event) -> Result<Sample> {
        let exchange = async {
            write_line(&mut self.input, &event).await?;
            let line = self.output.next_line().await?.context("it has ended")?;
            anyhow::Ok(serde_json::from_str(&line)?)
        };
        (exchange.await).with_context(|| format!("the process of {:?} failed", self.assignment))
    }
}

async fn write_line(writer: &mut (impl AsyncWrite + Unpin), value: &impl Serialize) -> Result<()> {
    let line = serde_json::to_string(value)? + "\n";
    writer.write_all(line.as_bytes()).await?;
    Ok(writer.flush().await?)
}

/// Runs until stdin closes.
pub async fn run_control_plane_process() -> Result<()> {
    let mut lines = BufReader::new(tokio::io::stdin()).lines();
    let first_line = lines
        .next_line()
        .await?
        .context("stdin has no assignment")?;
    let Assignment {
        layout,
        directory,
        nodes,
        mounts,
    } = serde_json::from_str(&first_line)?;
    let credentials = Credentials::load(&directory.join(CREDENTIALS_NAME))?;
    let network = Arc::new(Counted(TlsNetwork::new(&credentials, Encryption::Enabled)?));
    let context = Arc::new(NodeContext {
        layout,
        network: network.clone(),
        rpc: RpcClient::new(network.clone()),
        task_times: Default::default(),
        is_space_scarce: false.into(),
    });
    let nodes = try_join_all(nodes.map(async |index| {
        let (context, directory) = (context.clone(), directory.clone());
        tokio::spawn(async move { SyntheticNode::start(context, NodeId(index), &directory).await })
            .await?
    }))
    .await?;
    // The mounts share one copy of the map, of which 15,000 would not fit in memory.
    let connector = Connector {
        network: network.clone(),
        seeds: vec![layout.get_address(MEASURED_NODE)],
        environment: Environment::from_system(),
    };
    let cluster = tokio::sync::OnceCell::new();
    let connect_mount = async |index| {
        let cluster = cluster
            .get_or_try_init(|| connector.connect_to_cluster())
            .await?;
        let sessions = Sessions::new(cluster.with_rpc(RpcClient::new(network.clone())));
        Mount {
            layout,
            index,
            sessions,
        }
        .connect()
        .await
    };
    let mounts = stream::iter(mounts).map(connect_mount);
    let mounts: Vec<Mount> = mounts
        .buffer_unordered(CONNECT_CONCURRENCY)
        .try_collect()
        .await?;

    while let Some(line) = lines.next_line().await? {
        let mut grant_latencies = Vec::new();
        match serde_json::from_str(&line)? {
            Event::Nothing => {}
            Event::StartLookups => {
                for mount in &mounts {
                    tokio::spawn(mount.clone().run_lookups());
                }
            }
            Event::Burst(burst) => {
                let tasks = mounts
                    .iter()
                    .map(|mount| tokio::spawn(mount.clone().run_burst(burst)));
                for latencies in try_join_all(tasks).await? {
                    grant_latencies.extend(latencies?);
                }
            }
            Event::FailDrive => {
                let drive = layout
                    .list_drives(MEASURED_NODE)
                    .last()
                    .expect("a node has drives");
                nodes
                    .iter()
                    .for_each(|node| node.storage.remove_drive(drive));
            }
            Event::ConsumeSpace => context.is_space_scarce.store(true, Relaxed),
        }
        let statuses = nodes.iter().flat_map(|node| node.host.list_statuses());
        let led_groups =
            statuses.filter_map(|status| (status.healthy_voter_count > 0).then_some(status.group));
        let reports = nodes.iter().flat_map(|node| node.storage.list_reports());
        let sample = Sample {
            usage: ProcessUsage::read(&procfs::process::Process::myself()?)?,
            traffic_bytes: TRAFFIC_BYTES.load(Relaxed),
            drive_read_count: reports.map(|report| report.read_count).sum(),
            led_groups: led_groups.collect(),
            task_times: context.task_times.lock().clone(),
            grant_latencies,
        };
        write_line(&mut tokio::io::stdout(), &sample).await?;
    }
    Ok(())
}
