//! Stores commit marks on a group's delegates, and fetches them.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::join_all;
use shinglefs_protocol::{Address, Error, NodeId, Result};
use shinglefs_rpc::Router;

use crate::context::HostContext;
use crate::host::ReplicaHost;
use crate::messages::{FetchDelegatedMark, SaveDelegatedMark};
use crate::replica::Replica;
use crate::types::LogId;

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
