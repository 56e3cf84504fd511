//! Calls a server through another one while a partial partition blocks the direct path.
//!
//! A caller whose call stalls or fails pings the server, both directly and through other servers.
//!
//! Invariants:
//! - A relay is used only while it returns pings that the direct path does not. A server that is
//!   slow or down, and a caller that is isolated, get none.
//! - A relay forwards only the methods that its caller's role permits, only to the servers that it
//!   knows, and never through a further relay.
//! - Pings slow down in an overload: a target has at most one direct ping in flight, and a caller
//!   searches for at most `MAX_SEARCH_COUNT` relays at once, however many of its calls are late.
//! - A relay does not help a caller whose own link drops packets or whose host is overloaded, and each
//!   change of path fails calls. So a search outwaits the delays that several working paths have had.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::{Mutex, RwLock};
use serde::{Deserialize, Serialize};
use shinglefs_protocol::{Address, Error, Request, Role, TrafficClass, codec, define_requests};
use tokio::sync::{Notify, Semaphore};
use tokio::time::{Instant, sleep, sleep_until};
use tokio_util::task::AbortOnDropHandle;

use crate::client::{Channel, Reply};
use crate::frame::{Frame, FrameKind};
use crate::ping::Ping;
use crate::socket::{HANDSHAKE_TIMEOUT, MIN_RETRANSMISSION_TIMEOUT};
use crate::{Router, RpcClient};

const PING_INTERVAL: Duration = Duration::from_secs(1);
/// An abandoned ping replaces its connection, and a busy server must not get a handshake for each.
const DIRECT_PING_TIMEOUT: Duration = Duration::from_secs(5);
const DIRECT_PING_RETRY_DELAY: Duration = Duration::from_millis(150);
/// A working direct path answers sooner, and so costs no relayed ping.
const RELAYED_PING_DELAY: Duration = Duration::from_millis(40);
const RELAYED_PING_TIMEOUT: Duration = Duration::from_millis(300);
/// A relay returns this many pings in succession, which a chance delay of the direct one does not explain.
const RELAYED_PING_COUNT: usize = 3;
/// How long the direct ping may trail the relayed ones. It exceeds a retransmission and
/// `DIRECT_PING_RETRY_DELAY`. A blocked path then costs about as much as a failover.
const MAX_DIRECT_PING_LAG: Duration = Duration::from_millis(350);
const MAX_SEARCH_COUNT: usize = 2;
/// The searches for the relay of a silent target. The pause between them grows by `PING_INTERVAL`.
const SEARCH_ATTEMPT_COUNT: u32 = 3;
/// A delay of more targets than this is the caller's own.
const MAX_FAULTY_TARGET_COUNT: usize = 2;
const DELAY_RETENTION: Duration = Duration::from_secs(10);
/// A further loss of a packet doubles its delay, and a new connection needs several packets.
const OWN_DELAY_FACTOR: u32 = 4;

/// The payloads of the request and of the response pass through unchanged. The caller sends it on
/// the connection of `traffic_class`.
#[derive(Serialize, Deserialize)]
struct RelayCall {
    target: Address,
    method: u16,
    traffic_class: TrafficClass,
    body: Bytes,
    timeout: Duration,
    /// The caller's highest protocol version, which `target` checks.
    max_version: u16,
}

/// Each role has its own method, so that the server checks the caller's role as for any request.
#[derive(Serialize, Deserialize)]
#[serde(transparent)]
struct RelayRequest<const ROLE: u8>(RelayCall);

type ClientRelayRequest = RelayRequest<{ Role::Client as u8 }>;
type AdminRelayRequest = RelayRequest<{ Role::Admin as u8 }>;
type NodeRelayRequest = RelayRequest<{ Role::Node as u8 }>;

define_requests! {
    901: ClientRelayRequest => Bytes, Client, Bulk;
    902: AdminRelayRequest => Bytes, Admin, Bulk;
    903: NodeRelayRequest => Bytes, Node, Bulk;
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
    /// The relay of each target that has one, and since when the target has had any.
    relays: RwLock<BTreeMap<Address, (Address, Instant)>>,
    relay_added: Notify,
    search_permits: Semaphore,
    /// The last result of `list_candidates`, and its time.
    candidates: Mutex<Option<(Vec<Address>, Instant)>>,
    /// The longest recent time until each target answered directly, and when it did.
    direct_delays: Mutex<BTreeMap<Address, (Duration, Instant)>>,
}

impl RelayTable {
    pub fn new(rpc: RpcClient, list_candidates: Box<ListCandidates>) -> Self {
        Self {
            finder: Arc::new(RelayFinder {
                rpc,
                list_candidates,
                relays: RwLock::default(),
                relay_added: Notify::new(),
                search_permits: Semaphore::new(MAX_SEARCH_COUNT),
                candidates: Mutex::default(),
                direct_delays: Mutex::default(),
            }),
            tasks: Mutex::default(),
        }
    }

    pub fn get_relay(&self, target: &Address) -> Option<Address> {
        Some(self.finder.relays.read().get(target)?.0.clone())
    }

    /// Returns as soon as `target` has a relay.
    pub async fn wait_for_relay(&self, target: &Address) {
        loop {
            let relay_added = self.finder.relay_added.notified();
            if self.get_relay(target).is_some() {
                return;
            }
            relay_added.await;
        }
    }

    /// Lists the targets that have had a relay for at least `min_duration`.
    pub fn list_targets(&self, min_duration: Duration) -> Vec<Address> {
        (self.finder.relays.read().iter())
            .filter(|(_, (_, start_time))| start_time.elapsed() >= min_duration)
            .map(|(target, _)| target.clone())
            .collect()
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
        let start_time = Instant::now();
        let relay = tokio::select! {
            biased;
            () = self.wait_for_direct_reply(&target, Ping::default(), start_time) => None,
            relay = self.search_for_relay(&target) => relay,
        };
        if let Some(relay) = relay {
            tracing::warn!(%target, %relay, "relaying calls because the direct path is blocked");
            tokio::select! {
                biased;
                // A path that drops only large packets would stall the next large call.
                () = self.wait_for_direct_reply(&target, Ping::with_padding(), start_time) => {}
                () = self.use_relay(&target, relay) => {}
            }
            self.relays.write().remove(&target);
            tracing::info!(%target, "stopped relaying calls");
        }
        sleep(PING_INTERVAL).await;
    }

    async fn search_for_relay(&self, target: &Address) -> Option<Address> {
        let start_time = Instant::now();
        for attempt in 0..SEARCH_ATTEMPT_COUNT {
            sleep(RELAYED_PING_DELAY.max(PING_INTERVAL * attempt)).await;
            self.wait_for_own_delay(target, start_time).await;
            let permit = self.search_permits.acquire().await;
            let relay = (self.find_relay(target, self.choose_candidates(target))).await;
            drop(permit);
            if relay.is_some() {
                sleep(MAX_DIRECT_PING_LAG).await;
                self.wait_for_own_delay(target, start_time).await;
                return relay;
            }
        }
        None
    }

    /// Returns the delay that a working path to `target` can have, judging by the recent pings of all targets.
    fn estimate_own_delay(&self, target: &Address) -> Duration {
        let mut delays = self.direct_delays.lock();
        delays.retain(|_, (_, time)| time.elapsed() < DELAY_RETENTION);
        let mut delays = Vec::from_iter(delays.values().map(|(delay, _)| *delay));
        delays.sort_unstable();
        let delay = (delays.into_iter().nth_back(MAX_FAULTY_TARGET_COUNT)).unwrap_or_default();
        // A link that loses packets also loses those of a handshake, which are sent again much later.
        let may_repeat_handshake = delay >= MIN_RETRANSMISSION_TIMEOUT
            && !self
                .rpc
                .get_channel(target, Ping::TRAFFIC_CLASS)
                .is_connected();
        DIRECT_PING_TIMEOUT
            .min(OWN_DELAY_FACTOR * delay + HANDSHAKE_TIMEOUT * may_repeat_handshake.into())
    }

    async fn wait_for_own_delay(&self, target: &Address, start_time: Instant) {
        while start_time.elapsed() < self.estimate_own_delay(target) {
            sleep_until(start_time + self.estimate_own_delay(target)).await;
        }
    }

    /// The searches of one `PING_INTERVAL` share their candidates, each of which may cost a handshake.
    fn choose_candidates(&self, target: &Address) -> Vec<Address> {
        let mut cache = self.candidates.lock();
        cache.take_if(|(candidates, time)| {
            time.elapsed() >= PING_INTERVAL || candidates.contains(target)
        });
        let (candidates, _) =
            cache.get_or_insert_with(|| ((self.list_candidates)(target), Instant::now()));
        candidates.clone()
    }

    /// Publishes `relay`, and replaces it when it fails. Returns when no relay reaches `target`.
    async fn use_relay(&self, target: &Address, relay: Address) {
        let (start_time, mut next_relay) = (Instant::now(), Some(relay));
        while let Some(relay) = next_relay {
            (self.relays.write()).insert(target.clone(), (relay.clone(), start_time));
            self.relay_added.notify_waiters();
            sleep(PING_INTERVAL).await;
            next_relay = self.find_relay(target, vec![relay.clone()]).await;
            if next_relay.is_none() {
                let candidates = [self.choose_candidates(target), vec![relay]].concat();
                next_relay = self.find_relay(target, candidates).await;
            }
        }
    }

    /// Returns the first of `candidates` through which `target` answers.
    async fn find_relay(&self, target: &Address, candidates: Vec<Address>) -> Option<Address> {
        let ping_through = |relay: Address| async move {
            let channel = self.rpc.get_channel(&relay, Ping::TRAFFIC_CLASS);
            let ping = Ping::default();
            for _ in 0..RELAYED_PING_COUNT {
                let call = relay_call(&channel, target, &ping, Vec::new(), RELAYED_PING_TIMEOUT);
                call.await.ok()?;
            }
            Some(relay)
        };
        let pings = FuturesUnordered::from_iter(candidates.into_iter().map(ping_through));
        pings.filter_map(std::future::ready).next().await
    }

    /// Repeats `ping`, because a server that is starting refuses connections. Records the delay since `start_time`.
    async fn wait_for_direct_reply(&self, target: &Address, ping: Ping, start_time: Instant) {
        while (self.rpc.call(target, &ping, DIRECT_PING_TIMEOUT).await).is_err() {
            sleep(DIRECT_PING_RETRY_DELAY).await;
        }
        let (mut delays, delay) = (self.direct_delays.lock(), start_time.elapsed());
        let is_replaced = |(other, time): &(Duration, Instant)| {
            delay >= *other || time.elapsed() >= DELAY_RETENTION
        };
        // A longer silence was an outage.
        if delay < DIRECT_PING_TIMEOUT && delays.get(target).is_none_or(is_replaced) {
            delays.insert(target.clone(), (delay, Instant::now()));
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
        max_version: channel.get_max_version(),
    };
    let method = match R::ROLE {
        Role::Client => ClientRelayRequest::METHOD,
        Role::Admin => AdminRelayRequest::METHOD,
        Role::Node => NodeRelayRequest::METHOD,
    };
    let frame = Frame::encode(method, FrameKind::Request, &call, payload)?;
    let (body, payload) = channel.exchange_frames(frame, false, timeout, None).await?;
    Ok((codec::decode(&body)?, payload))
}

impl Router {
    /// Answers pings, and forwards calls of the methods so far to the addresses that are `is_known`.
    pub fn add_relay(
        &mut self,
        rpc: RpcClient,
        is_known: impl Fn(&Address) -> bool + Clone + Send + Sync + 'static,
    ) {
        self.add_ping_routes(rpc.clone());
        let methods = Vec::from_iter(self.routes.keys().copied());
        self.add_relay_route::<{ Role::Client as u8 }>(&methods, rpc.clone(), is_known.clone());
        self.add_relay_route::<{ Role::Admin as u8 }>(&methods, rpc.clone(), is_known.clone());
        self.add_relay_route::<{ Role::Node as u8 }>(&methods, rpc, is_known);
    }

    /// Forwards those of `methods` that `ROLE` permits.
    fn add_relay_route<const ROLE: u8>(
        &mut self,
        methods: &[u16],
        rpc: RpcClient,
        is_known: impl Fn(&Address) -> bool + Send + Sync + 'static,
    ) where
        RelayRequest<ROLE>: Request<Response = Bytes>,
    {
        let role = RelayRequest::<ROLE>::ROLE;
        let methods: BTreeSet<u16> = (methods.iter().copied())
            .filter(|&method| self.authorize_call(method, role).is_ok())
            .collect();
        self.add_with_payload(move |RelayRequest::<ROLE>(call), payload| {
            let RelayCall { target, method, .. } = &call;
            let channel = match methods.contains(method) && is_known(target) {
                true => {
                    (rpc.check_precondition()).map(|()| rpc.get_channel(target, call.traffic_class))
                }
                false => Err(Error::Unavailable {
                    reason: format!("this node does not relay method {method} to {target}"),
                }),
            };
            async move {
                let mut frame =
                    Frame::from_encoded_request(call.method, &call.body, vec![payload])?;
                frame.header.max_version = call.max_version;
                let (body, payload) = channel?
                    .exchange_frames(frame, false, call.timeout, None)
                    .await?;
                Ok((body, vec![payload]))
            }
        });
    }
}
