//! What the simulated processes run on: schedulers, clocks, the network and drives.

pub mod drive;
pub mod executor;
pub mod network;
pub mod observer;
pub mod write_history;
