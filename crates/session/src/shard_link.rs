//! Keeps one session with one shard open while it is in use.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rustc_hash::FxHashSet;
use shinglefs_protocol::cluster::ClusterMap;
use shinglefs_protocol::session::{
    CloseSession, InodeList, KeepAlive, OpenSession, Renewal, ReplaceSessions, ReplacedSessions,
    RetainRequests, SessionRequest, TermTime,
};
use shinglefs_protocol::version::PROTOCOL_VERSION_10;
use shinglefs_protocol::{Error, InodeId, Result, SessionId, ShardId};
use shinglefs_routing::ClusterClient;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout};

use crate::credits::CreditPool;
use crate::handles::{HandleList, HandleSet};
use crate::lease_channel::LeaseChannel;
use crate::leases::MutationGuard;
use crate::takeover::Predecessors;
use crate::term_clocks::TermClocks;
use crate::window::Window;

/// The interval between keep-alives while handles change. It delays the freeing of unlinked files.
const MIN_KEEP_ALIVE_INTERVAL: Duration = Duration::from_millis(200);
const MAX_KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(3);
/// Exceeds the interval of checkpoints, which would otherwise begin with one more commit.
const IDLE_TIMEOUT: Duration = Duration::from_secs(3600);

pub(crate) struct Session {
    pub(crate) id: SessionId,
    pub(crate) window: Window,
    /// Of the cancelled mutations that may still take effect, by their sequence numbers.
    pub(crate) abandoned_guards: Mutex<BTreeMap<u64, MutationGuard>>,
    /// When the last acknowledged keep-alive was first sent.
    renewal_time: Mutex<Instant>,
}

fn has_version_10(map: &ClusterMap) -> bool {
    map.active_protocol_version >= PROTOCOL_VERSION_10
}

pub(crate) struct ShardLink {
    shard: ShardId,
    window_size: u64,
    session: watch::Sender<Option<Arc<Session>>>,
    /// Outlives each session, so that a new session asserts the same handles.
    pub(crate) handles: Arc<HandleSet>,
    /// Outlives each session too, because buffered writes do.
    pub(crate) credits: Arc<CreditPool>,
    /// When the session was last asked for or had a handle. It is locked while an idle session is discarded.
    use_time: Mutex<Instant>,
    session_requested: Notify,
    pub(crate) term_clocks: Mutex<TermClocks>,
    pub(crate) lease_channel: Arc<LeaseChannel>,
}

impl ShardLink {
    pub(crate) fn new(shard: ShardId, window_size: u64, lease_channel: Arc<LeaseChannel>) -> Self {
        Self {
            shard,
            window_size,
            session: watch::Sender::new(None),
            handles: Arc::default(),
            credits: Arc::default(),
            use_time: Mutex::new(Instant::now()),
            session_requested: Notify::new(),
            term_clocks: Mutex::default(),
            lease_channel,
        }
    }

    pub(crate) fn record_use(&self) {
        *self.use_time.lock() = Instant::now();
        self.session_requested.notify_one();
    }

    fn discard_if_idle(&self, id: SessionId) -> bool {
        let use_time = self.use_time.lock();
        let is_idle = use_time.elapsed() >= IDLE_TIMEOUT;
        if is_idle {
            self.discard_session(id);
        }
        is_idle
    }

    pub(crate) fn get_session(&self) -> Option<Arc<Session>> {
        self.session.borrow().clone()
    }

    pub(crate) fn find_session(&self, id: SessionId) -> Option<Arc<Session>> {
        self.get_session().filter(|session| session.id == id)
    }

    pub(crate) async fn wait_for_session(&self) -> Arc<Session> {
        let mut receiver = self.session.subscribe();
        let session = receiver
            .wait_for(Option::is_some)
            .await
            .expect("self holds the sender");
        session.clone().expect("the session is present")
    }

    pub(crate) fn get_renewal_time(&self, id: SessionId) -> Option<Instant> {
        self.find_session(id)
            .map(|session| *session.renewal_time.lock())
    }

    pub(crate) fn discard_session(&self, id: SessionId) {
        self.lease_channel.record_renewal(id, None);
        self.session
            .send_if_modified(|session| session.take_if(|session| session.id == id).is_some());
    }

    async fn open_session(
        &self,
        cluster: &ClusterClient,
        mount_id: u64,
        predecessors: Option<&Predecessors>,
    ) -> Result<ReplacedSessions> {
        let shard = self.shard;
        let Some(predecessors) = predecessors else {
            self.credits.return_unspent_credit();
            let expired_balances = Some(self.credits.list_balances()).filter(|balances| {
                (balances.iter()).any(|(_, balance)| balance.get_outstanding_bytes() > 0)
                    && has_version_10(&cluster.get_map())
            });
            let request = OpenSession {
                shard,
                mount_id,
                expired_balances,
            };
            let session = cluster.call_shard(&request).await?;
            let locks = Vec::new();
            return Ok(ReplacedSessions { session, locks });
        };
        let request = ReplaceSessions {
            shard,
            mount_id,
            predecessor_ids: predecessors.mount_ids.clone(),
            open_inodes: Vec::from_iter(self.handles.list_inodes().inodes),
        };
        cluster.call_shard(&request).await
    }

    pub(crate) async fn maintain_session(
        self: Arc<Self>,
        cluster: ClusterClient,
        mount_id: u64,
        mut predecessors: Option<Predecessors>,
    ) {
        let mut receiver = self.session.subscribe();
        loop {
            let request_time = Instant::now();
            let opened = match self
                .open_session(&cluster, mount_id, predecessors.as_ref())
                .await
            {
                Ok(opened) => opened,
                Err(error) => {
                    tracing::warn!(shard = %self.shard, %error, "cannot open a session");
                    sleep(MAX_KEEP_ALIVE_INTERVAL).await;
                    continue;
                }
            };
            let id = opened.session;
            let session = Arc::new(Session {
                id,
                window: Window::new(self.window_size),
                abandoned_guards: Mutex::default(),
                renewal_time: Mutex::new(request_time),
            });
            // Callers may have waited for longer than `IDLE_TIMEOUT`.
            self.record_use();
            self.lease_channel.begin_session(id, request_time);
            self.session.send_replace(Some(session.clone()));
            if let Some(predecessors) = predecessors.take() {
                // The takeover may have been cancelled.
                let _ = predecessors.result_sender.send(opened);
            }
            tokio::select! {
                biased;
                () = async { drop(receiver.wait_for(Option::is_none).await) } => {}
                never = self.retain_requests(&cluster, &session) => match never {},
                is_idle = self.renew_session(&cluster, &session) => if is_idle {
                    // Without a reply, the session expires.
                    let request = CloseSession { shard: self.shard, session: id };
                    let _ = cluster.call_shard_with_timeout(&request, MAX_KEEP_ALIVE_INTERVAL).await;
                    while self.use_time.lock().elapsed() >= IDLE_TIMEOUT {
                        self.session_requested.notified().await;
                    }
                    continue;
                },
            }
            self.discard_session(id);
            tracing::warn!(shard = %self.shard, session = %id, "session expired");
        }
    }

    /// Moves the mutations that keep the window from advancing out of it.
    async fn retain_requests(&self, cluster: &ClusterClient, session: &Session) -> Infallible {
        let _guard = scopeguard::guard(&session.window, Window::end_session);
        let mut maps = cluster.watch_map();
        session.window.set_retention_support(false);
        let is_active = maps.wait_for(|map| has_version_10(map)).await.is_ok();
        assert!(is_active, "the cluster client holds the sender of its maps");
        session.window.set_retention_support(true);
        loop {
            let retention = session.window.wait_for_retention().await;
            let request = SessionRequest {
                id: retention.slot.create_request_id(session.id),
                mutation: RetainRequests {
                    shard: self.shard,
                    sequences: Vec::from_iter(retention.sequences.iter().copied()),
                },
                deadline: None,
            };
            while let Err(error) = cluster.call_shard(&request).await {
                match error {
                    Error::SessionExpired { .. } => self.discard_session(session.id),
                    _ => {
                        tracing::warn!(shard = %self.shard, %error, "cannot retain the pending mutations")
                    }
                }
                sleep(MIN_KEEP_ALIVE_INTERVAL).await;
            }
            retention.finish_retention();
        }
    }

    /// Returns `true` after it has discarded the idle session, and `false` if the session has expired.
    async fn renew_session(&self, cluster: &ClusterClient, session: &Arc<Session>) -> bool {
        let mut asserted_term = 0;
        let mut leader_term = 0;
        // Every handle that a leader before `leader_term` granted has at most this sequence number.
        let mut inherited_sequence = 0;
        // The inodes of the previous keep-alive, if this leader has acknowledged it.
        let mut known_inodes: Option<FxHashSet<InodeId>> = None;
        let mut sequence = 0;
        loop {
            let close_count = self.handles.get_close_count();
            let HandleList {
                inodes,
                sequence: handle_sequence,
                resolved_sequences,
            } = self.handles.list_inodes();
            // Besides `self` and the caller, each mutation in progress refers to the session.
            if !inodes.is_empty() || Arc::strong_count(session) > 2 {
                self.record_use();
            } else if self.discard_if_idle(session.id) {
                return true;
            }
            let open_inodes = match known_inodes.take() {
                Some(known) => InodeList::Changes {
                    opened: inodes.difference(&known).copied().collect(),
                    closed: known.difference(&inodes).copied().collect(),
                },
                None => InodeList::Whole(inodes.iter().copied().collect()),
            };
            sequence += 1;
            if handle_sequence >= inherited_sequence {
                asserted_term = leader_term;
            }
            let send_time = Instant::now();
            let request = KeepAlive {
                shard: self.shard,
                session: session.id,
                handle_sequence,
                sequence,
                open_inodes,
                asserted_term,
                lease_messages: self.lease_channel.list_messages(session.id),
                credits: self.credits.prepare_report(),
                resolved_handles: Some(resolved_sequences)
                    .filter(|ranges| !ranges.is_empty() && has_version_10(&cluster.get_map())),
            };
            match cluster.call_shard(&request).await {
                Ok(Renewal {
                    time: time @ TermTime { term, .. },
                    credits,
                    lease_events,
                }) => {
                    if self.credits.apply_update(&credits) {
                        self.handles.changed.notify_one();
                    }
                    self.term_clocks.lock().record_reading(time, Instant::now());
                    *session.renewal_time.lock() = send_time;
                    self.lease_channel
                        .record_renewal(session.id, Some(send_time));
                    if let Some(events) = lease_events {
                        self.lease_channel.receive_events(session.id, events);
                    }
                    if term != leader_term {
                        leader_term = term;
                        inherited_sequence = self.handles.get_last_sequence();
                        continue;
                    }
                    known_inodes = Some(inodes);
                    self.handles.reported_close_count.send_replace(close_count);
                }
                Err(Error::SessionExpired { .. }) => return false,
                Err(error) => tracing::warn!(shard = %self.shard, %error, "keep-alive failed"),
            }
            // An elapsed timeout is the idle case, not a failure.
            let expedited_close = self.handles.close_expedited.notified();
            let _ = timeout(MIN_KEEP_ALIVE_INTERVAL, expedited_close).await;
            let _ = timeout(MAX_KEEP_ALIVE_INTERVAL, self.handles.changed.notified()).await;
        }
    }
}
