//! Keeps one session with one shard open.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use shinglefs_cluster::ClusterClient;
use shinglefs_protocol::session::{KeepAlive, OpenSession};
use shinglefs_protocol::{Error, SessionId, ShardId};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use crate::handles::HandleSet;
use crate::leases::MutationGuard;
use crate::window::Window;

/// The interval between keep-alives while handles change. It delays the freeing of unlinked files.
const MIN_KEEP_ALIVE_INTERVAL: Duration = Duration::from_millis(200);
const MAX_KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(3);

pub(crate) struct Session {
    pub(crate) id: SessionId,
    pub(crate) window: Window,
    /// Of the cancelled mutations that may still take effect, by their sequence numbers.
    pub(crate) abandoned_guards: Mutex<BTreeMap<u64, MutationGuard>>,
    /// When the last acknowledged keep-alive was first sent.
    renewal_time: Mutex<Instant>,
}

pub(crate) struct ShardLink {
    shard: ShardId,
    session: watch::Sender<Option<Arc<Session>>>,
    /// Outlives each session, so that a new session asserts the same handles.
    pub(crate) handles: Arc<HandleSet>,
}

impl ShardLink {
    pub(crate) fn new(shard: ShardId) -> Self {
        Self {
            shard,
            session: watch::Sender::new(None),
            handles: Arc::default(),
        }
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
        self.session
            .send_if_modified(|session| session.take_if(|session| session.id == id).is_some());
    }

    pub(crate) async fn maintain_session(self: Arc<Self>, cluster: ClusterClient, mount_id: u64) {
        let mut receiver = self.session.subscribe();
        loop {
            let renewal_time = Mutex::new(Instant::now());
            let id = match cluster
                .call_shard(&OpenSession {
                    shard: self.shard,
                    mount_id,
                })
                .await
            {
                Ok(id) => id,
                Err(error) => {
                    tracing::warn!(shard = %self.shard, %error, "cannot open a session");
                    sleep(MAX_KEEP_ALIVE_INTERVAL).await;
                    continue;
                }
            };
            let session = Arc::new(Session {
                id,
                window: Window::default(),
                abandoned_guards: Mutex::default(),
                renewal_time,
            });
            self.session.send_replace(Some(session.clone()));
            tokio::select! {
                biased;
                _ = receiver.wait_for(Option::is_none) => {}
                () = self.renew_until_expired(&cluster, &session) => self.discard_session(id),
            }
            tracing::warn!(shard = %self.shard, session = %id, "session expired");
        }
    }

    async fn renew_until_expired(&self, cluster: &ClusterClient, session: &Session) {
        let mut asserted_term = 0;
        let mut leader_term = 0;
        // Every handle that a leader before `leader_term` granted has at most this sequence number.
        let mut inherited_sequence = 0;
        loop {
            let (open_inodes, handle_sequence) = self.handles.list_inodes();
            if handle_sequence >= inherited_sequence {
                asserted_term = leader_term;
            }
            let request = KeepAlive {
                shard: self.shard,
                session: session.id,
                handle_sequence,
                open_inodes,
                asserted_term,
            };
            let send_time = Instant::now();
            match cluster.call_shard(&request).await {
                Ok(term) => {
                    *session.renewal_time.lock() = send_time;
                    if term != leader_term {
                        leader_term = term;
                        inherited_sequence = self.handles.get_last_sequence();
                        continue;
                    }
                }
                Err(Error::SessionExpired { .. }) => return,
                Err(error) => tracing::warn!(shard = %self.shard, %error, "keep-alive failed"),
            }
            sleep(MIN_KEEP_ALIVE_INTERVAL).await;
            // An elapsed timeout is the idle case, not a failure.
            let _ = timeout(MAX_KEEP_ALIVE_INTERVAL, self.handles.changed.notified()).await;
        }
    }
}
