//! Each process's copy of the cluster map, and the routing of its requests to leaders and drives.
//!
//! Mounts and nodes share this crate, so it does not depend on `replication`. docs/internals/cluster.md describes the rules.

mod bursts;
mod client;
mod leader_watch;
mod map_history;
mod messages;
mod router;
mod view;

pub use bursts::BurstTable;
pub use client::ClusterClient;
pub use leader_watch::LeaderWatch;
pub use map_history::MapHistory;
pub use messages::{GetCurrentMap, WaitForLeader};
pub use view::{View, WATCH_HOLD_TIME};
