//! The cluster map, failure detection, placement, and routing of requests to Raft leaders.

mod client;

pub use client::ClusterClient;
