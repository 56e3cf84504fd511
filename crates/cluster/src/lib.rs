//! The cluster map, failure detection and space accounting.
//!
//! Every storage node runs a [`ClusterService`].
//! docs/internals/cluster.md describes the rules.

mod bootstrap;
mod column_placer;
mod config;
mod drain_rule;
mod heartbeat;
mod leader;
mod messages;
mod racks;
mod reachability;
mod service;
mod space;
mod state;
mod upgrade;
mod writable_nodes;

pub use bootstrap::create_cluster;
pub use column_placer::ColumnPlacer;
pub use config::ClusterConfig;
pub use drain_rule::DrainRule;
pub use leader::{VoterPlanner, list_groups};
pub use messages::{InspectNode, NodeReport};
pub use racks::RackRule;
pub use service::ClusterService;
pub use space::SpaceTracker;
pub use state::{decode_map_snapshot, encode_map_snapshot};
pub use upgrade::fetch_node_versions;
pub use writable_nodes::WritableNodes;
