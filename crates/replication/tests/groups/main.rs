//! Groups under faults, through the public API.

mod consensus;
mod divergence;
mod fixture;
mod lost_state;
mod random_faults;
mod replacement;
mod storage;
