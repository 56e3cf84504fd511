//! Keeps a divergent state, which may be the correct one, until an operator decides.
//!
//! Invariants:
//! - A divergent replica stores a copy of its state before it accepts a snapshot.
//! - The group's membership records each voter that has such a state, so every later leader keeps
//!   that voter and the resources that the state refers to.

use std::collections::BTreeMap;

use openraft::async_runtime::WatchReceiver;
use openraft::{ChangeMembers, LogIdOptionExt};
use shinglefs_protocol::{Error, Result};
use tokio::time::{Duration, sleep};

use crate::comparison::Verification;
use crate::contacts::PeerHealth;
use crate::replica::{Replica, convert_raft_error};
use crate::state_machine::{Raft, RaftAdapter};
use crate::store::{PreservedState, ReplicaLog};
use crate::types::Member;

const RETRY_INTERVAL: Duration = Duration::from_secs(5);

impl Replica {
    pub fn get_max_pinned_id(&self) -> Option<u64> {
        let store = &self.context.store;
        (store.read_log(self.member.replica, ReplicaLog::get_max_pinned_id)).unwrap_or_default()
    }

    /// Returns what `voter` has last reported to this leader, or else what the membership records.
    fn find_reported_pinned_id(&self, voter: &Member) -> Option<u64> {
        if voter.replica == self.member.replica {
            let is_verified = self.get_verification() == Verification::Verified;
            return (self.get_max_pinned_id()).or(voter.max_pinned_id.filter(|_| !is_verified));
        }
        let reported = self.contacts.lock().pinned_ids.get(&voter.replica).copied();
        reported.unwrap_or(voter.max_pinned_id)
    }

    /// Returns `Some` if this leader must keep `voter` for a divergent state. That ends if the replica
    /// is erased, or is silent on a node that an operator drains.
    pub fn find_pinned_id(&self, voter: &Member) -> Option<u64> {
        let pinned_id = self.find_reported_pinned_id(voter)?;
        let is_draining = (self.context.candidates.lock().get(&voter.node))
            .is_some_and(|candidate| candidate.is_draining);
        let health = self.contacts.lock().get_health(voter.replica);
        let is_kept = health != PeerHealth::Lost
            && (!is_draining || health.is_responsive(self.context.config.get_term_timeout()));
        (is_kept || voter.replica == self.member.replica).then_some(pinned_id)
    }

    /// Fails while a snapshot would erase the only copy of a divergent state.
    pub fn check_state_is_replaceable(&self) -> Result<()> {
        let store = &self.context.store;
        if store.read_log(self.member.replica, ReplicaLog::has_unpreserved_state)? {
            let (group, node) = (self.group, self.member.node);
            let reason = format!("the divergent state of the {group} on {node} is not preserved");
            return Err(Error::Unavailable { reason });
        }
        Ok(())
    }

    /// Preserves the replica's state once it is divergent. Drops that copy if the state that has
    /// followed from it is verified after all. Runs until Raft stops.
    pub async fn maintain_preserved_state(&self, adapter: &RaftAdapter) -> Result<()> {
        let (store, id) = (&self.context.store, self.member.replica);
        let mut verification = adapter.verifier.verification.subscribe();
        loop {
            let is_verified = *verification.borrow_and_update() == Verification::Verified;
            let is_replaced =
                (store.get_preserved_state(id)?).map(|(preserved, _)| preserved.is_replaced);
            if is_replaced == Some(false) && is_verified {
                store.save_preserved_state(id, None).await?;
            } else if is_replaced.is_none()
                && self.is_divergent()
                && let Err(error) = self.preserve_state(adapter).await
            {
                tracing::error!(group = %self.group, %error, "cannot preserve the divergent state");
                sleep(RETRY_INTERVAL).await;
                continue;
            }
            verification.changed().await.map_err(convert_raft_error)?;
        }
    }

    async fn preserve_state(&self, adapter: &RaftAdapter) -> Result<()> {
        let (context, copy) = (&self.context, adapter.copy_state());
        // After a restart, the state lacks the entries since its snapshot.
        (self.apply_log(&copy, self.log.get_last_log_id()?.next_index())).await?;
        let id = context.environment.generate_u64();
        let mut writer = context.store.begin_built_snapshot(id).await;
        let (state, meta) = {
            let applied = copy.applied.read();
            (applied.state.clone_state(), applied.meta.clone())
        };
        let max_resource_id = state.find_max_resource();
        for chunk in state.encode_chunks() {
            writer.write_chunk(&chunk).await?;
        }
        let file = writer.finish_snapshot().await?;
        let preserved = PreservedState {
            meta,
            layout: file.get_layout(),
            max_resource_id,
            is_replaced: false,
        };
        let preserved = Some((preserved, file));
        Ok((context
            .store
            .save_preserved_state(self.member.replica, preserved))
        .await?)
    }

    /// While this replica leads, commits the voters' reports to the membership. Runs until Raft stops.
    pub async fn record_pinned_ids(&self, raft: &Raft) -> Result<()> {
        let mut leadership = self.leadership.subscribe();
        loop {
            drop((leadership.wait_for(Option::is_some).await).map_err(convert_raft_error)?);
            let stored = raft
                .server_metrics()
                .borrow_watched()
                .membership_config
                .clone();
            let changes = BTreeMap::from_iter(stored.nodes().filter_map(|(&id, member)| {
                let max_pinned_id = self.find_reported_pinned_id(member);
                (max_pinned_id != member.max_pinned_id).then(|| {
                    let member = member.clone();
                    (
                        id,
                        Member {
                            max_pinned_id,
                            ..member
                        },
                    )
                })
            }));
            if !changes.is_empty()
                && stored.get_joint_config().len() == 1
                && let Err(error) =
                    (raft.change_membership(ChangeMembers::SetNodes(changes), false)).await
            {
                tracing::debug!(group = %self.group, %error, "cannot record the divergent voters");
            }
            sleep(self.context.config.get_heartbeat_interval()).await;
        }
    }
}
