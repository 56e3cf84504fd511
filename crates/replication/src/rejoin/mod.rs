//! When a restarted replica may take part in Raft again (I10).
//!
//! Raft assumes that a voter forgets nothing, but a node can return with an old copy of its metadata
//! drive. [`state::Rejoin`] decides from the peers' answers and from three kinds of evidence, and no
//! timeout replaces any of them:
//!
//! | Evidence | Stored in | Shows |
//! |---|---|---|
//! | Log mark | The host's memory | Whether the drive is the one that the previous process wrote |
//! | Generation | The peers' logs; the data drives while a peer is silent | That the replica has run since this drive was written |
//! | Commit mark | The node's data drives, or the logs of the delegates that those name | That an entry was committed which only a bare majority held |
//!
//! `rules`, `state`, `quorum` and `confirmer` do no I/O, and the three models check the first three.
//! `driver`, `poll`, `confirmation` and `delegate_calls` perform their actions. The store's `mark`,
//! `generations` and `delegated_marks` only persist the evidence. journal/lost-state.md gives the reason
//! for each condition.

mod apply_gate;
mod commit_marks;
mod confirmation;
mod confirmer;
#[cfg(test)]
mod confirmer_tests;
mod delegate_calls;
mod delegates;
#[cfg(test)]
mod delegation_model;
mod driver;
mod freshness;
#[cfg(test)]
mod interleaving_model;
mod log_copy;
mod mark_file;
mod poll;
#[cfg(test)]
mod power_cut_model;
mod quorum;
mod rules;
mod state;

pub(crate) use apply_gate::ApplyGate;
pub(crate) use commit_marks::CommitMark;
pub use commit_marks::{CommitMarks, Mark, MarkCoverage};
pub(crate) use driver::RejoinDriver;
pub(crate) use freshness::{Freshness, Generation, Generations};
pub use mark_file::{MarkBuffer, MarkFile, MarkStorage};
pub(crate) use poll::{poll_replica, wait_for_removal};
pub(crate) use rules::{Evidence, MinState};
