//! The confirmed entries of a leader, for which its state machine waits. See `confirmation`.

use tokio::sync::watch;

use crate::store::RaftLog;
use crate::types::{LogId, create_log_id};

#[derive(Clone, Copy, Default, PartialEq)]
pub(super) struct GateState {
    pub confirmed: Option<LogId>,
    /// No mark up to this entry is needed any longer.
    pub released: Option<LogId>,
    /// The replica will confirm no further entry of this term or an earlier one.
    pub ended_term: u64,
}

#[derive(Default)]
pub(crate) struct ApplyGate(pub(super) watch::Sender<GateState>);

impl ApplyGate {
    /// Waits until the committed entry `log_id` of `log` may be applied. Returns the last entry that
    /// may be applied with it, and whether these may be acknowledged.
    pub async fn wait_for_entry(&self, log: &RaftLog, log_id: LogId) -> (LogId, bool) {
        let term = log_id.leader_id.term;
        let vote = (log.store).read_log(log.replica, |log| log.get_header().vote);
        let is_own_term = vote.ok().flatten().is_some_and(|vote| {
            (vote.leader_id.term, vote.leader_id.voted_for) == (term, log.replica)
        });
        let mut receiver = self.0.subscribe();
        let state = receiver.wait_for(|state| {
            !is_own_term || state.confirmed >= Some(log_id) || state.ended_term >= term
        });
        match state.await.expect("`self` holds the sender").confirmed {
            Some(confirmed) if confirmed >= log_id => (confirmed, true),
            _ => (create_log_id(term, u64::MAX), false),
        }
    }

    pub fn get_released_entry(&self) -> Option<LogId> {
        self.0.borrow().released
    }

    /// Releases the entries that wait when Raft stops.
    pub fn end_all_terms(&self) {
        self.0.send_modify(|state| state.ended_term = u64::MAX);
    }
}
