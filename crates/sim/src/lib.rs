//! A seeded, deterministic simulation of a whole cluster. `docs/internals/testing.md` describes its use.
//!
//! [`Cluster`] runs the production nodes and clients on one thread, and is also the fixture of the
//! scenario tests. [`run_seed`] adds workloads, faults and checks. A violation is a panic.

pub mod audit;
mod cluster;
pub mod crash_points;
pub mod files;
mod injector;
mod liveness;
pub mod main_job;
mod node_faults;
mod platform;
mod profile;
mod replica_digests;
mod run;
pub mod stored;
mod workload;

pub use cluster::{Cluster, ClusterOptions, Host};
pub use liveness::run_liveness_seed;
pub use node_faults::{NodeFault, NodeFaultKind};
pub use platform::drive::SimulatedDrive;
pub use platform::observer::CrashTrigger;
pub use run::{Outcome, run_seed};
pub use workload::remove_tree;
pub use workload::tenant::set_tree_quota;

pub(crate) fn knob(name: &str, default: f64) -> f64 { std::env::var(name).map_or(default, |v| v.parse().unwrap()) } // KNOB
