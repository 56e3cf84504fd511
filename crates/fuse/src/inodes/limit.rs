//! Bounds the number of nodes. By itself, the kernel forgets them only when its host is short of memory.

use std::io;
use std::path::Path;

use fuser::INodeNo;
use rustix::fs::CWD;
use rustix::mount::{FsPickFlags, fsconfig_reconfigure, fspick};

use crate::kernel::notify::Kernel;

/// The memory of one file's node and of one lease, in hash tables that have just grown.
const NODE_BYTES: u64 = 1536;
const MIN_NODE_LIMIT: usize = 8192;
const MAX_NOTIFICATION_NODE_COUNT: usize = 4096;

pub struct NodeLimit {
    pub max_count: usize,
    /// Above `max_count` while an eviction is in progress, or if the nodes are in use.
    eviction_count: usize,
}

impl NodeLimit {
    pub fn new(memory_bytes: u64) -> Self {
        let max_count = MIN_NODE_LIMIT.max((memory_bytes / NODE_BYTES) as usize);
        Self {
            max_count,
            eviction_count: max_count,
        }
    }

    /// Returns whether the caller must start an eviction.
    pub fn record_count(&mut self, node_count: usize) -> bool {
        let next_count = self.max_count.max(node_count + self.max_count / 8);
        let is_exceeded = node_count > self.eviction_count;
        if is_exceeded || next_count < self.eviction_count {
            self.eviction_count = next_count;
        }
        is_exceeded
    }
}

/// Makes the kernel forget those of `nodes` that are not in use. Before FUSE 7.45 it forgets all unused
/// nodes, in a remount without a change. It blocks.
pub fn evict_nodes(kernel: &Kernel, nodes: &[INodeNo]) -> io::Result<()> {
    let remount = |path: &Path| {
        let context = fspick(CWD, path, FsPickFlags::FSPICK_CLOEXEC)?;
        Ok(fsconfig_reconfigure(context)?)
    };
    (nodes.chunks(MAX_NOTIFICATION_NODE_COUNT))
        .try_for_each(|chunk| kernel.notifier.prune(chunk))
        .or_else(|_| {
            kernel.loopback.run_call(None, Path::new(""), remount)?;
            // The remount has evicted that directory too.
            kernel.loopback.look_up_directory()
        })
        .inspect_err(|error| tracing::warn!(%error, "cannot evict inodes from the kernel's cache"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn eviction_is_repeated_only_after_further_growth() {
        let mut limit = NodeLimit::new(0);
        let actual = [8192, 8193, 9000, 9300, 4000, 8193].map(|count| limit.record_count(count));
        assert_eq!(actual, [false, true, false, true, false, true]);
    }
}
