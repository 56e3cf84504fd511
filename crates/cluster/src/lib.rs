//! The cluster map, failure detection and administration.
//!
//! Every storage node runs a [`ClusterService`].
//! docs/internals/cluster.md describes the rules.

mod bootstrap;
mod config;
mod context;
mod heartbeat;
mod leader;
mod messages;
mod reachability;
mod service;
mod state;

pub use bootstrap::create_cluster;
pub use config::ClusterConfig;
pub use leader::{VoterPlanner, fetch_node_versions, list_groups};
pub use messages::{InspectNode, NodeReport};
pub use service::ClusterService;
pub use state::{decode_map_snapshot, encode_map_snapshot};
