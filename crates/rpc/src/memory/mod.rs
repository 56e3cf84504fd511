//! A deterministic in-process network for tests and the simulator.
//!
//! It behaves like TCP: bytes arrive in order, a partition holds them without any error until it
//! heals, and a connection to an address without a listener is refused. It uses only tokio's clock
//! and a seeded generator.

mod pipe;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::num::NonZeroU32;
use std::ops::RangeInclusive;
use std::sync::{Arc, Weak};
use std::time::Duration;

use async_trait::async_trait;
use futures::{FutureExt, future};
use parking_lot::Mutex;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use shinglefs_protocol::{Address, Role};
use tokio::sync::{Notify, mpsc};
use tokio::time::Instant;

use self::pipe::{MemoryStream, Pipe};
use crate::socket::{HANDSHAKE_TIMEOUT, MIN_RETRANSMISSION_TIMEOUT};
use crate::{CertificateSerial, Connection, Handshake, Listener, Network, Peer};

/// Connecting takes at least this long, so that a retry loop lets paused time advance.
const CONNECT_DELAY: Duration = Duration::from_millis(1);
const MAX_RETRANSMISSION_TIMEOUT: Duration = Duration::from_secs(120);
const PACKET_BYTES: usize = 9000;
const LISTEN_BACKLOG: usize = 4096;

type HostName = Arc<str>;
/// The sending host and the receiving host.
type Direction = (HostName, HostName);

/// A shared handle to the network. Faults name hosts as given to [`Self::create_host`].
#[derive(Clone)]
pub struct MemoryNetwork {
    state: Arc<Mutex<NetworkState>>,
    latency: Arc<Mutex<LatencyModel>>,
    partitions_changed: Arc<Notify>,
}

#[derive(Default)]
struct NetworkState {
    host_count: u64,
    /// The latest listener of each address. It is closed if its queue is.
    endpoints: BTreeMap<Address, Endpoint>,
    blocked_directions: BTreeSet<Direction>,
    isolated_hosts: BTreeSet<HostName>,
    blocked_servers: BTreeSet<HostName>,
    max_packet_bytes: BTreeMap<HostName, usize>,
    pipes: BTreeMap<Direction, Vec<Weak<Mutex<Pipe>>>>,
}

struct Endpoint {
    host: HostName,
    identity: Peer,
    queue: mpsc::Sender<Connection>,
}

struct LatencyModel {
    range: RangeInclusive<Duration>,
    generator: ChaCha8Rng,
    host_delays: BTreeMap<HostName, Duration>,
    /// The probability that a packet from or to each host is lost.
    host_losses: BTreeMap<HostName, f64>,
    retransmission_timeout: Duration,
    /// The rate of each limited host, and until when its uplink and its downlink are busy.
    host_rates: BTreeMap<HostName, (NonZeroU32, [Option<Instant>; 2])>,
}

impl LatencyModel {
    fn is_rate_limited(&self, direction: &Direction) -> bool {
        (self.host_rates.keys()).any(|host| involves_host(direction, host))
    }

    /// Returns when `length_bytes` will have passed the links of both hosts.
    fn reserve_links(&mut self, (source, destination): &Direction, length_bytes: usize) -> Instant {
        let mut time = Instant::now();
        for (index, host) in [source, destination].into_iter().enumerate() {
            if let Some((rate, end_times)) = self.host_rates.get_mut(host) {
                time = end_times[index].map_or(time, |end_time| end_time.max(time))
                    + Duration::from_secs(length_bytes as u64) / rate.get();
                end_times[index] = Some(time);
            }
        }
        time
    }

    /// Returns the time until `packet_count` packets have arrived, if each lost one is sent again
    /// after `first_timeout`. That is pessimistic, since TCP often learns of a loss from later packets.
    fn generate_loss_delay(
        &mut self,
        direction: &Direction,
        packet_count: usize,
        first_timeout: Duration,
    ) -> Duration {
        let losses = (self.host_losses.iter())
            .filter(|(host, _)| direction.0 != direction.1 && involves_host(direction, host));
        let arrival_probability: f64 = losses.map(|(_, loss)| 1.0 - loss).product();
        let (mut delay, mut timeout, mut lost_count) =
            (Duration::ZERO, first_timeout, packet_count);
        while arrival_probability < 1.0 && timeout < MAX_RETRANSMISSION_TIMEOUT {
            let is_lost = |_: &usize| !self.generator.random_bool(arrival_probability);
            lost_count = (0..lost_count).filter(is_lost).count();
            if lost_count == 0 {
                break;
            }
            (delay, timeout) = (delay + timeout, 2 * timeout);
        }
        delay
    }

    fn generate_latency(&mut self, sender: &str) -> Duration {
        let delay = self.host_delays.get(sender).copied().unwrap_or_default();
        delay + self.generator.random_range(self.range.clone())
    }
}

impl NetworkState {
    fn is_blocked(&self, direction: &Direction) -> bool {
        let (source, destination) = direction;
        let is_isolated =
            self.isolated_hosts.contains(source) || self.isolated_hosts.contains(destination);
        (is_isolated && source != destination) || self.blocked_directions.contains(direction)
    }

    fn is_port_blocked(&self, (client, server): &Direction) -> bool {
        client != server && self.blocked_servers.contains(server)
    }

    fn apply_faults(&self, direction: &Direction, pipe: &mut Pipe) {
        pipe.set_held(
            self.is_blocked(direction) || (pipe.is_to_server && self.is_port_blocked(direction)),
        );
        let limits = (self.max_packet_bytes.iter())
            .filter(|(host, _)| direction.0 != direction.1 && involves_host(direction, host));
        pipe.set_max_packet_bytes(limits.map(|(_, limit)| *limit).min());
    }

    fn create_pipe(&mut self, direction: Direction, is_to_server: bool) -> Arc<Mutex<Pipe>> {
        let mut pipe = Pipe::default();
        pipe.is_to_server = is_to_server;
        self.apply_faults(&direction, &mut pipe);
        let pipe = Arc::new(Mutex::new(pipe));
        let pipes = self.pipes.entry(direction).or_default();
        pipes.retain(|pipe| pipe.strong_count() > 0);
        pipes.push(Arc::downgrade(&pipe));
        pipe
    }

    fn visit_pipes(&self, visit: impl Fn(&Direction, &mut Pipe)) {
        for (direction, pipes) in &self.pipes {
            for pipe in pipes.iter().filter_map(Weak::upgrade) {
                visit(direction, &mut pipe.lock());
            }
        }
    }
}

impl MemoryNetwork {
    /// Creates a network without latency or faults.
    pub fn new(seed: u64) -> Self {
        let latency = LatencyModel {
            range: Duration::ZERO..=Duration::ZERO,
            generator: ChaCha8Rng::seed_from_u64(seed),
            host_delays: BTreeMap::new(),
            host_losses: BTreeMap::new(),
            // The kernel's clock ticks add about as much again.
            retransmission_timeout: 2 * MIN_RETRANSMISSION_TIMEOUT,
            host_rates: BTreeMap::new(),
        };
        Self {
            state: Arc::default(),
            latency: Arc::new(Mutex::new(latency)),
            partitions_changed: Arc::default(),
        }
    }

    /// Returns the [`Network`] of a process on host `name`, which may listen on any address.
    pub fn create_host(&self, name: &str, role: Role) -> Arc<MemoryHost> {
        let mut state = self.state.lock();
        state.host_count += 1;
        Arc::new(MemoryHost {
            network: self.clone(),
            name: name.into(),
            identity: Peer::new(role, CertificateSerial(state.host_count), name),
        })
    }

    /// Delays each later write by a uniform one-way latency. Tokio rounds it up to milliseconds.
    pub fn set_latency(&self, range: RangeInclusive<Duration>) {
        self.latency.lock().range = range;
    }

    /// Adds `delay` to the latency of each later write of `host`.
    pub fn set_host_delay(&self, host: &str, delay: Duration) {
        self.latency.lock().host_delays.insert(host.into(), delay);
    }

    /// Loses each later packet from or to `host` with `probability`, which delays its connection.
    pub fn set_host_loss(&self, host: &str, probability: f64) {
        assert!((0.0..=1.0).contains(&probability), "{probability}");
        (self.latency.lock().host_losses).insert(host.into(), probability);
    }

    /// Sets the delay of a packet that is lost once. Each further loss doubles it.
    pub fn set_retransmission_timeout(&self, timeout: Duration) {
        self.latency.lock().retransmission_timeout = timeout;
    }

    /// Limits each direction of the link of `host`, which its connections share equally.
    pub fn set_host_rate(&self, host: &str, bytes_per_second: NonZeroU32) {
        (self.latency.lock().host_rates).insert(host.into(), (bytes_per_second, [None; 2]));
    }

    pub fn clear_host_rate(&self, host: &str) {
        self.latency.lock().host_rates.remove(host);
    }

    /// Holds the traffic from `source` to `destination`.
    pub fn partition_one_way(&self, source: &str, destination: &str) {
        self.update_partitions(|state| {
            state
                .blocked_directions
                .insert((source.into(), destination.into()));
        });
    }

    /// Holds the traffic between two hosts in both directions.
    pub fn partition_hosts(&self, first: &str, second: &str) {
        self.partition_one_way(first, second);
        self.partition_one_way(second, first);
    }

    /// Holds the traffic between `host` and every other host.
    pub fn isolate_host(&self, host: &str) {
        self.update_partitions(|state| {
            state.isolated_hosts.insert(host.into());
        });
    }

    /// Holds the traffic from other hosts to the listeners of `host`. Its own connections work.
    pub fn block_ports(&self, host: &str) {
        self.update_partitions(|state| {
            state.blocked_servers.insert(host.into());
        });
    }

    /// Stalls each connection of `host` at its first write of over `max_packet_bytes`, like a wrong MTU.
    pub fn limit_packet_size(&self, host: &str, max_packet_bytes: usize) {
        self.update_partitions(|state| {
            state.max_packet_bytes.insert(host.into(), max_packet_bytes);
        });
    }

    /// Ends the isolation of `host` and every partition that names it.
    pub fn heal_host(&self, host: &str) {
        self.update_partitions(|state| {
            state.isolated_hosts.remove(host);
            state.blocked_servers.remove(host);
            state.max_packet_bytes.remove(host);
            state
                .blocked_directions
                .retain(|direction| !involves_host(direction, host));
        });
    }

    /// Ends all partitions and isolations. Held traffic is delivered.
    pub fn heal_partitions(&self) {
        self.update_partitions(|state| {
            state.isolated_hosts.clear();
            state.blocked_servers.clear();
            state.max_packet_bytes.clear();
            state.blocked_directions.clear();
        });
    }

    /// Fails both ends of every connection of `host` and discards the bytes in transit.
    pub fn reset_connections(&self, host: &str) {
        self.state.lock().visit_pipes(|direction, pipe| {
            if involves_host(direction, host) {
                pipe.reset();
            }
        });
    }

    fn update_partitions(&self, update: impl FnOnce(&mut NetworkState)) {
        let mut state = self.state.lock();
        update(&mut state);
        state.visit_pipes(|direction, pipe| state.apply_faults(direction, pipe));
        self.partitions_changed.notify_waiters();
    }
}

fn involves_host((source, destination): &Direction, host: &str) -> bool {
    **source == *host || **destination == *host
}

/// One process's view of a [`MemoryNetwork`].
pub struct MemoryHost {
    network: MemoryNetwork,
    name: HostName,
    identity: Peer,
}

impl MemoryHost {
    /// Returns the time that lost packets add to the handshakes of TCP and TLS with `address`.
    fn generate_handshake_delay(&self, address: &str) -> Duration {
        let Some(server) = (self.network.state.lock().endpoints.get(address))
            .map(|endpoint| endpoint.host.clone())
        else {
            return Duration::ZERO;
        };
        let (mut latency, direction) = (self.network.latency.lock(), (self.name.clone(), server));
        [HANDSHAKE_TIMEOUT, latency.retransmission_timeout]
            .map(|timeout| latency.generate_loss_delay(&direction, 2, timeout))
            .into_iter()
            .sum()
    }

    /// Returns `None` while a partition separates this host from `address`.
    fn try_connect(&self, address: &str) -> io::Result<Option<Connection>> {
        let mut state = self.network.state.lock();
        let endpoint = state
            .endpoints
            .get(address)
            .ok_or(io::ErrorKind::ConnectionRefused)?;
        let (server_identity, queue) = (endpoint.identity, endpoint.queue.clone());
        let outbound = (self.name.clone(), endpoint.host.clone());
        let inbound = (endpoint.host.clone(), self.name.clone());
        if state.is_blocked(&outbound)
            || state.is_blocked(&inbound)
            || state.is_port_blocked(&outbound)
        {
            return Ok(None);
        }
        let (client, server) = (outbound.clone(), inbound.clone());
        let (outbound, inbound) = (
            state.create_pipe(outbound, true),
            state.create_pipe(inbound, false),
        );
        let create_end = |direction, incoming, outgoing, peer| Connection {
            link: crate::Link::default(),
            stream: Box::new(MemoryStream::new(
                direction,
                incoming,
                outgoing,
                self.network.latency.clone(),
            )),
            peer,
            revocation: future::pending().boxed(),
        };
        queue
            .try_send(create_end(
                server,
                outbound.clone(),
                inbound.clone(),
                self.identity,
            ))
            .map_err(|_| io::ErrorKind::ConnectionRefused)?;
        Ok(Some(create_end(client, inbound, outbound, server_identity)))
    }
}

#[async_trait]
impl Network for MemoryHost {
    async fn connect(&self, address: &str) -> io::Result<Connection> {
        let latency = self.network.latency.lock().generate_latency(&self.name);
        tokio::time::sleep(CONNECT_DELAY + 2 * latency + self.generate_handshake_delay(address))
            .await;
        loop {
            let partitions_changed = self.network.partitions_changed.notified();
            if let Some(connection) = self.try_connect(address)? {
                return Ok(connection);
            }
            partitions_changed.await;
        }
    }

    async fn listen(&self, address: &str) -> io::Result<Box<dyn Listener>> {
        let mut state = self.network.state.lock();
        // A restarted process replaces its predecessor, whose tasks may not have been dropped yet.
        if let Some(endpoint) = state.endpoints.get(address)
            && endpoint.host != self.name
            && !endpoint.queue.is_closed()
        {
            let reason = format!("host {} already listens on {address}", endpoint.host);
            return Err(io::Error::new(io::ErrorKind::AddrInUse, reason));
        }
        let (queue, connections) = mpsc::channel(LISTEN_BACKLOG);
        let endpoint = Endpoint {
            host: self.name.clone(),
            identity: self.identity,
            queue,
        };
        state.endpoints.insert(address.into(), endpoint);
        Ok(Box::new(MemoryListener {
            address: address.into(),
            connections,
        }))
    }
}

struct MemoryListener {
    address: Address,
    connections: mpsc::Receiver<Connection>,
}

#[async_trait]
impl Listener for MemoryListener {
    async fn accept(&mut self) -> io::Result<Handshake> {
        match self.connections.recv().await {
            Some(connection) => Ok(future::ok(connection).boxed()),
            None => future::pending().await,
        }
    }

    fn local_address(&self) -> Address {
        self.address.clone()
    }
}
