//! Tasks that run on the thread that wakes them.
//!
//! A FUSE request and its connection each compute for microseconds, which is less than tokio needs
//! to wake a worker thread. So a *chained* task that another chained task wakes is polled next by
//! the same thread. Any other wake-up starts a new chain in a tokio task. Servers and Raft groups
//! were slower as chains; see `journal/latency-floors.md`.
//!
//! Invariants:
//! - A waker never polls a task, so a task may be woken while a lock is held.
//! - No other thread can take a task from a chain's queue. So a chained task must compute only
//!   briefly per poll, and whatever exceeds the limits of a chain starts a chain of its own.

use std::cell::RefCell;
use std::collections::VecDeque;

use async_task::Runnable;
pub use async_task::Task as ChainedTask;
use tokio::runtime::Handle;
use tokio::task::coop::has_budget_remaining;

const MAX_QUEUE_LENGTH: usize = 16;
const MAX_POLL_COUNT: usize = 64;

thread_local! {
    /// `Some` while this thread runs a chain.
    static QUEUE: RefCell<Option<VecDeque<Runnable>>> = const { RefCell::new(None) };
}

/// Starts `future` on the current runtime. Dropping the result cancels it.
pub fn spawn_chained<T: Send + 'static>(
    future: impl Future<Output = T> + Send + 'static,
) -> ChainedTask<T> {
    let (runnable, task) = create_task(future);
    runnable.schedule();
    task
}

/// Starts a detached task for `future`, and runs its chain before it returns. The calling thread
/// must have entered a runtime.
pub fn run_chained(future: impl Future<Output = ()> + Send + 'static) {
    let (runnable, task) = create_task(future);
    task.detach();
    if QUEUE.with_borrow(Option::is_some) {
        runnable.schedule();
    } else {
        run_chain(runnable);
    }
}

fn create_task<T: Send + 'static>(
    future: impl Future<Output = T> + Send + 'static,
) -> (Runnable, ChainedTask<T>) {
    let runtime = Handle::current();
    async_task::spawn(future, move |runnable| {
        if let Some(runnable) = try_enqueue(runnable) {
            runtime.spawn(async { run_chain(runnable) });
        }
    })
}

/// Returns `runnable` if this thread runs no chain, or if the queue is full.
fn try_enqueue(runnable: Runnable) -> Option<Runnable> {
    QUEUE.with_borrow_mut(|queue| match queue {
        Some(queue) if queue.len() < MAX_QUEUE_LENGTH => {
            queue.push_back(runnable);
            None
        }
        _ => Some(runnable),
    })
}

fn run_chain(first: Runnable) {
    QUEUE.set(Some(VecDeque::with_capacity(MAX_QUEUE_LENGTH)));
    scopeguard::defer! {
        for runnable in QUEUE.take().into_iter().flatten() {
            runnable.schedule();
        }
    }
    first.run();
    for _ in 1..MAX_POLL_COUNT {
        if has_budget_remaining()
            && let Some(runnable) = QUEUE.with_borrow_mut(|queue| queue.as_mut()?.pop_front())
        {
            runnable.run();
        } else {
            return;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::atomic::{AtomicUsize, Ordering};
    use std::task::Poll;

    use tokio::sync::oneshot;

    use super::*;

    #[tokio::test]
    async fn task_woken_by_chain_runs_in_that_chain() {
        let (input_sender, input) = oneshot::channel();
        let (output_sender, mut output) = oneshot::channel();
        run_chained(async { output_sender.send(input.await).unwrap() });
        run_chained(async { input_sender.send(7).unwrap() });
        assert_eq!(output.try_recv(), Ok(Ok(7)));
        assert_eq!(Handle::current().metrics().num_alive_tasks(), 0);
    }

    #[tokio::test]
    async fn task_woken_outside_chain_runs_on_runtime() {
        let (sender, receiver) = oneshot::channel();
        let task = spawn_chained(receiver);
        tokio::task::yield_now().await;
        sender.send(7).unwrap();
        assert!(!task.is_finished());
        assert_eq!(task.await, Ok(7));
    }

    #[tokio::test]
    async fn tasks_beyond_queue_length_run_on_runtime() {
        let (sender, mut receiver) = oneshot::channel();
        run_chained(async {
            let tasks = (0..100).map(|index| spawn_chained(async move { index }));
            sender.send(Vec::from_iter(tasks)).unwrap();
        });
        let tasks = receiver.try_recv().unwrap();
        let finished_count = tasks.iter().filter(|task| task.is_finished()).count();
        assert_eq!(finished_count, MAX_QUEUE_LENGTH);
        let outputs = futures::future::join_all(tasks).await;
        assert_eq!(outputs, Vec::from_iter(0..100));
    }

    #[tokio::test]
    async fn task_that_always_wakes_itself_releases_thread() {
        let poll_count = Arc::new(AtomicUsize::new(0));
        let counter = poll_count.clone();
        run_chained(std::future::poll_fn(move |context| {
            counter.fetch_add(1, Ordering::Relaxed);
            context.waker().wake_by_ref();
            Poll::Pending
        }));
        assert_eq!(poll_count.load(Ordering::Relaxed), MAX_POLL_COUNT);
        tokio::task::yield_now().await;
        assert!(poll_count.load(Ordering::Relaxed) > MAX_POLL_COUNT);
    }

    #[tokio::test]
    async fn dropping_task_drops_its_future() {
        let (sender, receiver) = oneshot::channel::<()>();
        let task = spawn_chained(async move {
            let _sender = sender;
            std::future::pending::<()>().await;
        });
        tokio::task::yield_now().await;
        drop(task);
        assert!(receiver.await.is_err());
    }
}
