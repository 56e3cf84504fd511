//! The life cycle of a replica: its rejoin, Raft and its background tasks, and deletion.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use openraft::Instant as _;
use openraft::async_runtime::WatchReceiver;
use openraft::raft::VoteRequest;
use shinglefs_protocol::Result;
use tokio::task::JoinSet;
use tokio::time::{Instant, MissedTickBehavior, interval, sleep};

use crate::config::MIN_REPORTED_STALL_DURATION;
use crate::group::GroupRegistry;
use crate::network::ConnectionFactory;
use crate::rejoin::{RejoinDriver, wait_for_removal};
use crate::replacement::replace_voters;
use crate::replica::{Replica, convert_raft_error};
use crate::state_machine::{Raft, RaftAdapter};
use crate::store::StoreError;
use crate::types::{Metrics, NULL_REPLICA, SeededRuntime, Vote, create_log_id};

/// Runs the replica. Returns true if it must be deleted, and false if it has stopped.
pub(crate) async fn run_replica(replica: &Arc<Replica>, registry: &dyn GroupRegistry) -> bool {
    let context = &replica.context;
    let group = replica.group;
    let adapter = RaftAdapter::new(
        registry.create_state(group),
        replica.log.clone(),
        context.environment.clone(),
    )
    .with_gate(replica.apply_gate.clone());
    let run = async {
        if let Some(owner) = replica.find_other_owner() {
            tracing::warn!(%group, %owner, "the replica belongs to another node; it is deleted once its group has a leader");
            std::future::pending::<()>().await;
        }
        let mut rejoin = RejoinDriver::new(replica)?;
        if replica.is_restarted {
            replica.log.complete_snapshot_installation()?;
            futures::try_join!(rejoin.adopt_term(), adapter.load_stored_snapshot())?;
        }
        let seed = context.environment.generate_u64();
        Ok(SeededRuntime::scope(seed, run_raft(replica, registry, &adapter, rejoin)).await)
    };
    let result = tokio::select! {
        biased;
        () = context.store.wait_until_stopped() => return false,
        result = wait_for_removal(replica) => {
            tracing::info!(%group, "this node is no longer a member; deleting its replica");
            return result.is_ok();
        }
        result = run => result.map_err(|error| context.stop_on_drive_failure(error)),
    };
    match result {
        Err(error @ StoreError::CorruptSnapshot { .. }) => {
            tracing::error!(%group, %error, "the replica is dropped and rejoins under a new id");
            return true;
        }
        Err(error) => tracing::error!(%group, %error, "the replica cannot start"),
        Ok(Err(error)) => tracing::error!(%group, %error, "the replica has stopped"),
        Ok(Ok(())) => {}
    }
    false
}

/// Stops Raft and withdraws its handles when the replica's task ends or is aborted.
struct RunningGuard<'a> {
    replica: &'a Replica,
    registry: &'a dyn GroupRegistry,
    raft: Raft,
}

impl Drop for RunningGuard<'_> {
    fn drop(&mut self) {
        // The first poll signals the shutdown.
        let _ = self.raft.shutdown().now_or_never();
        self.replica.leadership.send_replace(None);
        self.replica.apply_gate.end_all_terms();
        self.registry.remove_group(self.replica);
        let running = self.replica.running.write().take();
        if let Some((_, adapter)) = running {
            adapter.verifier.reset();
        }
    }
}

async fn run_raft(
    replica: &Arc<Replica>,
    registry: &dyn GroupRegistry,
    adapter: &RaftAdapter,
    mut rejoin: RejoinDriver<'_>,
) -> Result<()> {
    let config = Arc::new(replica.context.config.create_raft_config(replica.group));
    let network = ConnectionFactory(replica.clone());
    let raft = Raft::new(
        replica.member.replica,
        config,
        network,
        replica.log.clone(),
        adapter.clone(),
    );
    let guard = RunningGuard {
        replica,
        registry,
        raft: raft.await.map_err(convert_raft_error)?,
    };
    let raft = &guard.raft;
    *replica.running.write() = Some((raft.clone(), adapter.clone()));
    registry.add_group(replica.clone(), raft.clone(), adapter.clone());

    // Encoding a snapshot takes CPU time, so it has a task of its own.
    let mut compaction = JoinSet::new();
    compaction.spawn({
        let (replica, raft, adapter) = (replica.clone(), raft.clone(), adapter.clone());
        async move {
            let preservation = replica.maintain_preserved_state(&adapter);
            futures::try_join!(replica.compact_log(&raft, &adapter), preservation).map(drop)
        }
    });
    let wait_for_compaction = async {
        compaction
            .join_next()
            .await
            .expect("a task was spawned")
            .map_err(convert_raft_error)?
    };
    let run_elections = async {
        rejoin.wait_for_catch_up().await?;
        replica.run_election_timer(raft).await
    };
    futures::try_join!(
        replica.confirm_entries(raft),
        replica.share_marked_generation(),
        track_leadership(replica, raft),
        enforce_timeouts(replica, raft),
        run_elections,
        replace_voters(replica, raft),
        replica.transfer_leadership_when_unfit(),
        replica.run_comparisons(),
        replica.record_pinned_ids(raft),
        track_progress(replica, raft),
        wait_for_compaction
    )?;
    Ok(())
}

fn get_leader_term(metrics: &Metrics) -> Option<u64> {
    (metrics.state.is_leader() && metrics.vote.committed).then_some(metrics.vote.leader_id.term)
}

async fn track_leadership(replica: &Replica, raft: &Raft) -> Result<()> {
    let mut receiver = raft.metrics();
    loop {
        let leadership = {
            let metrics = receiver.borrow_watched();
            metrics.running_state.clone().map_err(convert_raft_error)?;
            get_leader_term(&metrics).filter(|&term| {
                (metrics.last_applied).is_some_and(|log_id| log_id.leader_id.term == term)
                    && replica.get_stored_term() == term
            })
        };
        replica
            .leadership
            .send_if_modified(|current| std::mem::replace(current, leadership) != leadership);
        tokio::select! {
            biased;
            result = receiver.changed() => result.map_err(convert_raft_error)?,
            () = replica.log.vote_signal.notified() => {}
        }
    }
}

/// Updates [`Replica::progress_time`].
async fn track_progress(replica: &Replica, raft: &Raft) -> Result<()> {
    let receiver = raft.data_metrics();
    let mut previous_applied = None;
    loop {
        let (last_log, last_applied) = {
            let metrics = receiver.borrow_watched();
            (metrics.last_log, metrics.last_applied)
        };
        let is_leader = replica.leadership.borrow().is_some();
        if std::mem::replace(&mut previous_applied, last_applied) != last_applied
            || !is_leader
            || last_log == last_applied && replica.check_command_space(0).is_ok()
        {
            *replica.progress_time.lock() = Instant::now();
        }
        sleep(MIN_REPORTED_STALL_DURATION / 4).await;
    }
}

/// Ends the term of a leader that has no quorum. openraft would let it lead indefinitely, and its
/// heartbeats would keep followers that it cannot hear from electing another leader.
async fn enforce_timeouts(replica: &Replica, raft: &Raft) -> Result<()> {
    let mut ticks = interval(replica.context.config.leader_lease);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let receiver = raft.metrics();
    loop {
        ticks.tick().await;
        replica.discard_stalled_snapshot();
        let term = {
            let metrics = receiver.borrow_watched();
            let Some(term) = get_leader_term(&metrics) else {
                continue;
            };
            let mut contacts = replica.contacts.lock();
            if metrics
                .membership_config
                .voter_ids()
                .eq([replica.member.replica])
            {
                contacts.renew_term(term);
            }
            let age = metrics
                .last_quorum_acked
                .map_or(Duration::MAX, |time| time.into_inner().elapsed());
            if contacts.extend_term(term, age).is_ok() {
                continue;
            }
            term
        };
        tracing::warn!(group = %replica.group, term, "stepping down because no quorum responds");
        let request = VoteRequest::new(
            Vote::new(term + 1, NULL_REPLICA),
            Some(create_log_id(term, u64::MAX)),
        );
        raft.vote(request).await.map_err(convert_raft_error)?;
    }
}
