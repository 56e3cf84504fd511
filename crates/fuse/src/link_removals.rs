//! Keeps the kernel from counting the removal of a hard link twice.
//!
//! It decrements the link count when the caller of the removal next runs. If it has applied a reply with
//! the new count by then, the count can reach 0, and `link` fails with `ENOENT` without a request.

use std::time::Duration;

use parking_lot::Mutex;
use shinglefs_protocol::InodeId;

use crate::expiring_map::ExpiringMap;
use crate::nodes::{LocationHash, Nodes};

/// A thread that gets a CPU continues its call within this time after a reply.
const WAKE_UP_TIMEOUT: Duration = Duration::from_secs(5);

pub struct LinkRemovals {
    /// The recently reported names of files that have several.
    links: ExpiringMap<LocationHash, InodeId>,
    pending_inodes: Mutex<Vec<InodeId>>,
    answered_inodes: ExpiringMap<InodeId, ()>,
}

impl Default for LinkRemovals {
    fn default() -> Self {
        Self {
            links: ExpiringMap::new(WAKE_UP_TIMEOUT),
            pending_inodes: Mutex::default(),
            answered_inodes: ExpiringMap::new(WAKE_UP_TIMEOUT),
        }
    }
}

impl LinkRemovals {
    pub fn record_link(&self, location: LocationHash, inode: InodeId) {
        self.links.insert(location, inode);
    }

    /// Drop the result at the reply to the request that removes or replaces `location`.
    pub fn begin_removal(&self, location: LocationHash, nodes: &Nodes) -> Option<impl Drop> {
        let inode = self.links.get(&location)?;
        self.pending_inodes.lock().push(inode);
        nodes.access_node(inode, |node| {
            node.link_count = node.link_count.saturating_sub(1)
        });
        Some(scopeguard::guard(inode, |inode| {
            self.answered_inodes.insert(inode, ());
            let mut inodes = self.pending_inodes.lock();
            let index = inodes.iter().position(|other| *other == inode);
            inodes.swap_remove(index.expect("the removal has added its inode"));
        }))
    }

    /// Returns whether the kernel may apply a reply with `link_count`, and then updates `expected_count`,
    /// which it has after its decrements. A higher count includes another mount's link.
    pub fn accept_report(&self, inode: InodeId, link_count: u32, expected_count: &mut u32) -> bool {
        let is_pending = self.pending_inodes.lock().contains(&inode);
        let is_accepted = link_count == 0
            || !is_pending
                && (link_count > *expected_count || self.answered_inodes.get(&inode).is_none());
        if is_accepted {
            *expected_count = link_count;
        }
        is_accepted
    }
}
