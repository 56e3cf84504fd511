//! Keeps a node from serving with an outdated [`NodeRecord`], after a pause, a partition or a restart.
//!
//! Three *witnesses* fetch the records of all nodes each second, and the other nodes fetch theirs. A node
//! for which that fails asks all nodes itself. No Raft group takes part, so a change of leader has no effect.
//!
//! Invariants:
//! - A node serves and sends requests only within [`CONFIRMATION_LEASE`] of a time at which it had the
//!   records of a majority. So that long after a majority has stored a fact, no node acts without it.
//! - The members change only with the answers of a majority of the old and of the new ones. So a
//!   minority that has the cluster map's quorum cannot declare the majority lost.
//! - An address that neither a record, a map nor the seeds name has no effect, unless its certificate
//!   names a member, and such members complete a majority.

mod quorum;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::{Mutex, RwLock};
use serde::{Deserialize, Serialize};
use shinglefs_cluster::ClusterConfig;
use shinglefs_environment::Environment;
use shinglefs_protocol::cluster::{ClusterMap, NodeLiveness};
use shinglefs_protocol::{Address, Error, NodeId, Result, codec, define_requests};
use shinglefs_replication::{FilesystemRecord, MemberList, NodeRecord, ReplicaHost, VOTER_COUNT};
use shinglefs_routing::ClusterClient;
use shinglefs_rpc::{Peer, Router};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until};
use twox_hash::XxHash3_64;

use quorum::{Answer, Quorum, list_members};

pub const CONFIRMATION_LEASE: Duration = Duration::from_secs(8);
const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// Working witnesses keep a confirmation younger than two intervals.
const MAX_AGE_WITH_WITNESSES: Duration = Duration::from_secs(3);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(50);
const CALL_TIMEOUT: Duration = Duration::from_secs(3);
const WITNESS_COUNT: usize = 3;
const MAX_CALLER_COUNT: usize = 4096;

#[derive(Serialize, Deserialize)]
struct FetchRecord {
    sender_address: Address,
    known_digest: u64,
}

#[derive(Serialize, Deserialize)]
struct RecordReply {
    node: NodeId,
    /// `None` if it has the `known_digest`.
    record: Option<Arc<NodeRecord>>,
    /// The time since a majority last answered this node.
    majority_age: Option<Duration>,
    /// Only while the node knows no members. With fewer than three seeds, nothing else names three nodes.
    peer_addresses: BTreeSet<Address>,
}

/// Stores the revocations and the restores of a map. Returns the nodes of which the server needs a majority.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SaveNodeRecord(pub Arc<ClusterMap>);

define_requests! {
    806: SaveNodeRecord => BTreeSet<NodeId>, Admin, Control;
    810: FetchRecord => RecordReply, Node, Control;
}

/// Only the answers of a majority make the members of a map those of the record.
fn convert_to_record(map: &ClusterMap) -> NodeRecord {
    NodeRecord {
        revoked_serials: map.revoked_serials.clone(),
        filesystem: Some(FilesystemRecord {
            creation_time: map.creation_time,
            min_terms: map.min_terms.clone(),
            members: MemberList::default(),
        }),
    }
}

fn compute_digest(record: &NodeRecord) -> u64 {
    XxHash3_64::oneshot(&codec::encode(record))
}

struct State {
    quorum: Quorum,
    /// The peers' records while this node has no filesystem. It is neither stored nor applied, because
    /// the next `create` may replace that filesystem.
    peer_record: NodeRecord,
    peer_addresses: BTreeSet<Address>,
    /// The last request from each address that is no member's. Members may have moved there.
    caller_times: BTreeMap<Address, Instant>,
    /// The members of the latest map, and since when this node has known them.
    proposed_members: Option<(MemberList, Instant)>,
    majority_time: Option<Instant>,
}

/// What every request checks.
pub(crate) struct Confirmation {
    environment: Environment,
    /// The latest confirmation, and the error to return once it has expired.
    lease: RwLock<(Option<Instant>, Error)>,
}

impl Confirmation {
    pub fn new(node: NodeId, environment: Environment) -> Arc<Self> {
        let lease = RwLock::new((None, Error::NodeStarting { node }));
        Arc::new(Self { environment, lease })
    }

    pub fn check_lease(&self) -> Result<()> {
        match self.is_younger_than(CONFIRMATION_LEASE) {
            true => Ok(()),
            false => Err(self.lease.read().1.clone()),
        }
    }

    fn is_younger_than(&self, age: Duration) -> bool {
        let time = self.lease.read().0;
        time.is_some_and(|time| self.environment.is_lease_valid(time, age))
    }
}

pub(crate) struct RecordExchange {
    config: ClusterConfig,
    host: Arc<ReplicaHost>,
    confirmation: Arc<Confirmation>,
    apply_record: Box<dyn Fn(&NodeRecord) + Send + Sync>,
    /// Also keeps an older record from being applied after a newer one.
    state: Mutex<State>,
    /// A request shows an isolated node that a peer has started.
    peer_start: Notify,
}

impl RecordExchange {
    /// Calls `apply_record` with the stored record, and later with each change before it confirms that.
    pub fn new(
        config: ClusterConfig,
        destroyed_addresses: &[Address],
        host: Arc<ReplicaHost>,
        confirmation: Arc<Confirmation>,
        apply_record: impl Fn(&NodeRecord) + Send + Sync + 'static,
    ) -> Arc<Self> {
        apply_record(&host.get_node_record());
        Arc::new(Self {
            state: Mutex::new(State {
                quorum: Quorum::new(config.node, &config.seeds, destroyed_addresses),
                peer_record: NodeRecord::default(),
                peer_addresses: config.seeds.iter().cloned().collect(),
                caller_times: BTreeMap::new(),
                proposed_members: None,
                majority_time: None,
            }),
            config,
            host,
            confirmation,
            apply_record: Box::new(apply_record),
            peer_start: Notify::new(),
        })
    }

    pub fn apply_map(&self, map: &ClusterMap) {
        let mut state = self.state.lock();
        self.update_record(|record| {
            record.adopt(&convert_to_record(map));
            record.merge(&state.peer_record);
        });
        let (members, proposal) = (list_members(map), &mut state.proposed_members);
        match proposal {
            Some((proposed, _)) if proposed.addresses == members.addresses => *proposed = members,
            // The nodes of a new cluster join one by one.
            _ if members.addresses.len() < VOTER_COUNT => *proposal = None,
            _ => *proposal = Some((members, Instant::now())),
        }
    }

    /// Call it with the state locked.
    fn update_record(&self, update: impl FnOnce(&mut NodeRecord)) {
        if self.host.update_node_record(update) {
            (self.apply_record)(&self.host.get_node_record());
        }
    }

    fn get_members(&self, state: &State) -> MemberList {
        let record = self.host.get_node_record();
        let filesystem = (record.filesystem.as_ref()).or(state.peer_record.filesystem.as_ref());
        filesystem.map_or_else(MemberList::default, |record| record.members.clone())
    }

    pub fn register_admin_routes(self: &Arc<Self>, router: &mut Router) {
        let exchange = self.clone();
        router.add(move |SaveNodeRecord(map)| {
            let state = exchange.state.lock();
            exchange.update_record(|record| record.adopt(&convert_to_record(&map)));
            let members = exchange.get_members(&state).max(list_members(&map));
            let (nodes, host) = (
                state.quorum.list_counted_members(&members),
                exchange.host.clone(),
            );
            async move { host.sync_node_record().await.map(|()| nodes) }
        });
    }

    /// These need no confirmation.
    pub fn register_peer_routes(self: &Arc<Self>, router: &mut Router) {
        let exchange = self.clone();
        router.add(move |request| std::future::ready(Ok(exchange.answer_request(request))));
    }

    fn answer_request(&self, request: FetchRecord) -> RecordReply {
        let mut state = self.state.lock();
        let address = request.sender_address;
        if state.quorum.get_answer_time(&address).is_none()
            && self.confirmation.check_lease().is_err()
        {
            self.peer_start.notify_one();
        }
        let mut peer_addresses = BTreeSet::new();
        let members = self.get_members(&state).addresses;
        if members.is_empty() {
            state.peer_addresses.insert(address);
            peer_addresses.clone_from(&state.peer_addresses);
        } else if members.values().all(|member| *member != address)
            && !state.peer_addresses.contains(&address)
            && state.caller_times.len() < MAX_CALLER_COUNT
        {
            state.caller_times.insert(address, Instant::now());
        }
        let (record, environment) = (self.host.get_node_record(), &self.confirmation.environment);
        RecordReply {
            node: self.config.node,
            record: (compute_digest(&record) != request.known_digest).then_some(record),
            majority_age: (state.majority_time)
                .filter(|&time| environment.is_lease_valid(time, CONFIRMATION_LEASE))
                .map(|time| time.elapsed()),
            peer_addresses,
        }
    }

    /// `server` is `Some` if `address` is one of [`State::caller_times`].
    fn handle_reply(
        &self,
        address: Address,
        request_time: Instant,
        reply: RecordReply,
        server: Option<Peer>,
    ) {
        let mut state = self.state.lock();
        let answer = Answer {
            node: reply.node,
            time: request_time,
            majority_time: (reply.majority_age).and_then(|age| request_time.checked_sub(age)),
            is_certified: server.is_some_and(|server| server.node == Some(reply.node)),
        };
        if server.is_some() {
            let members = self.get_members(&state);
            let proposed = state.proposed_members.iter().map(|(list, _)| list);
            let is_named = (proposed.chain([&members]))
                .any(|list| list.addresses.values().any(|member| *member == address));
            let start_time = request_time.checked_sub(CALL_TIMEOUT);
            if !is_named && !state.quorum.admit_moved_node(answer, &members, start_time) {
                return;
            }
        }
        if let Some(record) = &reply.record {
            self.update_record(|own_record| own_record.merge(record));
            if self.host.get_node_record().filesystem.is_none() {
                state.peer_record.adopt(record);
            }
        }
        state.peer_addresses.extend(reply.peer_addresses);
        state.quorum.record_answer(address, answer);
        self.update_lease(&mut state);
    }

    fn update_lease(&self, state: &mut State) {
        let members = self.get_members(state);
        let tally = state.quorum.count_answers(&members);
        state.majority_time = tally.get_majority_time();
        // Equal addresses get the later version too, which overrides an old log that retires a member.
        if let Some((proposed, time)) = &state.proposed_members
            && *proposed > members
            && state.majority_time >= Some(*time)
            && state.quorum.count_answers(proposed).get_majority_time() >= Some(*time)
        {
            self.update_record(|record| {
                if let Some(FilesystemRecord { members, .. }) = &mut record.filesystem {
                    *members = proposed.max(members).clone();
                }
            });
        }
        let mut lease = self.confirmation.lease.write();
        lease.0 = lease.0.max(tally.get_confirmation_time());
        lease.1 = Error::NodeIsolated {
            reached_count: tally.count_reached_nodes(|time| time.elapsed() < CALL_TIMEOUT),
            member_count: tally.member_count,
        };
    }

    fn list_targets(&self, map: &ClusterMap) -> BTreeSet<Address> {
        let mut state = self.state.lock();
        self.update_lease(&mut state);
        let members = self.get_members(&state).addresses;
        state.caller_times.retain(|address, time| {
            time.elapsed() < CONFIRMATION_LEASE && members.values().all(|member| member != address)
        });
        let is_up =
            |node| (map.nodes.get(node)).is_some_and(|info| info.liveness == NodeLiveness::Up);
        let witnesses = members.iter().filter(|(node, _)| is_up(*node));
        let witnesses = witnesses.take(WITNESS_COUNT).map(|(_, address)| address);
        let mut addresses = BTreeSet::from_iter(witnesses.cloned());
        if addresses.len() < WITNESS_COUNT
            || addresses.contains(&self.config.address)
            || !self.confirmation.is_younger_than(MAX_AGE_WITH_WITNESSES)
        {
            let proposed = state.proposed_members.iter();
            addresses.extend(proposed.flat_map(|(list, _)| list.addresses.values().cloned()));
            if members.is_empty() || !self.confirmation.is_younger_than(MAX_AGE_WITH_WITNESSES) {
                addresses.extend(state.peer_addresses.iter().cloned());
                addresses.extend(state.caller_times.keys().cloned());
            }
            addresses.extend(members.into_values());
        }
        addresses.remove(&self.config.address);
        if self.confirmation.check_lease().is_err() {
            // Only the silent ones need the fast retries.
            addresses.retain(|address| {
                let time = state.quorum.get_answer_time(address);
                !time.is_some_and(|time| {
                    (self.confirmation.environment).is_lease_valid(time, POLL_INTERVAL)
                })
            });
        }
        addresses
    }

    /// Never returns.
    pub async fn renew_lease(&self, cluster: &ClusterClient) {
        let rpc = &cluster.rpc().without_precondition();
        let (mut calls, mut pending_addresses) = (FuturesUnordered::new(), BTreeSet::new());
        let (mut confirmed_time, mut was_confirmed) = (Instant::now(), true);
        // It tells peers that refuse this node from those that are down.
        let mut last_call_error = None;
        loop {
            let start_time = Instant::now();
            let known_digest = compute_digest(&self.host.get_node_record());
            for address in self.list_targets(&cluster.get_map()) {
                if pending_addresses.insert(address.clone()) {
                    let request = FetchRecord {
                        sender_address: self.config.address.clone(),
                        known_digest,
                    };
                    let is_caller = self.state.lock().caller_times.contains_key(&address);
                    calls.push(async move {
                        let result = match is_caller {
                            true => (rpc.call_directly(&address, &request, CALL_TIMEOUT).await)
                                .map(|(reply, server)| (reply, Some(server))),
                            false => (rpc.call(&address, &request, CALL_TIMEOUT).await)
                                .map(|reply| (reply, None)),
                        };
                        (address, start_time, result)
                    });
                }
            }
            let result = self.confirmation.check_lease();
            let interval = match &result {
                Ok(()) => {
                    (confirmed_time, was_confirmed) = (start_time, true);
                    POLL_INTERVAL
                }
                Err(error) => {
                    if confirmed_time.elapsed() > CALL_TIMEOUT && std::mem::take(&mut was_confirmed)
                    {
                        let last_call_error = last_call_error.as_ref().map(tracing::field::display);
                        tracing::warn!(%error, last_call_error, "this node is isolated");
                    }
                    (confirmed_time.elapsed() / 32).clamp(MIN_RETRY_DELAY, POLL_INTERVAL)
                }
            };
            let mut deadline = start_time + interval;
            loop {
                tokio::select! {
                    biased;
                    Some((address, time, result)) = calls.next() => {
                        pending_addresses.remove(&address);
                        match result {
                            Ok((reply, server)) => self.handle_reply(address, time, reply, server),
                            Err(error) => last_call_error = Some(error),
                        }
                    }
                    () = self.peer_start.notified() => deadline = start_time + MIN_RETRY_DELAY,
                    () = sleep_until(deadline) => break,
                }
            }
        }
    }
}
