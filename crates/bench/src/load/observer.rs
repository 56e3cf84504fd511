//! What a run did to the cluster: elections, shard sizes, and the CPU and memory of local nodes.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use crate::Report;
use anyhow::{Context, Result};
use bytesize::ByteSize;
use procfs::process::Process;
use serde::{Deserialize, Serialize};
use shinglefs_protocol::cluster::{ClusterStatus, GetClusterStatus};
use shinglefs_routing::ClusterClient;
use tokio::time::Instant;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct ProcessUsage {
    pid: i32,
    pub cpu_seconds: f64,
    pub resident_bytes: u64,
    peak_resident_bytes: u64,
}

impl ProcessUsage {
    pub fn read(process: &Process) -> Result<Self> {
        let (stat, status) = (process.stat()?, process.status()?);
        Ok(Self {
            pid: process.pid,
            cpu_seconds: (stat.utime + stat.stime) as f64 / procfs::ticks_per_second() as f64,
            resident_bytes: status.vmrss.unwrap_or(0) << 10,
            peak_resident_bytes: status.vmhwm.unwrap_or(0) << 10,
        })
    }

    fn format_memory(&self) -> String {
        let [resident, peak] = [self.resident_bytes, self.peak_resident_bytes].map(ByteSize);
        format!("{resident} resident, {peak} at the peak")
    }
}

/// Returns the running nodes by name.
fn read_nodes(pid_directory: &Path) -> Result<BTreeMap<String, ProcessUsage>> {
    let entries = fs::read_dir(pid_directory)
        .with_context(|| format!("cannot list {}", pid_directory.display()))?;
    let read_node = |entry: fs::DirEntry| {
        let name = entry.file_name().to_str()?.strip_suffix(".pid")?.to_owned();
        let pid = fs::read_to_string(entry.path()).ok()?.trim().parse().ok()?;
        let usage = ProcessUsage::read(&Process::new(pid).ok()?).ok()?;
        name.starts_with("node-").then_some((name, usage))
    };
    Ok(entries.flatten().filter_map(read_node).collect())
}

pub struct Observer {
    cluster: ClusterClient,
    pid_directory: Option<PathBuf>,
    initial_status: ClusterStatus,
    start_time: Instant,
    initial_nodes: BTreeMap<String, ProcessUsage>,
    /// The average number of cores that each node used.
    core_counts: Option<BTreeMap<String, f64>>,
}

impl Observer {
    pub async fn start(cluster: ClusterClient, pid_directory: Option<&Path>) -> Result<Self> {
        let mut observer = Self {
            initial_status: cluster.call_map_leader(&GetClusterStatus).await?,
            cluster,
            pid_directory: pid_directory.map(Path::to_owned),
            start_time: Instant::now(),
            initial_nodes: BTreeMap::new(),
            core_counts: None,
        };
        observer.start_cpu_interval()?;
        Ok(observer)
    }

    fn read_nodes(&self) -> Result<BTreeMap<String, ProcessUsage>> {
        (self.pid_directory.as_deref()).map_or(Ok(BTreeMap::new()), read_nodes)
    }

    /// Excludes the CPU time before this call from the report.
    pub fn start_cpu_interval(&mut self) -> Result<()> {
        (self.start_time, self.initial_nodes) = (Instant::now(), self.read_nodes()?);
        Ok(())
    }

    /// Excludes the CPU time after this call from the report.
    pub fn end_cpu_interval(&mut self) -> Result<()> {
        let seconds = self.start_time.elapsed().as_secs_f64();
        let core_counts = self.read_nodes()?.into_iter().map(|(name, usage)| {
            let initial = (self.initial_nodes.get(&name)).filter(|old| old.pid == usage.pid);
            let cpu_seconds = usage.cpu_seconds - initial.map_or(0.0, |old| old.cpu_seconds);
            (name, cpu_seconds / seconds)
        });
        self.core_counts = Some(core_counts.collect());
        Ok(())
    }

    pub async fn add_rows(mut self, report: &mut Report) -> Result<()> {
        if self.core_counts.is_none() {
            self.end_cpu_interval()?;
        }
        let core_counts = self.core_counts.take().unwrap_or_default();
        if let Some((name, cores)) = core_counts.iter().max_by(|a, b| a.1.total_cmp(b.1)) {
            let total: f64 = core_counts.values().sum();
            let text = format!("{name}: {cores:.2} cores; all nodes: {total:.2} cores");
            report.add_row("busiest node", text);
        }
        report.add_field("node_cores", core_counts);
        let nodes = self.read_nodes()?;
        if let Some((name, usage)) = nodes.iter().max_by_key(|(_, usage)| usage.resident_bytes) {
            report.add_row("largest node", format!("{name}: {}", usage.format_memory()));
        }
        report.add_field("nodes", nodes);
        let usage = ProcessUsage::read(&Process::myself()?)?;
        let text = format!(
            "{:.1} s of CPU, {}",
            usage.cpu_seconds,
            usage.format_memory()
        );
        report.add_row("this process", text);
        report.add_field("load_generator", usage);

        let status = self.cluster.call_map_leader(&GetClusterStatus).await?;
        let term_increase: u64 = (status.groups.iter().zip(&self.initial_status.groups))
            .map(|(group, initial)| group.term.saturating_sub(initial.term))
            .sum();
        let text = format!(
            "{term_increase} new terms in {} groups",
            status.groups.len()
        );
        report.add_row("elections", text);
        report.add_field("term_increase", term_increase);
        let shards = &status.usage.shards;
        let text = format!(
            "{}, with {} inodes and an estimated {}",
            shards.len(),
            status.usage.sum_shards(|shard| shard.inode_count),
            ByteSize(status.usage.sum_shards(|shard| shard.memory_bytes))
        );
        report.add_row("shards", text);
        report.add_field("shards", shards);
        Ok(())
    }
}
