//! The cluster map, failure detection, placement, and routing of requests to Raft leaders.
//!
//! Every storage node runs a [`ClusterService`], and every process uses a [`ClusterClient`].
//! docs/cluster.md describes the rules.

mod bootstrap;
mod client;
mod config;
mod heartbeat;
mod leader;
mod messages;
mod placement;
mod service;
mod state;

pub use bootstrap::create_cluster;
pub use client::ClusterClient;
pub use config::ClusterConfig;
pub use leader::{VoterPlanner, list_groups};
pub use messages::NodeReport;
pub use placement::{Placer, compute_full_width};
pub use service::ClusterService;
pub use state::{decode_map_snapshot, encode_map_snapshot};
