//! The calling side: one multiplexed connection per address and traffic class.
//!
//! Invariants:
//! - A connection sends calls in the order in which their futures were first polled.
//! - Dropping a call removes its frame unless sending has begun, so the queue holds only frames
//!   whose callers are waiting, and a frame is never sent in part on a connection that stays open.
//! - The reader never waits for a caller, so a server can always deliver its responses.
//! - A stalled connection gets no new calls once one was abandoned. Its calls in flight keep their
//!   own timeouts, because a slow server may still answer them, unless a relay starts or ends.
//! - A timeout restarts whenever payloads that keep its connection busy make progress.
//! - Only point reads are delayed to form a batch, and only behind other point reads.

use std::collections::{BTreeMap, VecDeque};
use std::convert::Infallible;
use std::io;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;
use futures::task::AtomicWaker;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use shinglefs_protocol::{Address, Error, Request, Result, Role, TrafficClass, codec};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::sync::{Notify, oneshot};
use tokio::time::Instant;
use tokio_util::io::InspectReader;
use tokio_util::task::AbortOnDropHandle;

use crate::frame::{Batch, Frame, FrameKind, FrameReader, create_protocol_error};
use crate::link::RateLimit;
use crate::relay::{RelayTable, relay_call};
use crate::saturation::{BusyServers, LinkDirection};
use crate::{Connection, Network, Peer, VersionPolicy};

/// Covers connecting, authentication and the version exchange.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// A connection is stalled if it received nothing for this long while a call was unanswered.
const STALL_TIMEOUT: Duration = Duration::from_secs(1);
/// Exceeds the interval of checkpoints, which would otherwise begin with a handshake for each node.
const IDLE_TIMEOUT: Duration = Duration::from_secs(3600);
const SILENCE_CHECK_INTERVAL: Duration = Duration::from_millis(200);
/// With fewer point reads in transit, a further one is sent at once.
const MIN_BATCHING_READ_COUNT: usize = 4;
/// Limit of the time for which point reads wait for a larger batch.
const MAX_BATCHING_DELAY: Duration = Duration::from_millis(10);

/// A shared handle to a pool of connections, which are established on first use.
#[derive(Clone)]
pub struct RpcClient {
    network: Arc<dyn Network>,
    version_policy: VersionPolicy,
    channels: Arc<Mutex<ChannelPool>>,
    /// Every connection that the pool or a call may still refer to.
    open_channels: Arc<Mutex<ChannelList>>,
    busy_servers: Arc<BusyServers>,
    relays: Option<Arc<RelayTable>>,
    precondition: Option<Arc<Precondition>>,
    is_silence_expected: bool,
}

type Precondition = dyn Fn() -> Result<()> + Send + Sync;
type ChannelPool = FxHashMap<(Address, TrafficClass), Arc<Channel>>;
type ChannelList = Vec<(TrafficClass, std::sync::Weak<Channel>)>;

impl RpcClient {
    pub fn new(network: Arc<dyn Network>) -> Self {
        Self::with_version_policy(network, VersionPolicy::default())
    }

    pub fn with_version_policy(network: Arc<dyn Network>, version_policy: VersionPolicy) -> Self {
        Self {
            network,
            version_policy,
            channels: Arc::default(),
            open_channels: Arc::default(),
            busy_servers: Arc::default(),
            relays: None,
            precondition: None,
            is_silence_expected: false,
        }
    }

    /// Returns a handle to the same pool for calls that their server holds. They use a relay that other
    /// calls have found, but their silence starts no search for one.
    pub fn for_long_polls(&self) -> Self {
        Self {
            is_silence_expected: true,
            ..self.clone()
        }
    }

    /// Finds a relay to `address` in the background, if a call would need one.
    pub fn start_path_check(&self, address: &Address) {
        if let Some(relays) = &self.relays {
            relays.start_path_check(address);
        }
    }

    /// Returns a handle to the same pool whose calls return the error of `check` while it fails.
    pub fn with_precondition(
        &self,
        check: impl Fn() -> Result<()> + Send + Sync + 'static,
    ) -> Self {
        Self {
            precondition: Some(Arc::new(check)),
            ..self.clone()
        }
    }

    pub fn without_precondition(&self) -> Self {
        Self {
            precondition: None,
            ..self.clone()
        }
    }

    pub(crate) fn check_precondition(&self) -> Result<()> {
        self.precondition.as_ref().map_or(Ok(()), |check| check())
    }

    pub(crate) fn get_link(&self) -> crate::Link {
        self.network.get_link()
    }

    pub fn version_policy(&self) -> &VersionPolicy {
        &self.version_policy
    }

    /// Returns a handle to the same pool whose calls survive a partial partition.
    /// `list_candidates` returns a few servers that may relay to its argument; see
    /// [`crate::Router::add_relay`].
    pub fn with_relays(
        &self,
        list_candidates: impl Fn(&Address) -> Vec<Address> + Send + Sync + 'static,
    ) -> Self {
        let direct = self.without_relays();
        let relays = RelayTable::new(direct.without_precondition(), Box::new(list_candidates));
        Self {
            relays: Some(Arc::new(relays)),
            ..direct
        }
    }

    pub(crate) fn without_relays(&self) -> Self {
        Self {
            relays: None,
            ..self.clone()
        }
    }

    /// Returns a client of the same network that shares no connection with this one.
    pub(crate) fn with_new_pool(&self) -> Self {
        Self::with_version_policy(self.network.clone(), self.version_policy.clone())
    }

    /// Lists the addresses whose calls have been relayed for at least `min_duration`.
    pub fn list_relayed_addresses(&self, min_duration: Duration) -> Vec<Address> {
        (self.relays.as_ref()).map_or(Vec::new(), |relays| relays.list_targets(min_duration))
    }

    /// Whether this host's own link limits its transfers, as opposed to the links of a few servers.
    pub fn is_link_saturated(&self, direction: LinkDirection) -> bool {
        self.busy_servers.is_link_saturated(direction)
    }

    /// Calls `address`. After `Timeout` or `Unreachable` the request may have been executed.
    pub async fn call<R: Request>(
        &self,
        address: &Address,
        request: &R,
        timeout: Duration,
    ) -> Result<R::Response> {
        let (response, _) = self
            .call_with_payload(address, request, Vec::new(), timeout)
            .await?;
        Ok(response)
    }

    /// Like [`Self::call`], but uses no relay, and also returns the identity of the server.
    pub async fn call_directly<R: Request>(
        &self,
        address: &Address,
        request: &R,
        timeout: Duration,
    ) -> Result<(R::Response, Peer)> {
        self.check_precondition()?;
        let channel = self.get_channel(address, R::TRAFFIC_CLASS);
        let frame = Frame::encode(R::METHOD, FrameKind::Request, request, Vec::new())?;
        let (body, _) = (channel.exchange_frames(frame, R::IS_POINT_READ, timeout, None)).await?;
        let server = channel.calls.server.get().expect("the server has replied");
        Ok((codec::decode(&body)?, *server))
    }

    /// Like [`Self::call`]. The handler receives the concatenation of `payload`.
    pub async fn call_with_payload<R: Request>(
        &self,
        address: &Address,
        request: &R,
        payload: Vec<Bytes>,
        timeout: Duration,
    ) -> Result<(R::Response, Bytes)> {
        (self.call_with_notices(address, request, payload, timeout, None)).await
    }

    /// Like [`Self::call_with_payload`]. Each [notice](crate::NoticeSender) of the handler notifies `notices`.
    pub async fn call_with_notices<R: Request>(
        &self,
        address: &Address,
        request: &R,
        payload: Vec<Bytes>,
        timeout: Duration,
        notices: Option<Arc<Notify>>,
    ) -> Result<(R::Response, Bytes)> {
        self.check_precondition()?;
        let relays = self.relays.as_deref();
        let relay = relays.and_then(|relays| relays.get_relay(address));
        let channel = self.get_channel(relay.as_ref().unwrap_or(address), R::TRAFFIC_CLASS);
        let exchange = async {
            if relay.is_some() {
                // Boxed, so that the common path's future stays small.
                return Box::pin(relay_call(
                    &channel, address, request, payload, timeout, notices,
                ))
                .await;
            }
            let frame = Frame::encode(R::METHOD, FrameKind::Request, request, payload)?;
            channel
                .exchange_frames(frame, R::IS_POINT_READ, timeout, notices)
                .await
        };
        let wait_for_other_path = async {
            let relays = relays?;
            let mut start = channel.calls.create_call_start();
            channel.calls.wait_for_silence(&mut start).await;
            loop {
                if relays.get_relay(address) != relay {
                    return Some(Error::Unreachable {
                        address: address.clone(),
                        reason: format!("the connection to {} is stalled", channel.address),
                    });
                }
                if !self.is_silence_expected {
                    relays.start_path_check(address);
                }
                let has_new_relay = tokio::select! {
                    biased;
                    () = relays.wait_for_relay(address), if relay.is_none() => true,
                    () = channel.calls.wait_for_silence(&mut start) => false,
                };
                if has_new_relay && !channel.calls.is_silent_since(&start) {
                    channel.calls.wait_for_silence(&mut start).await;
                }
            }
        };
        let reply = tokio::select! {
            biased;
            reply = exchange => reply,
            Some(error) = wait_for_other_path => Err(error),
        };
        if matches!(reply, Err(Error::Unreachable { .. })) {
            self.start_path_check(address);
        }
        let (body, payload) = reply?;
        Ok((codec::decode(&body)?, payload))
    }

    pub(crate) fn get_channel(
        &self,
        address: &Address,
        traffic_class: TrafficClass,
    ) -> Arc<Channel> {
        let key = (address.clone(), traffic_class);
        let mut channels = self.channels.lock();
        if let Some(channel) = channels.get(&key)
            && !channel.task.is_finished()
            && channel.calls.is_usable()
        {
            return channel.clone();
        }
        let calls = Arc::new(CallTable {
            busy_servers: self.busy_servers.clone(),
            version_policy: self.version_policy.clone(),
            ..CallTable::default()
        });
        let connection = run_channel(self.network.clone(), address.clone(), calls.clone());
        let task = AbortOnDropHandle::new(tokio::spawn(connection));
        let channel = Arc::new(Channel {
            address: address.clone(),
            calls,
            task,
        });
        channels.insert(key, channel.clone());
        let mut open_channels = self.open_channels.lock();
        if open_channels.len() > 2 * channels.len() {
            open_channels.retain(|(_, channel)| channel.strong_count() > 0);
        }
        open_channels.push((traffic_class, Arc::downgrade(&channel)));
        channel
    }

    /// Closes each connection of `traffic_class` that may still transmit a dropped call. Its other calls
    /// fail with `Unreachable`.
    pub async fn discard_dropped_calls(&self, traffic_class: TrafficClass) {
        let channels = Vec::from_iter(
            (self.open_channels.lock().iter())
                .filter(|(class, _)| *class == traffic_class)
                .filter_map(|(_, channel)| channel.upgrade())
                .filter(|channel| channel.calls.state.lock().may_transmit_dropped_call()),
        );
        for channel in &channels {
            channel.task.abort();
            channel.calls.fail_calls(Error::Unreachable {
                address: channel.address.clone(),
                reason: "the connection was closed to discard a dropped call".to_owned(),
            });
        }
        while !channels.iter().all(|channel| channel.task.is_finished()) {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    }
}

/// The body and the payload of a response.
pub(crate) type Reply = Result<(Bytes, Bytes)>;

/// One connection. It closes when neither the pool nor a call refers to it.
pub(crate) struct Channel {
    address: Address,
    calls: Arc<CallTable>,
    task: AbortOnDropHandle<()>,
}

impl Channel {
    pub fn get_max_version(&self) -> u16 {
        self.calls.version_policy.get_max_version()
    }

    pub fn is_connected(&self) -> bool {
        self.calls.server.get().is_some()
    }

    pub async fn exchange_frames(
        &self,
        mut frame: Frame,
        is_point_read: bool,
        timeout: Duration,
        notices: Option<Arc<Notify>>,
    ) -> Reply {
        frame.header.max_version = frame.header.max_version.min(self.get_max_version());
        let (_guard, mut receiver) = self.calls.start_call(frame, is_point_read, notices)?;
        self.calls.send_loop.wake();
        let mut remaining = timeout;
        loop {
            if let Ok(reply) = tokio::time::timeout(remaining, &mut receiver).await {
                return reply.expect("a registered call's sender is dropped only after use");
            }
            remaining = timeout.saturating_sub(self.calls.get_progress_age());
            if remaining.is_zero() {
                return Err(Error::Timeout {
                    address: self.address.clone(),
                    timeout_ms: timeout.as_millis() as u64,
                });
            }
        }
    }
}

#[derive(Default)]
struct CallTable {
    state: Mutex<CallState>,
    send_loop: AtomicWaker,
    /// Set once the connection is established.
    server: OnceLock<Peer>,
    received_bytes: AtomicU64,
    /// When payloads last kept the connection busy, in either direction.
    progress_time: Mutex<Option<Instant>>,
    busy_servers: Arc<BusyServers>,
    version_policy: VersionPolicy,
}

#[derive(Default)]
struct CallState {
    next_call_id: u64,
    unsent_frames: BTreeMap<u64, Frame>,
    /// Each with the receiver of its notices.
    reply_senders: BTreeMap<u64, (oneshot::Sender<Reply>, Option<Arc<Notify>>)>,
    /// The start of the earliest call that was sent and abandoned with nothing received since.
    abandoned_call: Option<CallStart>,
    /// The last call that was sent and dropped without a response, and the last one with a response.
    dropped_call_id: Option<u64>,
    answered_call_id: Option<u64>,
    failure: Option<Error>,
    /// The point reads after the last call that the server is known to have received.
    point_read_ids: VecDeque<u64>,
    /// The last call that is not a point read.
    urgent_call_id: Option<u64>,
}

impl CallState {
    /// A response shows that the server has received all earlier calls.
    fn may_transmit_dropped_call(&self) -> bool {
        self.dropped_call_id > self.answered_call_id
    }

    /// Whether the unsent frames are point reads, and fewer than those in transit. A busy
    /// connection thus carries about two batches per round trip, however its calls arrive.
    fn is_batching(&self) -> bool {
        let unsent_count = self.unsent_frames.len();
        let in_transit_count = self.point_read_ids.len().saturating_sub(unsent_count);
        in_transit_count >= MIN_BATCHING_READ_COUNT
            && unsent_count < in_transit_count
            && self.unsent_frames.keys().next().copied() > self.urgent_call_id
    }
}

#[derive(Clone, Copy)]
struct CallStart {
    time: Instant,
    received_bytes: u64,
}

impl CallTable {
    fn start_call(
        &self,
        mut frame: Frame,
        is_point_read: bool,
        notices: Option<Arc<Notify>>,
    ) -> Result<(CallGuard<'_>, oneshot::Receiver<Reply>)> {
        let start = self.create_call_start();
        let (sender, receiver) = oneshot::channel();
        let mut state = self.state.lock();
        if let Some(failure) = &state.failure {
            return Err(failure.clone());
        }
        let call_id = state.next_call_id;
        state.next_call_id += 1;
        frame.header.call_id = call_id;
        state.unsent_frames.insert(call_id, frame);
        state.reply_senders.insert(call_id, (sender, notices));
        if is_point_read {
            state.point_read_ids.push_back(call_id);
        } else {
            state.urgent_call_id = Some(call_id);
        }
        drop(state);
        Ok((
            CallGuard {
                calls: self,
                call_id,
                start,
            },
            receiver,
        ))
    }

    fn create_call_start(&self) -> CallStart {
        CallStart {
            time: Instant::now(),
            received_bytes: self.received_bytes.load(Ordering::Relaxed),
        }
    }

    fn record_progress(&self, direction: LinkDirection, address: &Address) {
        *self.progress_time.lock() = Some(Instant::now());
        self.busy_servers.record_progress(direction, address);
    }

    fn get_progress_age(&self) -> Duration {
        (self.progress_time.lock()).map_or(Duration::MAX, |time| time.elapsed())
    }

    fn is_silent_since(&self, start: &CallStart) -> bool {
        start.received_bytes == self.received_bytes.load(Ordering::Relaxed)
    }

    fn is_stalled_since(&self, start: &CallStart) -> bool {
        self.is_silent_since(start) && start.time.elapsed() >= STALL_TIMEOUT
    }

    /// Waits for at least one check. Moves `start` forward whenever bytes have arrived.
    async fn wait_for_silence(&self, start: &mut CallStart) {
        loop {
            tokio::time::sleep(SILENCE_CHECK_INTERVAL).await;
            if self.is_silent_since(start) && self.get_progress_age() >= STALL_TIMEOUT {
                return;
            }
            *start = self.create_call_start();
        }
    }

    fn is_usable(&self) -> bool {
        let state = self.state.lock();
        let is_stalled = state
            .abandoned_call
            .is_some_and(|start| self.is_stalled_since(&start));
        state.failure.is_none() && !is_stalled
    }

    /// Checks `condition` at every poll, also without a wake-up.
    async fn wait_until(&self, condition: impl Fn(&CallState) -> bool) {
        std::future::poll_fn(|context| {
            let state = self.state.lock();
            if condition(&state) {
                return Poll::Ready(());
            }
            self.send_loop.register(context.waker());
            Poll::Pending
        })
        .await
    }

    async fn wait_for_batch(&self) -> Batch {
        let mut batch = Batch::default();
        while batch.is_empty() {
            (self.wait_until(|state| !state.unsent_frames.is_empty())).await;
            let batching = self.wait_until(|state| !state.is_batching());
            let _ = tokio::time::timeout(MAX_BATCHING_DELAY, batching).await;
            let mut state = self.state.lock();
            while !batch.is_full()
                && let Some((_, frame)) = state.unsent_frames.pop_first()
            {
                batch.push(frame);
            }
        }
        batch
    }

    fn finish_call(&self, call_id: u64, reply: Reply) {
        let mut state = self.state.lock();
        state.answered_call_id = state.answered_call_id.max(Some(call_id));
        let was_batching = state.is_batching();
        // An earlier read that is still unanswered waits in its handler, and delays no other.
        while state
            .point_read_ids
            .pop_front_if(|id| *id <= call_id)
            .is_some()
        {}
        if was_batching && !state.is_batching() {
            self.send_loop.wake();
        }
        let sender = state.reply_senders.remove(&call_id);
        drop(state);
        if let Some((sender, _)) = sender {
            let _ = sender.send(reply);
        }
    }

    fn fail_calls(&self, failure: Error) {
        let mut state = self.state.lock();
        state.unsent_frames.clear();
        while let Some((_, (sender, _))) = state.reply_senders.pop_first() {
            let _ = sender.send(Err(failure.clone()));
        }
        state.failure = Some(failure);
    }
}

/// Unregisters a call that completed, timed out or was cancelled.
struct CallGuard<'a> {
    calls: &'a CallTable,
    call_id: u64,
    start: CallStart,
}

impl Drop for CallGuard<'_> {
    fn drop(&mut self) {
        let mut state = self.calls.state.lock();
        let is_unanswered = state.reply_senders.remove(&self.call_id).is_some();
        let is_sent = state.unsent_frames.remove(&self.call_id).is_none();
        let is_recorded = state
            .abandoned_call
            .is_some_and(|start| self.calls.is_silent_since(&start));
        if is_unanswered && is_sent {
            state.dropped_call_id = state.dropped_call_id.max(Some(self.call_id));
            if !is_recorded {
                state.abandoned_call = Some(self.start);
            }
        }
    }
}

async fn run_channel(network: Arc<dyn Network>, address: Address, calls: Arc<CallTable>) {
    let Err(error) = run_connection(&*network, &address, &calls).await;
    tracing::debug!(%address, %error, "outgoing connection ended");
    let reason = match error.kind() {
        io::ErrorKind::UnexpectedEof => "the server closed the connection".to_owned(),
        _ => error.to_string(),
    };
    calls.fail_calls(Error::Unreachable { address, reason });
}

async fn run_connection(
    network: &dyn Network,
    address: &Address,
    calls: &CallTable,
) -> io::Result<Infallible> {
    let connection = tokio::time::timeout(
        CONNECT_TIMEOUT,
        connect(network, address, &calls.version_policy),
    )
    .await
    .map_err(|_| io::Error::other(format!("no connection within {CONNECT_TIMEOUT:?}")))??;
    calls.server.get_or_init(|| connection.peer);
    let link = connection.link.clone();
    connection
        .run(|reader, writer| {
            (
                receive_responses(reader, link.incoming, address, calls),
                send_requests(writer, link.outgoing, calls),
            )
        })
        .await
}

async fn connect(
    network: &dyn Network,
    address: &str,
    policy: &VersionPolicy,
) -> io::Result<Connection> {
    let mut connection = network.connect(address).await?;
    if connection.peer.role != Role::Node {
        return Err(io::Error::other(format!(
            "the server has role {:?}, expected Node",
            connection.peer.role
        )));
    }
    policy.exchange_versions(&mut *connection.stream).await?;
    Ok(connection)
}

async fn send_requests(
    mut writer: impl AsyncWrite + Unpin,
    limit: RateLimit,
    calls: &CallTable,
) -> io::Result<Infallible> {
    loop {
        match tokio::time::timeout(IDLE_TIMEOUT, calls.wait_for_batch()).await {
            Ok(batch) => batch.write_to(&mut writer, &limit).await?,
            Err(elapsed) if calls.state.lock().reply_senders.is_empty() => {
                return Err(elapsed.into());
            }
            Err(_) => {}
        }
    }
}

async fn receive_responses(
    reader: impl AsyncRead + Unpin,
    limit: RateLimit,
    address: &Address,
    calls: &CallTable,
) -> io::Result<Infallible> {
    let reader = InspectReader::new(reader, |bytes: &[u8]| {
        calls
            .received_bytes
            .fetch_add(bytes.len() as u64, Ordering::Relaxed);
    });
    let mut reader = FrameReader::new(reader, limit);
    loop {
        let header = reader.read_header().await?;
        let report_progress = || calls.record_progress(LinkDirection::Incoming, address);
        let (body, payload) = reader.read_content(&header, report_progress).await?;
        let reply = match header.kind {
            FrameKind::Response => Ok((body, payload)),
            FrameKind::Error => codec::decode(&body).and_then(Err),
            FrameKind::Progress => {
                calls.record_progress(LinkDirection::Outgoing, address);
                continue;
            }
            FrameKind::Notice => {
                let state = calls.state.lock();
                if let Some((_, Some(notices))) = state.reply_senders.get(&header.call_id) {
                    notices.notify_one();
                }
                continue;
            }
            FrameKind::Request => {
                return Err(create_protocol_error(format!(
                    "expected a response, got {header:?}"
                )));
            }
        };
        calls.finish_call(header.call_id, reply);
    }
}
