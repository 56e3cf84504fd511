//! The client side of shard sessions, used by mounts and by maintenance workers.
//!
//! Invariants:
//! - A mutation whose outcome is in doubt is never resent under another session (I11).
//! - An inode is in the handle set before the request that opens it is sent, so every keep-alive
//!   that is built after a leader granted a handle lists it.

mod change_clock;
mod credits;
mod handles;
mod lease_cache;
mod lease_channel;
mod leases;
mod shard_link;
mod takeover;
mod term_clocks;
mod waits;
mod window;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use shinglefs_protocol::activity::wait_history::WaitKind;
use shinglefs_protocol::credit::{Account, Balance};
use shinglefs_protocol::file::{
    Attributes, CreateInode, CreateLeasedFile, CreatedFile, ExtentPage, OpenFile,
};
use shinglefs_protocol::lookups::Location;
use shinglefs_protocol::session::{
    CloseSession, MAX_PENDING_MUTATION_COUNT, Mutation, SESSION_TIMEOUT, SessionRequest,
    WORKER_MOUNT_ID,
};
use shinglefs_protocol::{Error, FileError, InodeId, Result, SessionId, ShardId};
use shinglefs_routing::ClusterClient;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

pub use change_clock::{ChangeClock, LogicalTime};
pub use credits::{Charge, FileCredit};
use handles::PendingHandle;
pub use handles::{HandleUse, OpenHandle};
pub use lease_channel::{LeaseChannel, LeaseDelivery, LeaseEpoch};
pub use leases::{FoundEntry, Leases};
use shard_link::{Session, ShardLink};
use takeover::Predecessors;
pub use takeover::SessionReplacement;
pub use waits::{WaitGuard, WaitLog};

/// While a [`DeadlineGuard`] exists, a shard refuses a mutation that arrives this long after it was sent.
pub const MAX_MUTATION_DELAY: Duration = Duration::from_secs(5);
const CONDITION_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// The pause before a mutation is sent again after `Error::QuotaUnconfirmed`.
const QUOTA_RETRY_DELAY: Duration = Duration::from_millis(50);
/// Bounds the wait of [`Sessions::report_closed_files`] for a shard without a leader.
const CLOSE_REPORT_TIMEOUT: Duration = Duration::from_secs(2);

/// While it exists, each mutation has a deadline. Only a poll of its future can extend that.
pub struct DeadlineGuard {
    _reference: Arc<()>,
}

/// One process's sessions, opened on the first use of each shard and reopened after expiry or an idle hour.
#[derive(Clone)]
pub struct Sessions(Arc<Inner>);

struct Inner {
    cluster: ClusterClient,
    mount_id: u64,
    window_size: u64,
    leases: Leases,
    lease_deliveries: Mutex<Option<mpsc::UnboundedReceiver<LeaseDelivery>>>,
    links: Mutex<BTreeMap<ShardId, Arc<ShardLink>>>,
    tasks: Mutex<JoinSet<()>>,
    /// Each [`DeadlineGuard`] has a further reference.
    deadline_references: Arc<()>,
}

fn allow_mutation() -> Poll<Result<()>> {
    Poll::Ready(Ok(()))
}

impl Sessions {
    pub fn new(cluster: ClusterClient) -> Self {
        Self::with_window_size(cluster, MAX_PENDING_MUTATION_COUNT)
    }

    /// A small `window_size` lets a test reach the limit of pending mutations.
    pub fn with_window_size(cluster: ClusterClient, window_size: u64) -> Self {
        let mount_id = cluster
            .environment()
            .generate_u64()
            .max(WORKER_MOUNT_ID + 1);
        Self::with_mount_id(cluster, mount_id, window_size)
    }

    /// For a process that never opens or creates a file.
    pub fn for_worker(cluster: ClusterClient) -> Self {
        Self::with_mount_id(cluster, WORKER_MOUNT_ID, MAX_PENDING_MUTATION_COUNT)
    }

    fn with_mount_id(cluster: ClusterClient, mount_id: u64, window_size: u64) -> Self {
        let (sender, receiver) = mpsc::unbounded_channel();
        Self(Arc::new(Inner {
            leases: Leases::new(cluster.clone(), mount_id, sender),
            lease_deliveries: Mutex::new((mount_id != WORKER_MOUNT_ID).then_some(receiver)),
            cluster,
            mount_id,
            window_size,
            links: Mutex::default(),
            tasks: Mutex::default(),
            deadline_references: Arc::default(),
        }))
    }

    pub fn mount_id(&self) -> u64 {
        self.0.mount_id
    }

    pub fn cluster(&self) -> &ClusterClient {
        &self.0.cluster
    }

    pub fn leases(&self) -> &Leases {
        &self.0.leases
    }

    pub fn waits(&self) -> &WaitLog {
        &self.0.leases.waits
    }

    /// Returns the events of all range leases. Only the first call has a result.
    pub fn take_lease_deliveries(&self) -> Option<mpsc::UnboundedReceiver<LeaseDelivery>> {
        self.0.lease_deliveries.lock().take()
    }

    /// Returns the present session of each shard that has one.
    pub fn list_sessions(&self) -> Vec<SessionId> {
        let links = self.0.links.lock();
        Vec::from_iter(
            links
                .values()
                .filter_map(|link| Some(link.get_session()?.id)),
        )
    }

    pub async fn wait_for_session(&self, shard: ShardId) -> SessionId {
        self.get_link(shard).wait_for_session().await.id
    }

    /// Whether `session` is certain not to have expired.
    pub fn is_current(&self, shard: ShardId, session: SessionId) -> bool {
        self.is_current_for(shard, session, Duration::ZERO)
    }

    /// Whether `session` is certain not to expire within `margin`.
    pub fn is_current_for(&self, shard: ShardId, session: SessionId, margin: Duration) -> bool {
        let environment = self.0.cluster.environment();
        (self.get_link(shard).get_renewal_time(session))
            .is_some_and(|time| environment.is_lease_valid(time, SESSION_TIMEOUT - margin))
    }

    pub fn require_deadlines(&self) -> DeadlineGuard {
        DeadlineGuard {
            _reference: self.0.deadline_references.clone(),
        }
    }

    /// Whether this process has learned that `session` has ended.
    pub fn has_ended(&self, shard: ShardId, session: SessionId) -> bool {
        self.get_link(shard).find_session(session).is_none()
    }

    /// Opens another session after `shard` has answered `Error::SessionExpired` for `session`.
    pub fn discard_session(&self, shard: ShardId, session: SessionId) {
        self.get_link(shard).discard_session(session);
    }

    pub fn open_file_credit(&self, shard: ShardId) -> FileCredit {
        FileCredit::new(self.get_link(shard).credits.clone())
    }

    pub fn list_balances(&self, shard: ShardId) -> Vec<(Account, Balance)> {
        self.get_link(shard).credits.list_balances()
    }

    /// Returns it on all shards, with their next keep-alives.
    pub fn return_unspent_credit(&self) {
        for link in self.0.links.lock().values() {
            if link.credits.return_unspent_credit() {
                link.handles.changed.notify_one();
            }
        }
    }

    /// Waits until no mutation whose future has been dropped can still take effect. It may also wait for ever.
    pub async fn wait_for_fences(&self) {
        let sessions = Vec::from_iter(
            self.0
                .links
                .lock()
                .values()
                .filter_map(|link| link.get_session()),
        );
        for session in sessions {
            session.window.wait_for_fences().await;
        }
    }

    /// Returns `None` if this process has no handle of `inode`.
    pub fn find_handle_use(&self, inode: InodeId) -> Option<HandleUse> {
        self.get_link(inode.shard()).handles.find_use(inode)
    }

    /// Waits until the shards know of each earlier close, which may have freed quota.
    pub async fn report_closed_files(&self) {
        let links = Vec::from_iter(self.0.links.lock().values().cloned());
        let reports = async {
            for link in links {
                link.handles.wait_for_reported_closes().await;
            }
        };
        // The caller's next request waits for such a shard.
        let _ = timeout(CLOSE_REPORT_TIMEOUT, reports).await;
    }

    /// Executes `mutation` at most once. `Error::SessionExpired` means that the outcome is unknown.
    pub async fn mutate<M: Mutation>(&self, mutation: M) -> Result<M::Response> {
        self.mutate_if(mutation, allow_mutation).await
    }

    /// Like [`Self::mutate`], but sets a deadline only once `poll_condition` is ready, and returns its error.
    /// The outcome is then unknown.
    pub async fn mutate_if<M: Mutation>(
        &self,
        mutation: M,
        poll_condition: impl Fn() -> Poll<Result<()>>,
    ) -> Result<M::Response> {
        let _guard = self.leases().begin_mutation(mutation.list_changed_keys());
        self.send_in_any_session(mutation, poll_condition).await
    }

    async fn send_in_any_session<M: Mutation>(
        &self,
        mut mutation: M,
        poll_condition: impl Fn() -> Poll<Result<()>>,
    ) -> Result<M::Response> {
        let link = self.get_link(mutation.shard());
        let _wait = self.waits().begin_call(WaitKind::Commit);
        loop {
            let session = link.wait_for_session().await;
            match self
                .send_mutation(&link, &session, mutation, &poll_condition)
                .await
            {
                Ok(result) => return result,
                Err(unexecuted_mutation) => mutation = unexecuted_mutation,
            }
        }
    }

    /// Like [`Self::mutate`], but fails with `Error::SessionExpired` if `session` has ended.
    pub async fn mutate_in<M: Mutation>(
        &self,
        session: SessionId,
        mutation: M,
    ) -> Result<M::Response> {
        (self.try_mutate_in(session, mutation, allow_mutation).await)
            .unwrap_or(Err(Error::SessionExpired { session }))
    }

    /// Like [`Self::mutate_if`], under `session`. Returns `None` if that has ended without an execution.
    pub async fn try_mutate_in<M: Mutation>(
        &self,
        session: SessionId,
        mutation: M,
        poll_condition: impl Fn() -> Poll<Result<()>>,
    ) -> Option<Result<M::Response>> {
        let link = self.get_link(mutation.shard());
        let _guard = self.leases().begin_mutation(mutation.list_changed_keys());
        let session = link.find_session(session)?;
        (self
            .send_mutation(&link, &session, mutation, poll_condition)
            .await)
            .ok()
    }

    /// With `is_open_expected`, a request also opens a small file, so that its open needs none.
    pub async fn look_up(
        &self,
        parent: InodeId,
        name: &Bytes,
        is_open_expected: bool,
    ) -> Result<FoundEntry> {
        if let Some(result) = self.leases().find_entry(parent, name) {
            return result;
        }
        let link = self.get_link(parent.shard());
        let handle = (link.get_session().filter(|_| is_open_expected))
            .map(|session| (session.id, link.handles.reserve_handle()));
        self.leases().fetch_entry(parent, name, handle).await
    }

    /// Opens a leased, sealed inode without a request. An unseal keeps the inode until keep-alives have
    /// reported such handles.
    pub fn try_open_sealed(&self, inode: InodeId) -> Option<(OpenHandle, Attributes)> {
        let leases = self.leases();
        (leases.find_attributes(inode))
            .filter(|found| found.is_sealed() && !leases.has_opened_file(inode))?;
        let link = self.get_link(inode.shard());
        link.get_session()?;
        let handle = link.handles.open(inode).0;
        // The handle must precede the end of the lease.
        Some((
            handle,
            leases
                .find_attributes(inode)
                .filter(Attributes::is_sealed)?,
        ))
    }

    pub async fn open_file(&self, inode: InodeId) -> Result<(OpenHandle, ExtentPage)> {
        if let Some(file) = self.leases().take_opened_file(inode) {
            return Ok(file);
        }
        let link = self.get_link(inode.shard());
        let (handle, handle_sequence) = link.handles.open(inode);
        let _wait = self.waits().begin_call(WaitKind::RoundTrip);
        loop {
            let session = link.wait_for_session().await.id;
            match self
                .0
                .cluster
                .call_shard(&OpenFile {
                    session,
                    handle_sequence,
                    inode,
                })
                .await
            {
                Err(Error::SessionExpired { .. }) => link.discard_session(session),
                result => return Ok((handle, result?)),
            }
        }
    }

    /// See [`CreateLeasedFile`]. It then leases `locations`.
    pub async fn create_file(
        &self,
        request: CreateInode,
        writer_sessions: &[SessionId],
        reserved_inode: Option<InodeId>,
        locations: &[Location],
    ) -> Result<(OpenHandle, CreatedFile)> {
        loop {
            let (pending, file) = self
                .create_inode(
                    request.clone(),
                    writer_sessions.to_vec(),
                    reserved_inode,
                    locations,
                )
                .await?;
            let inode = file.entry.attributes.inode;
            if inode.shard() == request.parent.shard() {
                return Ok((pending.into_open_handle(inode), file));
            }
            match self.open_file(inode).await {
                // The shard has deleted the file before this open. Nothing has seen it without a name.
                Err(Error::File(FileError::StaleInode)) if request.name.is_empty() => {}
                result => return Ok((result?.0, file)),
            }
        }
    }

    async fn create_inode(
        &self,
        mut request: CreateInode,
        writer_sessions: Vec<SessionId>,
        reserved_inode: Option<InodeId>,
        locations: &[Location],
    ) -> Result<(handles::PendingHandle, CreatedFile)> {
        let link = self.get_link(request.parent.shard());
        let pending = link.handles.reserve_handle();
        request.handle_sequence = Some(pending.sequence());
        let mutation = CreateLeasedFile {
            request,
            balance: link.credits.find_last_balance(),
            writer_sessions,
            reserved_inode,
        };
        let file = self
            .mutate_with_lookups(mutation, locations.to_vec())
            .await?;
        Ok((pending, file))
    }

    /// Ends every session, which releases its locks and seals the segments that it still leases.
    pub async fn close(&self) {
        self.0.tasks.lock().abort_all();
        let links = std::mem::take(&mut *self.0.links.lock());
        for (shard, link) in links {
            if let Some(session) = link.get_session()
                && let Err(error) = self
                    .0
                    .cluster
                    .call_shard(&CloseSession {
                        shard,
                        session: session.id,
                    })
                    .await
            {
                tracing::debug!(%shard, %error, "cannot close session");
            }
        }
    }

    fn create_link(&self, shard: ShardId) -> Arc<ShardLink> {
        Arc::new(ShardLink::new(
            shard,
            self.0.window_size,
            self.leases().get_channel(shard),
        ))
    }

    fn start_link(&self, link: &Arc<ShardLink>, predecessors: Option<Predecessors>) {
        let (cluster, mut tasks) = (&self.0.cluster, self.0.tasks.lock());
        tasks.spawn(LeaseChannel::run_exchanges(link.clone(), cluster.clone()));
        tasks.spawn((link.clone()).maintain_session(
            cluster.clone(),
            self.0.mount_id,
            predecessors,
        ));
    }

    fn get_link(&self, shard: ShardId) -> Arc<ShardLink> {
        let mut links = self.0.links.lock();
        let link = links.entry(shard).or_insert_with(|| {
            let link = self.create_link(shard);
            self.start_link(&link, None);
            link
        });
        link.record_use();
        link.clone()
    }

    /// Hands `mutation` back if `session` had expired before any attempt could be executed, or after
    /// `Error::QuotaUnconfirmed`.
    async fn send_mutation<M: Mutation>(
        &self,
        link: &ShardLink,
        session: &Session,
        mutation: M,
        poll_condition: impl Fn() -> Poll<Result<()>>,
    ) -> Result<Result<M::Response>, M> {
        let slot = session.window.acquire_slot(M::METHOD).await;
        let request = SessionRequest {
            id: slot.create_request_id(session.id),
            mutation,
            deadline: None,
        };
        let mut request = scopeguard::guard(request, |request| {
            let guard = self
                .leases()
                .begin_mutation(request.mutation.list_changed_keys());
            session
                .abandoned_guards
                .lock()
                .insert(request.id.sequence, guard);
        });
        let mut is_repeated = false;
        let result = loop {
            let expiry_time = Instant::now() + MAX_MUTATION_DELAY;
            match poll_condition() {
                Poll::Ready(Ok(())) => {}
                Poll::Ready(Err(error)) => return Ok(Err(error)),
                Poll::Pending => {
                    sleep(CONDITION_POLL_INTERVAL).await;
                    continue;
                }
            }
            request.deadline = (Arc::strong_count(&self.0.deadline_references) > 1)
                .then(|| link.term_clocks.lock().get_lower_bound(expiry_time));
            let (result, has_retried) = self.0.cluster.call_shard_tracked(&*request).await;
            is_repeated |= has_retried;
            match result {
                Err(Error::DeadlinePassed { time }) => {
                    link.term_clocks.lock().record_reading(time, Instant::now());
                }
                result => break result,
            }
        };
        let request = scopeguard::ScopeGuard::into_inner(request);
        slot.finish_slot(result.is_ok());
        if result.is_ok() {
            (session.abandoned_guards.lock()).retain(|sequence, _| {
                *sequence >= request.id.completed_below || session.window.may_be_retained(*sequence)
            });
        }
        if matches!(result, Err(Error::QuotaUnconfirmed)) {
            sleep(QUOTA_RETRY_DELAY).await;
            return Err(request.mutation);
        }
        if matches!(result, Err(Error::SessionExpired { .. })) {
            link.discard_session(session.id);
            if !is_repeated {
                return Err(request.mutation);
            }
        }
        Ok(result)
    }
}
