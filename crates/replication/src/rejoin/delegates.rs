//! The nodes outside a group that store its commit marks in their Raft logs, and the calls to them.
//!
//! A busy data drive takes over 100 ms for a mark, and a metadata drive one flush. So the voters'
//! data drives only name the delegates, once, and each later commit waits for two of those.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use shinglefs_protocol::{Address, Error, NodeId, Result};
use shinglefs_rpc::Router;

use crate::host::{HostContext, ReplicaHost};
use crate::messages::{FetchDelegatedMark, SaveDelegatedMark};
use crate::replacement::Candidate;
use crate::replica::Replica;
use crate::types::LogId;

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

    pub(super) fn list_nodes(self) -> impl Iterator<Item = NodeId> {
        self.0.into_iter().flatten()
    }

    pub(super) fn is_empty(self) -> bool {
        self == Self::default()
    }
}

impl HostContext {
    /// The node's record has the addresses before the cluster map has a leader.
    fn find_address(&self, node: NodeId) -> Result<Address> {
        let candidate = (self.candidates.lock().get(&node)).map(|spare| spare.address.clone());
        let address = candidate.or_else(|| {
            let record = self.store.get_node_record();
            let members = &record.filesystem.as_ref()?.members;
            members.addresses.get(&node).cloned()
        });
        address.ok_or_else(|| Error::Unavailable {
            reason: format!("the address of {node} is unknown"),
        })
    }
}

impl Replica {
    /// Fails if the term of `log_id` has timed out meanwhile, because a rejoin may have missed the mark.
    pub(super) async fn save_delegated_mark(&self, node: NodeId, log_id: LogId) -> Result<()> {
        let (context, group) = (&self.context, self.group);
        let request = SaveDelegatedMark {
            group,
            node,
            log_id,
        };
        let (address, timeout) = (
            context.find_address(node)?,
            context.config.get_response_timeout(),
        );
        context.rpc.call(&address, &request, timeout).await?;
        self.contacts.lock().check_term(log_id.leader_id.term)
    }

    /// Returns the marks of those of `nodes` that answer.
    pub(super) async fn fetch_delegated_marks(
        &self,
        nodes: impl IntoIterator<Item = NodeId>,
    ) -> BTreeMap<NodeId, Option<LogId>> {
        let (context, group) = (&self.context, self.group);
        let calls = nodes.into_iter().map(|node| async move {
            let (address, request) = (
                context.find_address(node).ok()?,
                FetchDelegatedMark { group, node },
            );
            let timeout = context.config.get_response_timeout();
            let mark = context.rpc.call(&address, &request, timeout).await;
            Some((node, mark.ok()?))
        });
        join_all(calls).await.into_iter().flatten().collect()
    }
}

impl ReplicaHost {
    pub(crate) fn register_delegate_routes(self: &Arc<Self>, router: &mut Router) {
        let host = self.clone();
        router.add(move |request: SaveDelegatedMark| {
            let context = host.get_context();
            async move {
                context.check_node(request.node)?;
                Ok((context
                    .store
                    .save_delegated_mark(request.group, request.log_id))
                .await?)
            }
        });
        let host = self.clone();
        router.add(move |request: FetchDelegatedMark| {
            let context = host.get_context();
            async move {
                context.check_node(request.node)?;
                Ok(context.store.find_delegated_mark(request.group)?)
            }
        });
    }
}
