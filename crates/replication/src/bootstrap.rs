//! Creation of a group. Nothing else starts one, so blank nodes never form a new group.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use shinglefs_protocol::{Address, Error, GroupId, NodeId, Result};
use shinglefs_rpc::RpcClient;
use tokio::time::{Instant, sleep};

use crate::host::ReplicaHost;
use crate::messages::{CreateReplica, InitializeGroup};
use crate::rejoin::poll_replica;
use crate::types::{Member, NULL_REPLICA, VOTER_COUNT};

const CALL_TIMEOUT: Duration = Duration::from_secs(3);
const INITIALIZATION_TIMEOUT: Duration = Duration::from_secs(20);
const POLL_INTERVAL: Duration = Duration::from_millis(25);

pub(crate) async fn create_replica(
    rpc: &RpcClient,
    group: GroupId,
    node: NodeId,
    address: &Address,
    leader_term: u64,
) -> Result<Member> {
    let replica = rpc
        .call(
            address,
            &CreateReplica {
                group,
                node,
                leader_term,
            },
            CALL_TIMEOUT,
        )
        .await?;
    Ok(Member {
        replica,
        node,
        address: address.clone(),
        max_pinned_id: None,
    })
}

fn check_nodes(group: GroupId, nodes: Vec<NodeId>) -> Result<()> {
    if (1..=VOTER_COUNT).contains(&nodes.len()) && BTreeSet::from_iter(&nodes).len() == nodes.len()
    {
        return Ok(());
    }
    Err(Error::InvalidRequest {
        reason: format!("the {group} needs 1 to {VOTER_COUNT} distinct nodes, but got {nodes:?}"),
    })
}

/// Creates a replica of `group` on each of the first five `nodes`, or returns the existing one.
pub async fn create_replicas(
    rpc: &RpcClient,
    group: GroupId,
    nodes: &[(NodeId, Address)],
) -> Result<Vec<Member>> {
    let nodes = &nodes[..nodes.len().min(VOTER_COUNT)];
    check_nodes(group, nodes.iter().map(|(node, _)| *node).collect())?;
    let deadline = Instant::now() + INITIALIZATION_TIMEOUT;
    loop {
        let calls =
            (nodes.iter()).map(|(node, address)| create_replica(rpc, group, *node, address, 0));
        match try_join_all(calls).await {
            Err(error) if error.is_node_waiting() && Instant::now() < deadline => {
                sleep(POLL_INTERVAL).await
            }
            result => return result,
        }
    }
}

/// Starts `group` with `members` as its voters and the first of them as its first candidate, unless
/// one of them already has a log. Returns once a majority has a log. Idempotent.
pub async fn initialize_group(rpc: &RpcClient, group: GroupId, members: &[Member]) -> Result<()> {
    initialize_group_in_term(rpc, group, members, 0).await
}

/// Like [`initialize_group`], but the group starts in `term`, and logs of lower terms do not count.
pub async fn initialize_group_in_term(
    rpc: &RpcClient,
    group: GroupId,
    members: &[Member],
    term: u64,
) -> Result<()> {
    check_nodes(group, members.iter().map(|member| member.node).collect())?;
    let deadline = Instant::now() + INITIALIZATION_TIMEOUT;
    loop {
        let Err(error) = try_initialize(rpc, group, members, term).await else {
            return Ok(());
        };
        if !error.is_transient() || Instant::now() >= deadline {
            return Err(error);
        }
        sleep(POLL_INTERVAL).await;
    }
}

async fn try_initialize(
    rpc: &RpcClient,
    group: GroupId,
    members: &[Member],
    term: u64,
) -> Result<()> {
    let polls = members
        .iter()
        .map(|member| poll_replica(rpc, &member.address, group, NULL_REPLICA, CALL_TIMEOUT));
    let results = join_all(polls).await;
    let log_count = results
        .iter()
        .flatten()
        .flatten()
        .filter(|report| {
            report
                .last_log_id
                .is_some_and(|log_id| log_id.leader_id.term >= term)
        })
        .count();
    if log_count > members.len() / 2 {
        return Ok(());
    }
    if log_count == 0 {
        // A member that did not answer may hold the log of an existing group.
        for (member, result) in members.iter().zip(results) {
            if result?.is_none_or(|report| report.replica != member.replica) {
                return Err(Error::InvalidRequest {
                    reason: format!(
                        "{} has no replica {:016x} of the {group}",
                        member.node, member.replica
                    ),
                });
            }
        }
        let request = InitializeGroup {
            group,
            target: members[0].replica,
            members: members.to_vec(),
            term,
        };
        rpc.call(&members[0].address, &request, CALL_TIMEOUT)
            .await?;
    }
    Err(Error::Unavailable {
        reason: format!(
            "{log_count} of the {} members of the {group} have a log",
            members.len()
        ),
    })
}

impl ReplicaHost {
    pub(crate) async fn initialize_replica(
        self: Arc<Self>,
        request: InitializeGroup,
    ) -> Result<()> {
        let InitializeGroup {
            group,
            target,
            members,
            term,
        } = request;
        let get_target = || {
            let replica = self
                .find_replica(group)
                .filter(|replica| replica.member.replica == target);
            replica.ok_or_else(|| Error::Unavailable {
                reason: format!("replica {target:016x} of the {group} does not exist"),
            })
        };
        if term == 0 {
            return get_target()?.handle_initialize(&members).await;
        }
        // openraft initializes only in term 0, so the replica is restored from the initial state.
        let stored_replica = self
            .begin_restore(group)?
            .write_snapshot(term, &members)
            .await?;
        if get_target()?.log.get_last_log_id()?.is_none() {
            stored_replica.start_replica().await?;
        }
        Ok(())
    }
}
