//! Sessions with a shard, and the envelopes of shard requests.
//!
//! A session carries a writer's segment leases, locks and open handles, and the results of its
//! recent mutations, so that a retried mutation takes effect at most once (I11).

use std::ops::Range;
use std::time::Duration;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::credit::{Account, Balance, CreditReport, CreditUpdate};
use crate::file::FileLock;
use crate::lease::CacheKey;
use crate::range_lease::{EventBatch, MessageBatch};
use crate::{InodeId, Request, Role, SessionId, ShardId, TrafficClass};

/// A leader expires a session that has sent it no [`KeepAlive`] for this long.
pub const SESSION_TIMEOUT: Duration = Duration::from_secs(30);
/// The most mutations that one session may have above its `completed_below`.
pub const MAX_PENDING_MUTATION_COUNT: u64 = 4096;
/// The most that it may have below. A session has at most [`MAX_PENDING_MUTATION_COUNT`] of each method.
pub const MAX_RETAINED_MUTATION_COUNT: usize = 32 * MAX_PENDING_MUTATION_COUNT as usize;

/// The `mount_id` of a maintenance worker. It opens no file, so a new leader does not wait for it.
pub const WORKER_MOUNT_ID: u64 = 0;

impl SessionId {
    /// A shard numbers its sessions as it does its inodes.
    pub fn shard(self) -> ShardId {
        InodeId(self.0).shard()
    }
}

/// A request that the leader of one shard serves, and that is safe to repeat.
pub trait ShardRequest: Request {
    fn shard(&self) -> ShardId;
}

/// A change that must take effect at most once. It is sent inside a [`SessionRequest`].
pub trait Mutation: Serialize + DeserializeOwned + Send + Sync + 'static {
    const METHOD: u16;
    const ROLE: Role;
    type Response: Serialize + DeserializeOwned + Send + 'static;
    fn shard(&self) -> ShardId;

    /// The leases that the sender drops itself, and that the shard recalls from other mounts.
    fn list_changed_keys(&self) -> Vec<CacheKey> {
        Vec::new()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RequestId {
    pub session: SessionId,
    pub sequence: u64,
    /// The client no longer waits for any lower sequence number, except those of its latest
    /// [`RetainRequests`]. The shard drops those results, and refuses those requests.
    pub completed_below: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SessionRequest<M> {
    pub id: RequestId,
    pub mutation: M,
    /// Only the leader of this term begins to execute it, and only up to this time.
    pub deadline: Option<TermTime>,
}

impl<M: Mutation> Request for SessionRequest<M> {
    const METHOD: u16 = M::METHOD;
    const ROLE: Role = M::ROLE;
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Control;
    type Response = M::Response;
}

impl<M: Mutation> ShardRequest for SessionRequest<M> {
    fn shard(&self) -> ShardId {
        self.mutation.shard()
    }
}

/// Implements [`Mutation`] for each `method: Type => Response, Role, |request| shard;` row.
/// The changed keys may follow the shard.
#[macro_export]
macro_rules! define_mutations {
    ($($method:literal: $type:ty => $response:ty, $role:ident, |$request:ident| $shard:expr $(, $keys:expr)?;)+) => {$(
        impl $crate::session::Mutation for $type {
            const METHOD: u16 = $method;
            const ROLE: $crate::Role = $crate::Role::$role;
            type Response = $response;
            fn shard(&self) -> $crate::ShardId {
                let $request = self;
                $shard
            }
            $(fn list_changed_keys(&self) -> Vec<$crate::lease::CacheKey> {
                let $request = self;
                $keys
            })?
        }
    )+};
}

/// Implements [`ShardRequest`] for each `method: Type => Response, Role, |request| shard;` row.
#[macro_export]
macro_rules! define_queries {
    ($($method:literal: $type:ty => $response:ty, $role:ident, |$request:ident| $shard:expr $(, $flag:ident)?;)+) => {$(
        $crate::define_requests! { $method: $type => $response, $role, Control $(, $flag)?; }
        impl $crate::session::ShardRequest for $type {
            fn shard(&self) -> $crate::ShardId {
                let $request = self;
                $shard
            }
        }
    )+};
}

/// A repeated request opens a second session, which expires unused.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OpenSession {
    pub shard: ShardId,
    /// Random, and equal for all sessions of one mount.
    pub mount_id: u64,
    /// The credit of the writes that outlived an expired session, whose space the shard may have granted
    /// again. It needs protocol version 10.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub expired_balances: Option<Vec<(Account, Balance)>>,
}

/// Opens the first session of a mount's new worker, which gets the locks of its predecessors' sessions. Those
/// end in the same command, so no request of theirs takes effect later. A repetition returns the same session.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReplaceSessions {
    pub shard: ShardId,
    pub mount_id: u64,
    /// Their mount ids. Neither they nor the kernel may still use one of their leases of names or attributes.
    pub predecessor_ids: Vec<u64>,
    /// The shard keeps them, also without a link, until the new session has listed its handles.
    pub open_inodes: Vec<InodeId>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReplacedSessions {
    pub session: SessionId,
    pub locks: Vec<(InodeId, FileLock)>,
}

/// Replaces the session's requests that stay valid, and keep their results, after `completed_below` has passed
/// them. So a mutation that waits for another mount does not stop the window. A refused request stays refused.
/// It needs protocol version 10.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RetainRequests {
    pub shard: ShardId,
    /// In ascending order.
    pub sequences: Vec<u64>,
}

/// Ends the session as its expiry would.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CloseSession {
    pub shard: ShardId,
    pub session: SessionId,
}

/// Renews a session and updates the leader's set of its open inodes.
///
/// The leader also keeps every inode that was opened with a `handle_sequence` above this
/// request's, and not in `resolved_handles`. So there is no close request.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KeepAlive {
    pub shard: ShardId,
    pub session: SessionId,
    pub handle_sequence: u64,
    /// Counts the session's keep-alives from 1. The leader ignores the inodes of all but the newest.
    pub sequence: u64,
    pub open_inodes: InodeList,
    /// `open_inodes` includes every handle that a leader before this term granted. A new leader's
    /// grace period waits for a keep-alive with its own term here, because a resent keep-alive
    /// can be older than the previous leader's last open.
    pub asserted_term: u64,
    pub credits: CreditReport,
    pub lease_messages: Option<MessageBatch>,
    /// The ascending handle sequences above `handle_sequence` that `open_inodes` covers too. So a pending
    /// creation delays the report of no close. It needs protocol version 10.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub resolved_handles: Option<Vec<Range<u64>>>,
}

/// The response to a [`KeepAlive`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Renewal {
    pub time: TermTime,
    pub credits: CreditUpdate,
    pub lease_events: Option<EventBatch>,
}

/// A reading of the monotonic clock of one shard leader.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TermTime {
    pub term: u64,
    /// The time since that leader started.
    pub elapsed: Duration,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum InodeList {
    Whole(Vec<InodeId>),
    /// The difference from the previous keep-alive. A leader that lacks that one ignores it.
    Changes {
        opened: Vec<InodeId>,
        closed: Vec<InodeId>,
    },
}

define_mutations! {
    406: RetainRequests => (), Client, |request| request.shard;
}

define_queries! {
    400: OpenSession => SessionId, Client, |request| request.shard;
    401: CloseSession => (), Client, |request| request.shard;
    402: KeepAlive => Renewal, Client, |request| request.shard, IS_POINT_READ;
    407: ReplaceSessions => ReplacedSessions, Client, |request| request.shard;
}
