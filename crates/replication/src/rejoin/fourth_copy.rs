//! The rule by which each acknowledged entry leaves a trace on four nodes.
//!
//! Three voters and their data drives do not suffice beside two silent voters: the third may have
//! returned with old copies of all its drives. So a leader also waits for a mark on a fourth node, which
//! is another voter or any member of the cluster, and a rejoin asks all members instead of waiting.
//!
//! Invariant: a group's [`FourthCopyRule`] changes by one step, and only after the previous step was
//! confirmed. So if a log ends under `Established`, the first later entry that any leader has
//! confirmed has a fourth copy.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use shinglefs_protocol::NodeId;

use crate::types::{LogId, Membership, ReplicaId};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum FourthCopyRule {
    /// The cluster has no working node outside the group.
    Optional,
    /// Leaders wait for the fourth copy.
    Required,
    /// Rejoins also rely on it.
    Established,
}

impl FourthCopyRule {
    /// Returns `None` until the group has had a leader under protocol version 10.
    pub(crate) fn find_in(membership: &Membership) -> Option<Self> {
        (membership
            .nodes()
            .map(|(_, member)| member.fourth_copy_rule))
        .max()?
    }

    /// Returns the rule that may follow `current`.
    pub(crate) fn get_next_step(current: Option<Self>, has_outside_node: bool) -> Self {
        match (current.unwrap_or(Self::Optional), has_outside_node) {
            (Self::Optional | Self::Required, false) => Self::Optional,
            (Self::Optional, true) | (Self::Established, false) => Self::Required,
            (Self::Required | Self::Established, true) => Self::Established,
        }
    }
}

/// The nodes that may hold a fourth copy.
#[derive(Clone, Debug)]
pub(super) struct CopyNodes {
    /// The members of the cluster, by the node's record.
    pub members: Vec<NodeId>,
    pub replica_nodes: BTreeMap<ReplicaId, NodeId>,
}

impl CopyNodes {
    pub fn new(members: impl IntoIterator<Item = NodeId>, membership: &Membership) -> Self {
        Self {
            members: members.into_iter().collect(),
            replica_nodes: (membership.nodes().map(|(&id, member)| (id, member.node))).collect(),
        }
    }

    /// Lists the members that host none of `voters`.
    pub fn list_outside_nodes(&self, voters: &BTreeSet<ReplicaId>) -> impl Iterator<Item = NodeId> {
        (self.members.iter().copied()).filter(move |node| {
            (voters.iter()).all(|voter| self.replica_nodes.get(voter) != Some(node))
        })
    }

    /// Whether there are nodes outside `voters`, and each has answered with no mark beyond `last_log_id`.
    pub fn are_marks_in_log(
        &self,
        voters: &BTreeSet<ReplicaId>,
        marks: &BTreeMap<NodeId, Option<LogId>>,
        last_log_id: Option<LogId>,
    ) -> bool {
        let mut nodes = self.list_outside_nodes(voters).peekable();
        nodes.peek().is_some()
            && nodes.all(|node| marks.get(&node).is_some_and(|mark| *mark <= last_log_id))
    }
}

#[cfg(test)]
mod tests {
    use super::FourthCopyRule::*;
    use super::*;
    use crate::types::create_log_id;

    #[test]
    fn marks_are_in_the_log_only_if_all_outside_nodes_answer_and_one_exists() {
        let (voters, log_id) = (BTreeSet::from_iter(0..5), Some(create_log_id(2, 7)));
        for (member_count, marks, expected) in [
            (7, vec![None, log_id], true),
            (7, vec![None, Some(create_log_id(2, 8))], false),
            (7, vec![log_id], false),
            (5, vec![], false),
        ] {
            let nodes = CopyNodes {
                members: Vec::from_iter((0..member_count).map(NodeId)),
                replica_nodes: BTreeMap::from_iter((0..5).zip((0..).map(NodeId))),
            };
            let marks = BTreeMap::from_iter((5..).map(NodeId).zip(marks));
            assert_eq!(nodes.are_marks_in_log(&voters, &marks, log_id), expected);
        }
    }

    #[test]
    fn rule_passes_required_in_both_directions() {
        for (start, has_outside_node, expected) in [
            (None, true, [Required, Established, Established]),
            (Some(Optional), true, [Required, Established, Established]),
            (Some(Established), false, [Required, Optional, Optional]),
            (None, false, [Optional; 3]),
        ] {
            let mut rule = start;
            let steps = [(); 3]
                .map(|()| *rule.insert(FourthCopyRule::get_next_step(rule, has_outside_node)));
            assert_eq!(steps, expected);
        }
    }
}
