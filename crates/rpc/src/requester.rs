//! The user for whom a task works. Each request carries it in its header, and its handler runs with it.
//!
//! Drives and shards divide their time by it. It grants no permission.

use shinglefs_protocol::share::Requester;

tokio::task_local! {
    static REQUESTER: Option<Requester>;
}

/// Returns `None` in the filesystem's own tasks.
pub fn get_requester() -> Option<Requester> {
    REQUESTER.try_get().ok().flatten()
}

/// Runs `task` for `requester`. The tasks that it spawns do not inherit that.
pub fn run_for_requester<F: Future>(
    requester: Option<Requester>,
    task: F,
) -> impl Future<Output = F::Output> {
    REQUESTER.scope(requester, task)
}

/// Like [`run_for_requester`], for a function that does not wait.
pub fn call_for_requester<T>(requester: Option<Requester>, function: impl FnOnce() -> T) -> T {
    REQUESTER.sync_scope(requester, function)
}

/// Makes `task` keep the current requester when it is spawned.
pub fn inherit_requester<F: Future>(task: F) -> impl Future<Output = F::Output> {
    run_for_requester(get_requester(), task)
}
