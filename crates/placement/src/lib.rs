//! Decides where columns go. It does no I/O.
//!
//! The map leader sums the drives' reports in a [`SpaceTracker`] and publishes the result. From that, each
//! shard's [`Placer`] chooses the nodes of new segments, and the map leader's [`ColumnPlacer`] the drives of
//! rebuilt columns. docs/internals/allocation.md describes the rules.

mod capacity;
mod column_placer;
mod drain_rule;
mod parity_balance;
mod racks;
mod rebalance;
mod segment_placer;
mod space;
mod writable_nodes;

pub use column_placer::ColumnPlacer;
pub use drain_rule::DrainRule;
pub use parity_balance::ParityBalance;
pub use racks::RackRule;
pub use rebalance::select_moved_column;
pub use segment_placer::{ColumnPlacement, PlacementRequest, Placer, Purpose};
pub use space::{SpaceBacking, SpaceTracker, can_free_zones, tails};
pub use writable_nodes::WritableNodes;
