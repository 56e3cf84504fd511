//! Tests of whole clusters on an in-process network, with paused time.

mod administration;
mod creation;
mod failures;
mod fixture;
mod routing;
