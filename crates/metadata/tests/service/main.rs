//! The metadata service with real replication, placement and drives, on a paused clock.

mod fixture;
mod handles;
mod leases;
mod segments;
mod transactions;
