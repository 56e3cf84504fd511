//! The state of an exclusive lock, on which its holder's changes to any file depend.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::Poll;
use std::time::Duration;

use parking_lot::Mutex;
use shinglefs_protocol::{Error, InodeId, Result, SessionId};
use shinglefs_session::{DeadlineGuard, MAX_MUTATION_DELAY, Sessions};

/// A change that is sent under a valid lock reaches any shard before the lock can end, and has as long
/// again for its execution.
const VALIDITY_MARGIN: Duration = MAX_MUTATION_DELAY.saturating_mul(2);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum LockSession {
    Known(SessionId),
    /// A predecessor has held the locks of this inode, whose shard has not yet said whether they are lost.
    Inherited(InodeId),
}

/// The exclusive ranges that one owner has set through one handle.
pub struct ExclusiveLock {
    sessions: Sessions,
    inode: InodeId,
    session: Mutex<LockSession>,
    /// It identifies the lock to a successor.
    pub(crate) file_id: u64,
    is_released: AtomicBool,
    _deadline_guard: DeadlineGuard,
}

impl ExclusiveLock {
    pub(super) fn new(
        sessions: Sessions,
        inode: InodeId,
        session: LockSession,
        file_id: u64,
    ) -> Arc<Self> {
        Arc::new(Self {
            _deadline_guard: sessions.require_deadlines(),
            sessions,
            inode,
            session: session.into(),
            file_id,
            is_released: AtomicBool::new(false),
        })
    }

    pub(super) fn get_session(&self) -> LockSession {
        *self.session.lock()
    }

    pub(super) fn set_session(&self, session: LockSession) {
        *self.session.lock() = session;
    }

    pub(super) fn record_release(&self) {
        self.is_released.store(true, Ordering::Relaxed);
    }

    /// Whether the shard has accepted an unlock or downgrade of each range. A lost lock has none.
    pub fn is_released(&self) -> bool {
        self.is_released.load(Ordering::Relaxed)
    }

    /// Is pending while the lock's session may expire within [`VALIDITY_MARGIN`], and fails once it has ended.
    pub fn poll_validity(&self) -> Poll<Result<()>> {
        match self.is_released() {
            true => Poll::Ready(Ok(())),
            false => self.poll_session(),
        }
    }

    /// Does the same also for a released lock.
    pub(super) fn poll_session(&self) -> Poll<Result<()>> {
        let (shard, LockSession::Known(session)) = (self.inode.shard(), self.get_session()) else {
            return Poll::Pending;
        };
        if (self.sessions).is_current_for(shard, session, VALIDITY_MARGIN) {
            Poll::Ready(Ok(()))
        } else if self.sessions.has_ended(shard, session) {
            Poll::Ready(Err(Error::SessionExpired { session }))
        } else {
            Poll::Pending
        }
    }
}
