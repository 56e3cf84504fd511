//! Kills and restarts single nodes. `local up` would restart every dead node at once.

use std::ffi::{OsStr, OsString};
use std::fs::{self, File};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result, ensure};
use procfs::process::{ProcState, Process};
use shinglefs_bench::LocalCluster;

use super::network::get_group_id;
use super::process::{STEP_TIMEOUT, wait_for_value};

struct Node {
    arguments: Vec<OsString>,
    /// `None` while the process that `local up` started is running.
    child: Option<Child>,
    is_killed: bool,
}

pub struct Nodes {
    nodes: Vec<Node>,
    has_group_ids: bool,
}

/// Returns `/proc/PID` of the process named `node-I` or `mount-I`.
pub fn get_process_directory(cluster: &LocalCluster, name: &str) -> Result<PathBuf> {
    let pid = fs::read_to_string(cluster.directory().join(format!("pids/{name}.pid")))?;
    Ok(PathBuf::from("/proc").join(pid.trim()))
}

impl Nodes {
    /// With `has_group_ids`, a restarted node runs under the group id that partitions match.
    pub fn adopt_processes(cluster: &LocalCluster, has_group_ids: bool) -> Result<Self> {
        let adopt_node = |node| -> Result<Node> {
            let directory = get_process_directory(cluster, &format!("node-{node}"))?;
            let command_line = fs::read(directory.join("cmdline"))?;
            let arguments = (command_line.strip_suffix(&[0]))
                .with_context(|| format!("node {node} is not running"))?
                .split(|&byte| byte == 0);
            Ok(Node {
                arguments: arguments
                    .map(|bytes| OsStr::from_bytes(bytes).into())
                    .collect(),
                child: None,
                is_killed: false,
            })
        };
        let nodes = (0..cluster.options().node_count).map(adopt_node);
        Ok(Self {
            nodes: nodes.collect::<Result<_>>()?,
            has_group_ids,
        })
    }

    fn has_exited(&mut self, cluster: &LocalCluster, node: usize) -> Result<bool> {
        Ok(match &mut self.nodes[node].child {
            Some(child) => child.try_wait()?.is_some(),
            None => !get_process_directory(cluster, &format!("node-{node}"))?.exists(),
        })
    }

    /// Returns a node that SIGSTOP has stopped.
    pub fn find_stopped_node(&self, cluster: &LocalCluster) -> Result<Option<usize>> {
        for node in 0..self.nodes.len() {
            let directory = get_process_directory(cluster, &format!("node-{node}"))?;
            if Process::new_with_root(directory)?.stat()?.state()? == ProcState::Stopped {
                return Ok(Some(node));
            }
        }
        Ok(None)
    }

    /// Fails if a node has exited by itself.
    pub fn ensure_running(&mut self, cluster: &LocalCluster) -> Result<()> {
        for node in 0..self.nodes.len() {
            let is_expected = self.nodes[node].is_killed || !self.has_exited(cluster, node)?;
            ensure!(is_expected, "node {node} exited by itself");
        }
        Ok(())
    }

    /// Sends SIGKILL to all of `nodes`, then waits until their drives are unlocked.
    pub fn kill_nodes(&mut self, cluster: &LocalCluster, nodes: &[usize]) -> Result<()> {
        self.ensure_running(cluster)?;
        for &node in nodes {
            cluster.kill_node(node)?;
            self.nodes[node].is_killed = true;
        }
        nodes.iter().try_for_each(|&node| {
            wait_for_value(STEP_TIMEOUT, || {
                Ok(self.has_exited(cluster, node)?.then_some(()))
            })
        })
    }

    pub fn start_nodes(&mut self, cluster: &LocalCluster, nodes: &[usize]) -> Result<()> {
        for &index in nodes {
            let node = &mut self.nodes[index];
            let log_path = cluster.directory().join(format!("logs/node-{index}.log"));
            let log = File::options().create(true).append(true).open(log_path)?;
            let mut command = Command::new(&node.arguments[0]);
            command.args(&node.arguments[1..]).stdin(Stdio::null());
            command.stdout(log.try_clone()?).stderr(log);
            // As under `local up`, each node is a session, and so a scheduling group, of its own.
            // SAFETY: the closure makes one async-signal-safe system call and does not allocate.
            unsafe { command.pre_exec(|| Ok(rustix::process::setsid().map(drop)?)) };
            if self.has_group_ids {
                command.gid(get_group_id(index));
            }
            let child = (command.spawn())
                .with_context(|| format!("cannot start node {index}; partitions need root"))?;
            let pid_path = cluster.directory().join(format!("pids/node-{index}.pid"));
            fs::write(pid_path, format!("{}\n", child.id()))?;
            node.child = Some(child);
            node.is_killed = false;
        }
        Ok(())
    }
}
