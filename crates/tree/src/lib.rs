//! Removes, copies and measures directory trees through a mount, with the caller's permissions.
//!
//! Invariants:
//! - Below the root of a tree, each call names one entry of an open directory, and follows no symbolic
//!   link. So a concurrent change cannot lead it out of the tree.
//! - A failed entry is reported, and the others proceed.

mod attributes;
mod copy;
mod copy_entry;
mod directory;
mod remove;
mod seal;
mod usage;
mod walk;

pub use copy::{clone_tree, copy_tree};
pub use remove::remove_tree;
pub use seal::set_tree_seal;
pub use usage::{Usage, measure_tree};

/// Receives the results of a command as they occur, from any thread.
pub trait Progress: Send + Sync + 'static {
    fn add_entries(&self, entry_count: usize, size_bytes: u64);
    fn add_failure(&self, error: anyhow::Error);
}

async fn run_blocking<T: Send + 'static>(function: impl FnOnce() -> T + Send + 'static) -> T {
    (tokio::task::spawn_blocking(function).await).expect("the task does not panic")
}
