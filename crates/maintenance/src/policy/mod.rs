//! The decisions of the planner and the workers, as functions without I/O, clock or randomness.

pub mod cleaning;
pub(crate) mod layout;
pub(crate) mod rebalance;
pub(crate) mod repair;
pub(crate) mod survey;
#[cfg(test)]
pub(crate) mod test_fixture;
pub(crate) mod topology;
