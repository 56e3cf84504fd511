//! The filesystem client.

pub mod write;
