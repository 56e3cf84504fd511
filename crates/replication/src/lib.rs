//! Raft groups of five voters whose log, votes and snapshots are appended to zones.
//!
//! A [`ReplicaHost`] owns a node's metadata drive and all replicas on it. A service implements
//! [`StateMachine`] and uses its replicas through [`Group`]. docs/internals/replication.md describes the rules
//! and the on-drive format.

mod bootstrap;
mod comparison;
mod config;
mod contacts;
mod context;
mod delay;
mod directory;
mod drive_supervisor;
mod election;
mod full_voters;
mod group;
mod host;
mod messages;
mod network;
mod preservation;
mod proposals;
mod rejoin;
mod replacement;
mod replica;
mod restore;
mod scrub;
mod slow_commits;
mod snapshots;
mod state_machine;
mod store;
mod supervisor;
mod transfer;
mod types;

pub use bootstrap::{create_replicas, initialize_group, initialize_group_in_term};
pub use comparison::Verification;
pub use config::ReplicationConfig;
pub use group::{Group, GroupSet, GroupStatus};
pub use host::ReplicaHost;
pub use rejoin::{CommitMarks, Mark, MarkBuffer, MarkCoverage, MarkFile, MarkStorage};
pub use restore::{
    RESTORE_TERM_MARGIN, ReplicaSummary, RestoredState, StoredReplica, is_term_superseded,
};
pub use state_machine::StateMachine;
pub use store::{
    FilesystemRecord, MarkDrives, MemberList, NodeRecord, PlanSummary, merge_revoked_serials,
};
pub use types::{Candidate, LogPosition, Member, ReplicaId, VOTER_COUNT};
