//! A spawned task that other threads may also poll, which saves the wake-up of a runtime worker.
//!
//! Invariant: the future is always polled with the task's waker, so the task receives every event.

use std::sync::{Arc, Weak};
use std::task::{Context, Poll, Waker};

use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio_util::task::AbortOnDropHandle;

/// Dropping it cancels the future.
pub(crate) struct SharedTask {
    state: Weak<Mutex<State>>,
    task: AbortOnDropHandle<()>,
}

struct State {
    /// `None` once it has completed.
    future: Option<BoxFuture<'static, ()>>,
    /// `None` until the task's first poll.
    waker: Option<Waker>,
}

impl State {
    fn poll_future(&mut self, context: &mut Context) -> Poll<()> {
        if let Some(future) = &mut self.future {
            std::task::ready!(future.poll_unpin(context));
            self.future = None;
        }
        Poll::Ready(())
    }
}

impl SharedTask {
    pub fn spawn(future: impl Future<Output = ()> + Send + 'static) -> Self {
        let state = Arc::new(Mutex::new(State {
            future: Some(future.boxed()),
            waker: None,
        }));
        Self {
            state: Arc::downgrade(&state),
            task: AbortOnDropHandle::new(tokio::spawn(std::future::poll_fn(move |context| {
                let mut state = state.lock();
                state.waker = Some(context.waker().clone());
                state.poll_future(context)
            }))),
        }
    }

    pub fn is_finished(&self) -> bool {
        self.task.is_finished()
    }

    /// Polls the future on this thread. Returns `false` if the task has not started, has ended, or
    /// is being polled.
    pub fn try_poll(&self) -> bool {
        let Some(state) = self.state.upgrade() else {
            return false;
        };
        let Some(mut state) = state.try_lock() else {
            return false;
        };
        let Some(waker) = state.waker.clone() else {
            return false;
        };
        if (state.poll_future(&mut Context::from_waker(&waker))).is_ready() {
            waker.wake();
        }
        true
    }
}
