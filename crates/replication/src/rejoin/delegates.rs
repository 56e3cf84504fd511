//! The nodes outside a group that store its commit marks in their Raft logs.
//!
//! A busy data drive takes over 100 ms for a mark, and a metadata drive one flush. So the voters'
//! data drives only name the delegates, once, and each later commit waits for two of those.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use shinglefs_protocol::NodeId;

use crate::types::Candidate;

/// A mark needs this many delegates, so a rejoin needs the answers of all but one.
pub(super) const MARK_COPY_COUNT: usize = 2;

/// Either no node, or at least [`MARK_COPY_COUNT`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Delegates([Option<NodeId>; MARK_COPY_COUNT + 1]);

impl Delegates {
    /// Chooses available nodes outside `members`, from the racks with the fewest members and
    /// delegates. `failed_nodes` come last.
    pub(super) fn choose_nodes(
        candidates: &BTreeMap<NodeId, Candidate>,
        members: impl IntoIterator<Item = NodeId>,
        failed_nodes: &BTreeSet<NodeId>,
    ) -> Self {
        let mut used_nodes = Vec::from_iter(members);
        let nodes = std::array::from_fn(|_| {
            let spares = (candidates.values())
                .filter(|spare| spare.is_available && !used_nodes.contains(&spare.node));
            let spare = spares.min_by_key(|spare| {
                let used = used_nodes.iter().filter_map(|node| candidates.get(node));
                let rack_count = used.filter(|other| other.rack == spare.rack).count();
                (
                    failed_nodes.contains(&spare.node),
                    rack_count,
                    spare.replica_count,
                )
            })?;
            used_nodes.push(spare.node);
            Some(spare.node)
        });
        match nodes[MARK_COPY_COUNT - 1] {
            Some(_) => Self(nodes),
            None => Self::default(),
        }
    }

    #[cfg(test)]
    pub(super) fn from_nodes(nodes: [NodeId; MARK_COPY_COUNT + 1]) -> Self {
        Self(nodes.map(Some))
    }

    pub(super) fn list_nodes(self) -> impl Iterator<Item = NodeId> {
        self.0.into_iter().flatten()
    }

    pub(super) fn is_empty(self) -> bool {
        self == Self::default()
    }
}
