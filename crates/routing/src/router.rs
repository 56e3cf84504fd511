//! Sends requests to the leader of a Raft group.
//!
//! Invariants:
//! - A request is resent only after an error, a change of leader or term, or a timeout that
//!   doubles. So a slow leader gets few duplicates, and a silent one costs only its election.
//! - All callers of a group share one route and one probe rate, so the probe traffic of a process
//!   does not grow with its outstanding requests. A probe asks one voter, so a thousand mounts that
//!   start do not each connect to every voter at once.
//! - A leader that answers any request causes no probe. While it is silent, two voters hold one probe
//!   each until they know of a successor. So the probes of an overload are two a second.
//! - The paths to a silent leader's possible successors are checked during their election, so a search
//!   for a relay does not follow it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rand::seq::IndexedRandom;
use shinglefs_environment::Environment;
use shinglefs_protocol::cluster::{ClusterMap, FindLeader, LeaderHint};
use shinglefs_protocol::{Address, Error, GroupId, Request, Result};
use shinglefs_rpc::RpcClient;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use crate::leader_watch::{LEADER_HOLD_TIME, is_newer_leader};
use crate::messages::WaitForLeader;

/// A leader that has answered no request for this long, while one is outstanding, starts the probes.
const FIRST_PROBE_DELAY: Duration = Duration::from_millis(200);
const MIN_PROBE_INTERVAL: Duration = Duration::from_millis(25);
const MAX_PROBE_INTERVAL: Duration = Duration::from_secs(1);
const PROBE_TIMEOUT: Duration = LEADER_HOLD_TIME.saturating_add(Duration::from_secs(1));
/// One of the voters may be the second node that has failed.
const MAX_HELD_PROBE_COUNT: usize = 2;
/// The interval between checks of the paths to the voters doubles within a term.
const MIN_PATH_CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// The checks then add a fifth to the probes of an overload.
const MAX_PATH_CHECK_INTERVAL: Duration = Duration::from_secs(10);
const PROBED_SEED_COUNT: usize = 5;
const FIRST_ATTEMPT_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_ATTEMPT_TIMEOUT: Duration = Duration::from_secs(40);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(5);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(150);

/// When a silent leader starts a search for relays to its possible successors.
#[derive(Default)]
struct PathCheckSchedule {
    /// The leader's term at the last check, and the time of that check.
    last_check: Option<(u64, Instant)>,
    interval: Duration,
}

impl PathCheckSchedule {
    /// Returns whether a check is due while the leader of `term` is silent.
    fn start_check(&mut self, term: u64) -> bool {
        let is_same_term = self
            .last_check
            .is_some_and(|(last_term, _)| last_term == term);
        let interval = match is_same_term {
            true => self.interval,
            false => MIN_PATH_CHECK_INTERVAL,
        };
        let is_due = (self.last_check).is_none_or(|(_, time)| time.elapsed() >= interval);
        if is_due {
            self.last_check = Some((term, Instant::now()));
            self.interval = MAX_PATH_CHECK_INTERVAL.min(interval * (1 + u32::from(is_same_term)));
        }
        is_due
    }
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum RouteState {
    /// There is no address, or the last request to it failed.
    #[default]
    Invalid,
    /// The address came from a `NotLeader` error, so `term` is only a lower bound.
    Redirected,
    Confirmed,
}

#[derive(Default)]
struct Route {
    address: Address,
    term: u64,
    state: RouteState,
    /// Whether `address` has answered `NotLeader` since the last probe. It may be about to lead.
    has_refused: bool,
}

impl Route {
    fn get_hint(&self) -> Option<LeaderHint> {
        (self.state != RouteState::Invalid).then(|| LeaderHint {
            term: self.term,
            address: self.address.clone(),
        })
    }

    /// Returns whether outstanding requests must be resent.
    fn apply_hint(&mut self, hint: LeaderHint) -> bool {
        let is_accepted = match self.state {
            RouteState::Invalid => true,
            RouteState::Redirected => hint.term > self.term,
            RouteState::Confirmed => self
                .get_hint()
                .is_some_and(|known| is_newer_leader(&hint, &known)),
        };
        if !is_accepted {
            return false;
        }
        let is_same_leader = self.state == RouteState::Redirected && hint.address == self.address;
        *self = Self {
            address: hint.address,
            term: hint.term,
            state: RouteState::Confirmed,
            has_refused: false,
        };
        !is_same_leader
    }

    /// Returns whether outstanding requests must be resent.
    fn apply_failure(&mut self, address: &Address, error: &Error) -> bool {
        if self.address != *address {
            return false;
        }
        match error {
            Error::NotLeader {
                leader: Some(leader),
                ..
            } => {
                self.address = leader.clone();
                self.state = RouteState::Redirected;
                leader != address
            }
            Error::Unavailable { .. } => false,
            _ => {
                self.state = RouteState::Invalid;
                self.has_refused = matches!(error, Error::NotLeader { .. });
                false
            }
        }
    }
}

#[derive(Default)]
struct GroupRoute {
    route: watch::Sender<Route>,
    probes: Mutex<Probes>,
}

#[derive(Default)]
struct Probes {
    last_start_time: Option<Instant>,
    /// When a leader last gave a final answer.
    reply_time: Option<Instant>,
    path_checks: PathCheckSchedule,
    /// Selects the voter that was probed last. It starts at a random value.
    voter_cursor: Option<u32>,
    /// Each returns its target.
    tasks: JoinSet<Address>,
    /// The same for the probes that a voter holds.
    held_tasks: JoinSet<Address>,
    /// The targets whose probes are unanswered.
    pending_addresses: BTreeSet<Address>,
}

pub struct LeaderRouter {
    rpc: RpcClient,
    environment: Environment,
    seeds: Vec<Address>,
    map: watch::Receiver<Arc<ClusterMap>>,
    groups: Mutex<BTreeMap<GroupId, Arc<GroupRoute>>>,
}

impl LeaderRouter {
    pub fn new(
        rpc: RpcClient,
        environment: Environment,
        seeds: Vec<Address>,
        map: watch::Receiver<Arc<ClusterMap>>,
    ) -> Self {
        Self {
            rpc,
            environment,
            seeds,
            map,
            groups: Mutex::default(),
        }
    }

    /// Retries transient errors for ever. Also returns whether the request was sent more than once.
    pub async fn call<R: Request>(
        &self,
        group: GroupId,
        request: &R,
    ) -> (Result<R::Response>, bool) {
        let group_route = self.get_route(group);
        let mut receiver = group_route.route.subscribe();
        let start_time = Instant::now();
        let mut attempt_timeout = FIRST_ATTEMPT_TIMEOUT;
        let mut retry_delay = Duration::ZERO;
        let mut failed_term = 0;
        let mut is_repeated = false;
        loop {
            let min_term = self.map.borrow().get_min_term(group);
            if receiver.borrow().term < min_term {
                group_route.route.send_if_modified(|route| {
                    route.state = RouteState::Invalid;
                    false
                });
            }
            let target = {
                let route = receiver.borrow_and_update();
                (route.state != RouteState::Invalid).then(|| (route.address.clone(), route.term))
            };
            let Some((address, term)) = target else {
                tokio::select! {
                    biased;
                    _ = receiver.changed() => {}
                    () = self.run_probe_loop(group, &group_route, start_time) => {}
                }
                continue;
            };
            let result = tokio::select! {
                biased;
                result = self.rpc.call(&address, request, attempt_timeout) => Some(result),
                _ = receiver.changed() => None,
                () = async {
                    if !is_repeated {
                        sleep(FIRST_PROBE_DELAY).await;
                    }
                    self.run_probe_loop(group, &group_route, start_time).await;
                } => None,
            };
            match result {
                Some(Err(error)) if error.is_transient() => {
                    if std::mem::replace(&mut failed_term, term) < term {
                        retry_delay = Duration::ZERO;
                    }
                    if matches!(error, Error::Timeout { .. }) {
                        attempt_timeout = (attempt_timeout * 2).min(MAX_ATTEMPT_TIMEOUT);
                    }
                    group_route
                        .route
                        .send_if_modified(|route| route.apply_failure(&address, &error));
                    // The backoff spares a leader that refuses, and does not apply to its successor.
                    tokio::select! {
                        biased;
                        () = sleep(self.environment.add_jitter(retry_delay)) => {}
                        _ = receiver.wait_for(|route| route.term > term) => {}
                        () = self.run_probe_loop(group, &group_route, start_time) => {}
                    }
                    retry_delay = (retry_delay * 2).clamp(MIN_RETRY_DELAY, MAX_RETRY_DELAY);
                }
                Some(result) => {
                    group_route.probes.lock().reply_time = Some(Instant::now());
                    return (result, is_repeated);
                }
                None => {}
            }
            is_repeated = true;
        }
    }

    pub fn apply_hint(&self, group: GroupId, hint: LeaderHint) {
        self.get_route(group)
            .route
            .send_if_modified(|route| route.apply_hint(hint));
    }

    pub fn get_hint(&self, group: GroupId) -> Option<LeaderHint> {
        self.get_route(group).route.borrow().get_hint()
    }

    /// Returns the address that was last believed to lead `group`; empty if there was none.
    pub fn get_last_address(&self, group: GroupId) -> Address {
        self.get_route(group).route.borrow().address.clone()
    }

    fn get_route(&self, group: GroupId) -> Arc<GroupRoute> {
        self.groups.lock().entry(group).or_default().clone()
    }

    /// Never returns. The interval grows with the time since `start_time`.
    async fn run_probe_loop(&self, group: GroupId, route: &GroupRoute, start_time: Instant) {
        loop {
            let interval =
                (start_time.elapsed() / 16).clamp(MIN_PROBE_INTERVAL, MAX_PROBE_INTERVAL);
            self.start_probes(group, route, interval);
            sleep(interval).await;
        }
    }

    /// Asks the next voter who leads, unless one was asked within `interval` or the leader answers.
    fn start_probes(&self, group: GroupId, group_route: &GroupRoute, interval: Duration) {
        let mut probes = group_route.probes.lock();
        if probes
            .last_start_time
            .is_some_and(|time| time.elapsed() < interval)
        {
            return;
        }
        while let Some(Ok(address)) =
            (probes.tasks.try_join_next()).or_else(|| probes.held_tasks.try_join_next())
        {
            probes.pending_addresses.remove(&address);
        }
        // Without a map, the probes go to seeds, which need not be voters.
        let known_leader =
            (group_route.route.borrow().get_hint()).filter(|_| self.map.borrow().version > 0);
        let is_answering =
            (probes.reply_time).is_some_and(|time| time.elapsed() < FIRST_PROBE_DELAY);
        if known_leader.is_some()
            && (is_answering || probes.held_tasks.len() >= MAX_HELD_PROBE_COUNT)
        {
            return;
        }
        probes.last_start_time = Some(Instant::now());
        if let Some(leader) = &known_leader
            && probes.path_checks.start_check(leader.term)
        {
            (self.list_followers(group).iter())
                .for_each(|address| self.rpc.start_path_check(address));
        }
        let cursor = (probes.voter_cursor).map_or_else(
            || self.environment.generate_u64() as u32,
            |cursor| cursor.wrapping_add(1),
        );
        probes.voter_cursor = Some(cursor);
        let mut targets =
            self.list_probe_targets(group, cursor as usize, &probes.pending_addresses);
        group_route.route.send_if_modified(|route| {
            if std::mem::take(&mut route.has_refused) {
                targets.push(route.address.clone());
            }
            false
        });
        for address in targets {
            let (rpc, route) = (self.rpc.clone(), group_route.route.clone());
            probes.pending_addresses.insert(address.clone());
            let known_leader = known_leader.clone();
            let tasks = match known_leader {
                Some(_) => &mut probes.held_tasks,
                None => &mut probes.tasks,
            };
            tasks.spawn(async move {
                let reply = match known_leader {
                    Some(known_leader) => {
                        let request = WaitForLeader {
                            group,
                            known_leader,
                        };
                        rpc.for_long_polls()
                            .call(&address, &request, PROBE_TIMEOUT)
                            .await
                    }
                    None => {
                        rpc.call(&address, &FindLeader { group }, PROBE_TIMEOUT)
                            .await
                    }
                };
                if let Ok(Some(hint)) = reply {
                    route.send_if_modified(|route| route.apply_hint(hint));
                }
                address
            });
        }
    }

    /// Omits the last leader, which has failed or is slow to answer, unless it is the only voter.
    fn list_followers(&self, group: GroupId) -> Vec<Address> {
        let map = self.map.borrow().clone();
        let voters = map.get_voters(group).iter();
        let mut addresses =
            Vec::from_iter(voters.filter_map(|node| Some(map.nodes.get(node)?.address.clone())));
        if addresses.len() > 1 {
            let last_address = self.get_last_address(group);
            addresses.retain(|address| *address != last_address);
        }
        addresses
    }

    fn list_probe_targets(
        &self,
        group: GroupId,
        voter_cursor: usize,
        pending_addresses: &BTreeSet<Address>,
    ) -> Vec<Address> {
        if self.map.borrow().version == 0 {
            let mut generator = self.environment.create_generator();
            return (self.seeds)
                .choose_multiple(&mut generator, PROBED_SEED_COUNT)
                .cloned()
                .collect();
        }
        let mut addresses = self.list_followers(group);
        // A silent voter would otherwise cost an interval in each round.
        if addresses
            .iter()
            .any(|address| !pending_addresses.contains(address))
        {
            addresses.retain(|address| !pending_addresses.contains(address));
        }
        Vec::from_iter(
            addresses
                .get(voter_cursor % addresses.len().max(1))
                .cloned(),
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn path_checks_back_off_within_a_term_and_resume_in_the_next() {
        let (mut schedule, mut check_seconds) = (PathCheckSchedule::default(), Vec::new());
        for second in 0..40 {
            check_seconds.extend(schedule.start_check(second / 35).then_some(second));
            sleep(Duration::from_secs(1)).await;
        }
        assert_eq!(check_seconds, [0, 2, 6, 14, 24, 34, 36, 38]);
    }
}
