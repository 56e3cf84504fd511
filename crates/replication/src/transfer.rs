//! The transfer of leadership: on request, and away from a leader whose drive is full or stalled.
//!
//! Invariant: leadership never moves from a replica that can accept commands to one that cannot, so
//! it settles when all drives are full.

use std::sync::atomic::Ordering;

use shinglefs_protocol::{Error, NodeId, Result};
use tokio::time::{sleep, timeout};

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
        } else if store.get_stall_duration() > self.context.config.leader_lease {
            Readiness::Slow
        } else {
            Readiness::Ready
        }
    }

    /// Returns the other voters that respond, and if `requires_readiness`, those that can lead.
    fn list_responsive_voters(&self, requires_readiness: bool) -> Result<Vec<Member>> {
        let mut voters = self.list_voters()?;
        let contacts = self.contacts.lock();
        voters.retain(|&Member { replica, .. }| {
            replica != self.member.replica
                && (contacts.get_health(replica)).is_responsive(self.context.config.leader_lease)
                && (!requires_readiness
                    || contacts.readiness.get(&replica) == Some(&Readiness::Ready))
        });
        Ok(voters)
    }

    /// Returns a voter to take over, if a majority is ready without this replica.
    fn find_successor(&self) -> Result<Option<NodeId>> {
        let voters = self.list_responsive_voters(true)?;
        Ok((voters.len() > self.list_voters()?.len() / 2).then(|| voters[0].node))
    }

    /// Whether [`Self::find_successor`] can succeed once the silent and recovering voters are ready.
    pub fn is_successor_possible(&self) -> Result<bool> {
        let voters = self.list_voters()?;
        let contacts = self.contacts.lock();
        let candidates = (voters.iter().map(|voter| voter.replica))
            .filter(|&voter| voter != self.member.replica && !contacts.is_out_of_space(voter));
        Ok(candidates.count() > voters.len() / 2)
    }

    pub async fn transfer_leadership(&self, node: NodeId) -> Result<()> {
        if self.leadership.borrow().is_none() {
            return Err(self.create_not_leader_error());
        }
        if node == self.member.node {
            return Ok(());
        }
        let voters = self.list_responsive_voters(self.get_readiness() == Readiness::Ready)?;
        let target = voters.iter().find(|voter| voter.node == node);
        let target = target.ok_or_else(|| Error::Unavailable {
            reason: format!(
                "{node} has no voter of the {} that responds, has caught up and has free space",
                self.group
            ),
        })?;
        let mut leadership = self.leadership.subscribe();
        let raft = self.get_raft()?;
        (raft.trigger().transfer_leader(target.replica).await).map_err(convert_raft_error)?;
        let result = timeout(self.context.config.get_term_timeout(), leadership.changed()).await;
        result.map(drop).map_err(|_| Error::Unavailable {
            reason: format!("{node} did not take over the {}", self.group),
        })
    }

    /// Runs until Raft stops.
    pub async fn transfer_leadership_when_unready(&self) -> Result<()> {
        let mut leadership = self.leadership.subscribe();
        loop {
            drop(leadership.wait_for(Option::is_some).await);
            let readiness = self.get_readiness();
            if matches!(readiness, Readiness::OutOfSpace | Readiness::Slow)
                && let Some(node) = self.find_successor()?
            {
                let result = self.transfer_leadership(node).await;
                tracing::warn!(group = %self.group, %node, ?readiness, ?result, "transferred leadership away from an unready leader");
            }
            sleep(self.context.config.get_heartbeat_interval()).await;
        }
    }
}
