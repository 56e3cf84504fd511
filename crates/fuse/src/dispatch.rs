//! Runs requests, and abandons those whose caller has received a signal.
//!
//! Invariant: a FUSE thread never waits for the cluster or for another request. It polls a request
//! once, which answers whatever is cached or queues its RPC, and otherwise leaves it to the runtime.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use fuser::{Errno, RequestId};
use futures::FutureExt;
use shinglefs_protocol::session::SESSION_TIMEOUT;
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use crate::convert::RequestResult;

/// The kernel does not say whether a signal is fatal. So a request outlasts it by the time after which
/// the cluster, too, gives up on a mount that it cannot reach.
const INTERRUPT_TIMEOUT: Duration = SESSION_TIMEOUT;

/// Whether the caller may repeat a request that was abandoned.
#[derive(Clone, Copy)]
pub enum RequestKind {
    /// It fails with `EINTR`.
    Repeatable,
    /// It may still take effect, and fails with `EIO`.
    Mutation,
}

/// Polls `task` once on this thread, and spawns it unless that completes it.
pub fn poll_or_spawn(task: impl Future<Output = ()> + Send + 'static) {
    let mut task = Box::pin(task);
    if task.as_mut().now_or_never().is_none() {
        tokio::spawn(task);
    }
}

pub struct Dispatcher {
    pub runtime: Handle,
    /// When each recently interrupted request was interrupted.
    interrupt_times: watch::Sender<BTreeMap<u64, Instant>>,
}

impl Dispatcher {
    pub fn new(runtime: Handle) -> Self {
        Self {
            runtime,
            interrupt_times: watch::Sender::default(),
        }
    }

    pub fn run_request<T>(
        self: &Arc<Self>, id: RequestId, kind: RequestKind,
        operation: impl Future<Output = RequestResult<T>> + Send + 'static,
        respond: impl FnOnce(RequestResult<T>) + Send + 'static,
    ) {
        let (_context, dispatcher) = (self.runtime.enter(), self.clone());
        let errno = match kind {
            RequestKind::Repeatable => Errno::EINTR,
            RequestKind::Mutation => Errno::EIO,
        };
        poll_or_spawn(async move {
            let abandonment = async {
                // Keeps all shorter requests away from the shared table.
                sleep(INTERRUPT_TIMEOUT).await;
                let interrupt_time = dispatcher.wait_for_interrupt(id).await;
                sleep(INTERRUPT_TIMEOUT.saturating_sub(interrupt_time.elapsed())).await;
            };
            respond(tokio::select! {
                biased;
                result = operation => result,
                () = abandonment => Err(errno.into()),
            });
        });
    }

    pub fn record_interrupt(&self, id: RequestId) {
        self.interrupt_times.send_modify(|times| {
            while let Some(oldest) = times.first_entry()
                && oldest.get().elapsed() > 2 * INTERRUPT_TIMEOUT
            {
                oldest.remove();
            }
            times.entry(id.0).or_insert_with(Instant::now);
        });
    }

    /// Returns the time of the interrupt.
    pub async fn wait_for_interrupt(&self, id: RequestId) -> Instant {
        let mut receiver = self.interrupt_times.subscribe();
        let times = receiver.wait_for(|times| times.contains_key(&id.0)).await;
        times.expect("self has the sender")[&id.0]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn request_is_abandoned_one_timeout_after_its_interrupt() {
        let dispatcher = Arc::new(Dispatcher::new(Handle::current()));
        for (id, kind, delay, expected) in [
            (
                2,
                RequestKind::Repeatable,
                INTERRUPT_TIMEOUT / 2,
                Errno::EINTR,
            ),
            (4, RequestKind::Mutation, INTERRUPT_TIMEOUT * 9, Errno::EIO),
        ] {
            let (sender, receiver) = tokio::sync::oneshot::channel::<RequestResult<()>>();
            let respond = |result| sender.send(result).unwrap();
            dispatcher.run_request(RequestId(id), kind, std::future::pending(), respond);
            sleep(delay).await;
            let interrupt_time = Instant::now();
            dispatcher.record_interrupt(RequestId(id));
            let errno = receiver.await.unwrap().unwrap_err().0;
            assert_eq!(
                (errno, interrupt_time.elapsed()),
                (expected, INTERRUPT_TIMEOUT)
            );
        }
        assert_eq!(dispatcher.interrupt_times.borrow().len(), 1);
    }
}
