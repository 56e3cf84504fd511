//! Tests of the crate's public interface.

mod calls;
mod fixture;
