//! The transfer of leadership: on request, and away from a leader whose drive is full.
//!
//! Invariant: leadership never moves from a replica that can accept commands to one that cannot, so
//! it settles when all drives are full.

use std::sync::atomic::Ordering;

use futures::FutureExt;
use openraft::async_runtime::WatchReceiver;
use shinglefs_protocol::{Error, NodeId, Result};
use tokio::time::timeout;

use crate::messages::Readiness;
use crate::replica::{Replica, convert_raft_error};
use crate::types::Member;

impl Replica {
    pub fn get_readiness(&self) -> Readiness {
        let store = &self.context.store;
        if self.is_out_of_space.load(Ordering::Relaxed) || store.check_space(0).is_err() {
            Readiness::OutOfSpace
        } else if self.floor.lock().is_some() {
            Readiness::Recovering
        } else {
            Readiness::Ready
        }
    }

    /// Returns the other voters that respond, and if `requires_free_space`, those that can lead.
    /// Also returns the number of all voters.
    fn list_responsive_voters(&self, requires_free_space: bool) -> Result<(Vec<Member>, usize)> {
        let metrics = self.get_raft()?.server_metrics();
        let membership = metrics.borrow_watched().membership_config.clone();
        let contacts = self.contacts.lock();
        let voters = (membership.voter_ids())
            .filter(|&voter| {
                voter != self.member.replica
                    && (contacts.get_health(voter)).is_responsive(self.context.config.leader_lease)
                    && (!requires_free_space
                        || contacts.readiness.get(&voter) == Some(&Readiness::Ready))
            })
            .filter_map(|voter| membership.get_node(&voter).cloned());
        Ok((voters.collect(), membership.voter_ids().count()))
    }

    /// Returns a voter to take over, if a majority has space without this replica.
    pub fn find_successor(&self) -> Option<NodeId> {
        let (voters, voter_count) = self.list_responsive_voters(true).ok()?;
        (voters.len() > voter_count / 2).then(|| voters[0].node)
    }

    /// Whether [`Self::find_successor`] can succeed once the silent and recovering voters are ready.
    pub fn is_successor_possible(&self) -> Result<bool> {
        let metrics = self.get_raft()?.server_metrics();
        let voters = Vec::from_iter(metrics.borrow_watched().membership_config.voter_ids());
        let contacts = self.contacts.lock();
        let candidates = voters
            .iter()
            .filter(|&voter| *voter != self.member.replica && !contacts.is_out_of_space(*voter));
        Ok(candidates.count() > voters.len() / 2)
    }

    pub async fn transfer_leadership(&self, node: NodeId) -> Result<()> {
        if self.leadership.borrow().is_none() {
            return Err(self.create_not_leader_error());
        }
        if node == self.member.node {
            return Ok(());
        }
        let (voters, _) = self.list_responsive_voters(self.get_readiness() == Readiness::Ready)?;
        let target = voters.iter().find(|voter| voter.node == node);
        let target = target.ok_or_else(|| Error::Unavailable {
            reason: format!(
                "{node} has no voter of the {} that responds, has caught up and has free space",
                self.group
            ),
        })?;
        let mut leadership = self.leadership.subscribe();
        (self
            .get_raft()?
            .trigger()
            .transfer_leader(target.replica)
            .await)
            .map_err(convert_raft_error)?;
        let result = timeout(self.context.config.get_term_timeout(), leadership.changed()).await;
        result.map(drop).map_err(|_| Error::Unavailable {
            reason: format!("{node} did not take over the {}", self.group),
        })
    }

    /// Serves `transfer_request`. Never returns.
    pub async fn transfer_leadership_when_full(&self) -> Result<()> {
        loop {
            self.transfer_request.notified().await;
            if let Some(node) = self.find_successor() {
                let result = self.transfer_leadership(node).await;
                tracing::warn!(group = %self.group, %node, ?result, "transferred leadership because the metadata drive is full");
                // A request that arrived meanwhile must not end a later term.
                self.transfer_request.notified().now_or_never();
            }
        }
    }
}
