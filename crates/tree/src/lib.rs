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

use std::sync::LazyLock;

use rustix::process::{Resource, getrlimit};
use tokio::sync::Semaphore;

pub use copy::{clone_tree, copy_tree};
pub use remove::remove_tree;
pub use seal::set_tree_seal;
pub use usage::{Usage, measure_tree};

/// Receives the results of a command as they occur, from any thread.
pub trait Progress: Send + Sync + 'static {
    fn add_entries(&self, entry_count: usize, size_bytes: u64);
    fn add_failure(&self, error: anyhow::Error);
}

/// Returns how many tasks with `descriptor_count` descriptors each fit in a quarter of `RLIMIT_NOFILE`. Blocking
/// calls, unnamed copies and directories have one quarter each, and the last is for their ancestors.
fn count_fitting_tasks(descriptor_count: u64) -> usize {
    let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    (limit / 4 / descriptor_count).clamp(1, u32::MAX.into()) as usize
}

/// `function` may open two descriptors, and must not wait for another task.
async fn run_blocking<T: Send + 'static>(function: impl FnOnce() -> T + Send + 'static) -> T {
    static PERMITS: LazyLock<Semaphore> = LazyLock::new(|| Semaphore::new(count_fitting_tasks(2)));
    let _permit = PERMITS.acquire().await;
    (tokio::task::spawn_blocking(function).await).expect("the task does not panic")
}
