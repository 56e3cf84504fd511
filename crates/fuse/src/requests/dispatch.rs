//! Runs requests, and abandons those whose caller has been killed.
//!
//! Invariant: a FUSE thread never waits for the cluster or for another request. It polls a request
//! once, which answers whatever is cached or queues its RPC, and otherwise leaves it to the runtime.
//!
//! Invariant: no part of an abandoned request takes effect after a later call. A mutation is fenced, a write
//! undoes its copy before its reply, and later locks of its owner wait for a `FLUSH`.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use fuser::{Errno, RequestId};
use futures::FutureExt;
use shinglefs_client::Client;
use shinglefs_protocol::TrafficClass;
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use crate::context::callers::Caller;
use crate::convert::RequestResult;
use crate::expiring_map::ExpiringMap;
use crate::takeover::gate::{Admission, RequestClass, RequestGate};

/// The kernel interrupts a request only for its first signal, and does not say whether that is fatal.
/// So a waiting request checks its caller at this interval.
const KILL_POLL_INTERVAL: Duration = Duration::from_millis(1500);
/// An abandoned mutation is answered once it is fenced, or after this time if its shard is unreachable.
const FENCE_TIMEOUT: Duration = Duration::from_millis(300);
/// A killed thread closes its files one by one. For this long after an abandoned commit, those requests are abandoned without a wait.
const KILLED_CALLER_RETENTION: Duration = Duration::from_secs(10);
/// An interrupt can arrive before its request has begun to wait for it.
const INTERRUPT_RETENTION: Duration = Duration::from_secs(60);

/// Whether the caller may repeat a request that was abandoned.
#[derive(Clone, Copy)]
pub enum RequestKind {
    /// It fails with `EINTR`.
    Repeatable,
    /// It may have taken effect, and fails with `EIO`.
    Mutation,
    /// The same, for a request that applies its sender's fence itself, and ends by itself after a kill.
    Write,
    /// The same, for a request that only completes earlier changes.
    Commit,
}

impl RequestKind {
    pub fn get_class(self) -> RequestClass {
        match self {
            Self::Mutation | Self::Write => RequestClass::Change,
            Self::Repeatable | Self::Commit => RequestClass::Other,
        }
    }
}

/// Polls `task` once on this thread, and spawns it unless that completes it.
pub fn poll_or_spawn(task: impl Future<Output = ()> + Send + 'static) {
    let mut task = Box::pin(task);
    if task.as_mut().now_or_never().is_none() {
        tokio::spawn(task);
    }
}

/// Completes once `caller` has a fatal signal, which it first checks after [`KILL_POLL_INTERVAL`].
pub async fn wait_for_kill(caller: Option<Caller>) {
    sleep(KILL_POLL_INTERVAL).await;
    while !caller.is_some_and(Caller::is_killed) {
        sleep(KILL_POLL_INTERVAL).await;
    }
}

/// Fences them at their shards, or else keeps them from reaching those after a partition.
async fn cancel_abandoned_mutations(client: &Client) {
    if timeout(FENCE_TIMEOUT, client.wait_for_fences())
        .await
        .is_err()
    {
        let rpc = client.cluster().rpc();
        rpc.discard_dropped_calls(TrafficClass::Control).await;
    }
}

pub struct Dispatcher {
    pub runtime: Handle,
    pub gate: Arc<RequestGate>,
    client: Client,
    killed_callers: Arc<ExpiringMap<Caller, ()>>,
    /// When each recently interrupted request was interrupted.
    interrupt_times: watch::Sender<BTreeMap<u64, Instant>>,
}

impl Dispatcher {
    pub fn new(runtime: Handle, client: Client) -> Self {
        Self {
            runtime,
            client,
            killed_callers: Arc::new(ExpiringMap::new(KILLED_CALLER_RETENTION)),
            gate: Arc::default(),
            interrupt_times: watch::Sender::default(),
        }
    }

    pub fn run_request<T: Send>(
        &self, caller: Option<Caller>, kind: RequestKind, mut admission: Admission,
        operation: impl Future<Output = RequestResult<T>> + Send + 'static,
        respond: impl FnOnce(RequestResult<T>) + Send + 'static,
    ) {
        let _context = self.runtime.enter();
        let errno = match kind {
            RequestKind::Repeatable => Errno::EINTR,
            RequestKind::Mutation | RequestKind::Write | RequestKind::Commit => Errno::EIO,
        };
        let killed_callers = self.killed_callers.clone();
        let client = matches!(kind, RequestKind::Mutation).then(|| self.client.clone());
        poll_or_spawn(async move {
            if admission.is_in_doubt {
                return respond(Err(Errno::EIO.into()));
            } else if !admission.is_admitted() {
                Box::pin(admission.wait_for_admission()).await;
            }
            let abandonment = async {
                let Some(caller) = caller.filter(|_| !matches!(kind, RequestKind::Write)) else {
                    return std::future::pending().await;
                };
                if killed_callers.get(&caller).is_none() || !caller.is_killed() {
                    wait_for_kill(Some(caller)).await;
                }
                // Another kind of request may have waited for a lease, while commits succeed.
                if matches!(kind, RequestKind::Commit) {
                    killed_callers.insert(caller, ());
                }
            };
            let mut operation = pin!(Some(operation));
            let result = tokio::select! {
                biased;
                result = operation.as_mut().as_pin_mut().expect("it was just set") => Some(result),
                () = abandonment => None,
            };
            // A `FLUSH` must still release its owner's locks.
            if result.is_some() || !matches!(kind, RequestKind::Commit) {
                operation.set(None);
            }
            if let Some(client) = client.filter(|_| result.is_none()) {
                Box::pin(cancel_abandoned_mutations(&client)).await;
            }
            respond(result.unwrap_or(Err(errno.into())));
            drop(admission);
            if let Some(operation) = operation.as_pin_mut() {
                let _ = operation.await;
            }
        });
    }

    pub fn record_interrupt(&self, id: RequestId) {
        self.interrupt_times.send_modify(|times| {
            while let Some(oldest) = times.first_entry()
                && oldest.get().elapsed() > INTERRUPT_RETENTION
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
