//! The decisions of the planner and the workers, as functions without I/O, clock or randomness.

pub mod cleaning;
pub(crate) mod layout;
mod overhead;
pub(crate) mod rebalance;
pub(crate) mod relocations;
pub mod repair;
pub mod survey;
#[cfg(test)]
pub(crate) mod test_fixture;
pub mod topology;
pub mod trash;
