//! Runs a future on the calling thread until it waits, and spawns it only when it is woken.
//!
//! Spawning from a FUSE thread wakes a runtime worker, which would only find the future pending.
//! The later wake-up comes from a worker, and that worker runs the new task itself.

use std::sync::Arc;
use std::task::{Context, Wake, Waker};

use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::runtime::Handle;

struct LazyTask {
    runtime: Handle,
    state: Mutex<State>,
}

enum State {
    Polling,
    Pending(BoxFuture<'static, ()>),
    Woken,
}

impl Wake for LazyTask {
    fn wake(self: Arc<Self>) {
        let previous = std::mem::replace(&mut *self.state.lock(), State::Woken);
        if let State::Pending(future) = previous {
            self.runtime.spawn(future);
        }
    }
}

pub fn spawn_lazily(runtime: &Handle, future: impl Future<Output = ()> + Send + 'static) {
    let _context = runtime.enter();
    let task = Arc::new(LazyTask {
        runtime: runtime.clone(),
        state: Mutex::new(State::Polling),
    });
    let (mut future, waker) = (future.boxed(), Waker::from(task.clone()));
    if (future.poll_unpin(&mut Context::from_waker(&waker))).is_pending() {
        let previous = std::mem::replace(&mut *task.state.lock(), State::Pending(future));
        if matches!(previous, State::Woken) {
            waker.wake();
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::sync::oneshot;

    use super::*;

    #[tokio::test]
    async fn pending_future_is_spawned_by_its_wake_up() {
        let runtime = Handle::current();
        let (input_sender, input) = oneshot::channel();
        let (output_sender, output) = oneshot::channel();
        spawn_lazily(&runtime, async {
            output_sender.send(input.await).unwrap();
        });
        assert_eq!(runtime.metrics().num_alive_tasks(), 0);
        input_sender.send(7).unwrap();
        assert_eq!(output.await, Ok(Ok(7)));
    }

    #[tokio::test]
    async fn wake_up_during_first_poll_is_not_lost() {
        let (sender, receiver) = oneshot::channel();
        spawn_lazily(&Handle::current(), async {
            std::future::poll_fn(|context| {
                context.waker().wake_by_ref();
                std::task::Poll::Ready(())
            })
            .await;
            futures::pending!();
            sender.send(()).unwrap();
        });
        assert_eq!(receiver.await, Ok(()));
    }
}
