//! Keeps a process from acting on a lock that its mount's session may have lost.
//!
//! A lock can protect other files than its own, as SQLite's protects the journal. So while the session
//! of an exclusive lock is in doubt, each change by its holder waits. Once the session has ended, each
//! fails until the holder closes the locked file.

use std::collections::{BTreeMap, BTreeSet};
use std::future::poll_fn;
use std::pin::Pin;
use std::sync::{Arc, Weak};
use std::task::Poll;
use std::time::Duration;

use fuser::Request;
use parking_lot::Mutex;
use shinglefs_client::Client;
use shinglefs_protocol::file::LockMode;
use tokio::time::{Instant, sleep};
use tokio_util::task::AbortOnDropHandle;

use crate::callers::Caller;
use crate::convert::RequestResult;
use crate::open_file::OpenFile;
use crate::unconfirmed_pages::drop_unconfirmed_pages;

/// A mount doubts a session well over this long before its shard can grant its locks again.
const CONFIRMATION_TTL: Duration = Duration::from_millis(2);
/// The kernel reports the last close of a file only after `close` has returned.
const RELEASE_GRACE_PERIOD: Duration = Duration::from_millis(50);

/// The sender of a request.
#[derive(Clone, Copy)]
pub struct Sender {
    pub caller: Option<Caller>,
    uid: Option<u32>,
}

impl Sender {
    pub fn from_request(request: &Request) -> Self {
        Self {
            caller: Caller::from_request(request),
            uid: request.uid(),
        }
    }
}

/// A handle through which a lock has been taken.
struct Holder {
    open: Weak<OpenFile>,
    /// The processes that have opened the handle or taken an exclusive lock through it. Their
    /// descendants count as holders too.
    process_ids: BTreeSet<i32>,
    /// The users of such processes that are unknown. Each stands for all of its unknown processes.
    uids: BTreeSet<Option<u32>>,
    _cache_task: AbortOnDropHandle<()>,
}

#[derive(Default)]
struct State {
    /// By handle.
    holders: BTreeMap<u64, Holder>,
    /// When no session of `holders` was last found to be in doubt.
    confirmation_time: Option<Instant>,
}

pub struct LockHolders {
    client: Client,
    state: Mutex<State>,
}

impl LockHolders {
    pub fn new(client: Client) -> Self {
        Self {
            client,
            state: Mutex::default(),
        }
    }

    /// Records that `sender` has taken a lock through `open`.
    pub fn add_lock(&self, open: &Arc<OpenFile>, sender: Sender, mode: LockMode) {
        if mode == LockMode::Unlocked {
            return;
        }
        let is_exclusive = mode == LockMode::Exclusive;
        let callers = [sender.caller, open.opener.get().copied()]
            .into_iter()
            .flatten();
        let process_ids = Vec::from_iter(
            (callers.filter(|_| is_exclusive))
                .filter_map(|caller| caller.list_process_ids().next()),
        );
        let mut state = self.state.lock();
        let holder = state
            .holders
            .entry(open.file.id())
            .or_insert_with(|| Holder {
                open: Arc::downgrade(open),
                process_ids: BTreeSet::new(),
                uids: BTreeSet::new(),
                _cache_task: AbortOnDropHandle::new(tokio::spawn(drop_unconfirmed_pages(
                    Arc::downgrade(open),
                ))),
            });
        holder.process_ids.extend(process_ids);
        if is_exclusive && sender.caller.is_none() {
            holder.uids.insert(sender.uid);
        }
    }

    pub fn remove_handle(&self, handle: u64) {
        self.state.lock().holders.remove(&handle);
    }

    /// Returns a handle whose exclusive lock `sender` may have lost.
    pub fn find_unconfirmed_lock(&self, sender: Sender) -> Option<Arc<OpenFile>> {
        let (mut state, now) = (self.state.lock(), Instant::now());
        let environment = self.client.cluster().environment();
        let is_recent = |time| environment.is_lease_valid(time, CONFIRMATION_TTL);
        if state.holders.is_empty() || state.confirmation_time.is_some_and(is_recent) {
            return None;
        }
        let holders =
            (state.holders.values()).filter_map(|holder| Some((holder, holder.open.upgrade()?)));
        let unconfirmed =
            Vec::from_iter(holders.filter(|(_, open)| open.file.has_unconfirmed_locks()));
        if unconfirmed.is_empty() {
            state.confirmation_time = Some(now);
            return None;
        }
        let process_ids =
            BTreeSet::from_iter(sender.caller.into_iter().flat_map(Caller::list_process_ids));
        let is_sender = |holder: &Holder| match sender.caller {
            Some(_) => !holder.process_ids.is_disjoint(&process_ids),
            None => holder.uids.contains(&sender.uid),
        };
        (unconfirmed.into_iter()).find_map(|(holder, open)| is_sender(holder).then_some(open))
    }

    /// Polls `change` only while the exclusive locks of `sender` are certain. So it is not sent again
    /// under a later session.
    pub async fn run_fenced<T>(
        &self, sender: Option<Sender>, mut change: Pin<&mut impl Future<Output = RequestResult<T>>>,
    ) -> RequestResult<T> {
        loop {
            let step = poll_fn(|context| {
                match sender.and_then(|sender| self.find_unconfirmed_lock(sender)) {
                    Some(open) => Poll::Ready(Err(open)),
                    None => change.as_mut().poll(context).map(Ok),
                }
            });
            let open = match step.await {
                Ok(result) => return result,
                Err(open) => open,
            };
            let result = open.file.confirm_locks().await;
            // After a success, the next keep-alive ends the doubt.
            sleep(RELEASE_GRACE_PERIOD).await;
            if self.state.lock().holders.contains_key(&open.file.id()) {
                result?;
            }
        }
    }
}
