//! Calls a server through another one while a partial partition blocks the direct path.
//!
//! The cluster map lists a node as down only if the map leader cannot hear it. So a caller whose
//! call stalls or fails pings the server, both directly and through other servers.
//!
//! Invariants:
//! - A relay is used only while it returns a ping that the direct path does not. A server that is
//!   slow or down, and a caller that is isolated, get none.
//! - A relay forwards only the methods of `Role::Client`, only to the servers that it knows, and
//!   never through a further relay.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::{Mutex, RwLock};
use serde::{Deserialize, Serialize};
use shinglefs_protocol::{Address, Error, Request, Role, TrafficClass, codec, define_requests};
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;

use crate::client::{Channel, Reply};
use crate::frame::{Frame, FrameKind};
use crate::{Router, RpcClient};

const PING_INTERVAL: Duration = Duration::from_secs(1);
/// Longer than a retransmission. A blocked path then costs about as much as a failover.
const DIRECT_PING_TIMEOUT: Duration = Duration::from_millis(390);
/// Relayed pings start and end well within the direct one, so that a server which returns or fails
/// meanwhile cannot answer only them.
const RELAYED_PING_DELAY: Duration = Duration::from_millis(40);
const RELAYED_PING_TIMEOUT: Duration = Duration::from_millis(300);

#[derive(Serialize, Deserialize)]
struct Ping;

/// The payloads of the request and of the response pass through unchanged.
#[derive(Serialize, Deserialize)]
struct RelayCall {
    target: Address,
    method: u16,
    traffic_class: TrafficClass,
    body: Bytes,
    timeout: Duration,
}

define_requests! {
    900: Ping => (), Client, Control;
    // The caller sends it on the connection of `traffic_class`.
    901: RelayCall => Bytes, Client, Bulk;
}

type ListCandidates = dyn Fn(&Address) -> Vec<Address> + Send + Sync;

/// One caller's relays, and the tasks that maintain them.
pub(crate) struct RelayTable {
    finder: Arc<RelayFinder>,
    tasks: Mutex<BTreeMap<Address, AbortOnDropHandle<()>>>,
}

struct RelayFinder {
    /// Uses no relays itself.
    rpc: RpcClient,
    list_candidates: Box<ListCandidates>,
    /// The relay of each target that has one.
    relays: RwLock<BTreeMap<Address, Address>>,
}

impl RelayTable {
    pub fn new(rpc: RpcClient, list_candidates: Box<ListCandidates>) -> Self {
        Self {
            finder: Arc::new(RelayFinder {
                rpc,
                list_candidates,
                relays: RwLock::default(),
            }),
            tasks: Mutex::default(),
        }
    }

    pub fn get_relay(&self, target: &Address) -> Option<Address> {
        self.finder.relays.read().get(target).cloned()
    }

    /// Starts to ping `target`, unless that is in progress.
    pub fn start_path_check(&self, target: &Address) {
        let mut tasks = self.tasks.lock();
        tasks.retain(|_, task| !task.is_finished());
        tasks.entry(target.clone()).or_insert_with(|| {
            let check = self.finder.clone().maintain_relay(target.clone());
            AbortOnDropHandle::new(tokio::spawn(check))
        });
    }
}

impl RelayFinder {
    /// Returns once `target` answers directly, or on no path.
    async fn maintain_relay(self: Arc<Self>, target: Address) {
        loop {
            let interval = sleep(PING_INTERVAL);
            let Some(relay) = self.find_relay(&target).await else {
                if self.relays.write().remove(&target).is_some() {
                    tracing::info!(%target, "stopped relaying calls");
                }
                return interval.await;
            };
            let previous = self.relays.write().insert(target.clone(), relay.clone());
            if previous.is_none() {
                tracing::warn!(%target, %relay, "relaying calls because the direct path is blocked");
            }
            interval.await;
        }
    }

    async fn find_relay(&self, target: &Address) -> Option<Address> {
        let current = self.relays.read().get(target).cloned();
        let candidates =
            current.map_or_else(|| (self.list_candidates)(target), |relay| vec![relay]);
        let ping_through = |relay: Address| async move {
            sleep(RELAYED_PING_DELAY).await;
            let channel = self.rpc.get_channel(&relay, Ping::TRAFFIC_CLASS);
            let ping = relay_call(&channel, target, &Ping, Vec::new(), RELAYED_PING_TIMEOUT);
            ping.await.is_ok().then_some(relay)
        };
        let pings = FuturesUnordered::from_iter(candidates.into_iter().map(ping_through));
        let mut relays = pings.filter_map(std::future::ready);
        tokio::select! {
            biased;
            () = self.wait_for_direct_reply(target) => None,
            (relay, ()) = futures::future::join(relays.next(), sleep(DIRECT_PING_TIMEOUT)) => relay,
        }
    }

    /// Repeats the ping, because a server that is starting refuses connections.
    async fn wait_for_direct_reply(&self, target: &Address) {
        while (self.rpc.call(target, &Ping, DIRECT_PING_TIMEOUT).await).is_err() {
            sleep(RELAYED_PING_DELAY).await;
        }
    }
}

/// Calls `target` through the server of `channel`.
pub(crate) async fn relay_call<R: Request>(
    channel: &Channel,
    target: &Address,
    request: &R,
    payload: Vec<Bytes>,
    timeout: Duration,
) -> Reply {
    let call = RelayCall {
        target: target.clone(),
        method: R::METHOD,
        traffic_class: R::TRAFFIC_CLASS,
        body: codec::encode(request).into(),
        timeout,
    };
    let frame = Frame::encode(RelayCall::METHOD, FrameKind::Request, &call, payload)?;
    let (body, payload) = channel.exchange_frames(frame, false, timeout).await?;
    Ok((codec::decode(&body)?, payload))
}

impl Router {
    /// Answers pings, and forwards calls of the methods so far to the addresses that are `is_known`.
    pub fn add_relay(
        &mut self,
        rpc: RpcClient,
        is_known: impl Fn(&Address) -> bool + Send + Sync + 'static,
    ) {
        self.add(|Ping| async { Ok(()) });
        let methods: BTreeSet<u16> = (self.routes.keys().copied())
            .filter(|&method| self.authorize_call(method, Role::Client).is_ok())
            .collect();
        self.add_with_payload(move |call: RelayCall, payload| {
            let RelayCall { target, method, .. } = &call;
            let channel = match methods.contains(method) && is_known(target) {
                true => Ok(rpc.get_channel(target, call.traffic_class)),
                false => Err(Error::Unavailable {
                    reason: format!("this node does not relay method {method} to {target}"),
                }),
            };
            async move {
                let frame = Frame::from_encoded_request(call.method, &call.body, vec![payload])?;
                let (body, payload) = channel?.exchange_frames(frame, false, call.timeout).await?;
                Ok((body, vec![payload]))
            }
        });
    }
}
