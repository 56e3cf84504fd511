//! Holds back requests while the worker drains, and refuses those that a predecessor may have applied.
//!
//! Invariant: a request has no effect before its admission, and counts as active until its reply.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU8, AtomicU64};

use fuser::{Request, RequestId};
use parking_lot::Mutex;
use shinglefs_protocol::InodeId;
use tokio::sync::Notify;

use crate::requests::pending::PendingRequests;

/// `FUSE_UNIQUE_RESEND`
const RESENT_BIT: u64 = 1 << 63;

/// Returns the id by which `request` is ordered with others.
pub fn get_original_id(request: &Request) -> RequestId {
    RequestId(request.request_id().0 & !RESENT_BIT)
}

/// A drain holds them back in this order.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum RequestClass {
    /// It must not be executed twice.
    Change,
    /// It adds pages that a mapping may store to.
    Fill,
    Other,
}

#[derive(Default)]
pub struct RequestGate {
    /// Whether the predecessor may have begun a change that it has not answered.
    pub has_predecessor_crashed: AtomicBool,
    /// The requests that have been read and resent since the predecessor's end.
    unexecuted_ids: Mutex<BTreeSet<u64>>,
    closed_class_count: AtomicU8,
    /// The admissions that have begun and that have ended, by class.
    counts: [(AtomicU64, AtomicU64); 3],
    reopened: Notify,
    /// The pages that the kernel keeps locked for waiting requests.
    locked_ranges: PendingRequests<(InodeId, Range<u64>)>,
}

impl RequestGate {
    /// Whether a predecessor may have executed `request` without a reply.
    pub fn may_be_repeated(&self, request: &Request) -> bool {
        request.request_id().0 & RESENT_BIT != 0
            && self.has_predecessor_crashed.load(SeqCst)
            && !(self.unexecuted_ids.lock()).contains(&get_original_id(request).0)
    }

    /// Call it with the `id` of a request that is read only to be resent. It ignores one that was resent before.
    pub fn add_unexecuted_request(&self, id: RequestId) {
        (self.unexecuted_ids.lock()).extend((id.0 & RESENT_BIT == 0).then_some(id.0));
    }

    pub fn create_admission(self: &Arc<Self>, request: &Request, class: RequestClass) -> Admission {
        let mut admission = Admission {
            gate: self.clone(),
            class,
            is_admitted: false,
            is_in_doubt: class == RequestClass::Change && self.may_be_repeated(request),
            locked_range: None,
        };
        admission.try_admit();
        admission
    }

    /// Holds back the new requests of `class` and of the earlier classes.
    pub fn close_class(&self, class: RequestClass) {
        self.closed_class_count.store(class as u8 + 1, SeqCst);
    }

    pub fn reopen(&self) {
        self.closed_class_count.store(0, SeqCst);
        self.reopened.notify_waiters();
    }

    /// Returns `None` while a request of `class` is active, and otherwise a number that rises with each.
    pub fn count_ended_requests(&self, class: RequestClass) -> Option<u64> {
        let (begun_count, ended_count) = &self.counts[class as usize];
        let ended_count = ended_count.load(SeqCst);
        (begun_count.load(SeqCst) == ended_count).then_some(ended_count)
    }

    pub fn list_locked_ranges(&self) -> Vec<(InodeId, Range<u64>)> {
        self.locked_ranges.list_values()
    }
}

/// Drop it after the reply.
pub struct Admission {
    gate: Arc<RequestGate>,
    class: RequestClass,
    is_admitted: bool,
    /// Whether the request must fail, because its outcome is unknown.
    pub is_in_doubt: bool,
    /// The pages that stay locked until the reply.
    pub locked_range: Option<(InodeId, Range<u64>)>,
}

impl Admission {
    pub fn is_admitted(&self) -> bool {
        self.is_admitted
    }

    /// For a request that continues an admitted call.
    pub fn force_admission(&mut self) {
        if !std::mem::replace(&mut self.is_admitted, true) {
            self.gate.counts[self.class as usize].0.fetch_add(1, SeqCst);
        }
    }

    fn try_admit(&mut self) {
        // A drain that closes the class after the check sees the count.
        self.force_admission();
        if self.gate.closed_class_count.load(SeqCst) > self.class as u8 {
            self.end_admission();
        }
    }

    fn end_admission(&mut self) {
        if std::mem::take(&mut self.is_admitted) {
            self.gate.counts[self.class as usize].1.fetch_add(1, SeqCst);
        }
    }

    pub async fn wait_for_admission(&mut self) {
        let gate = self.gate.clone();
        let _range = (self.locked_range.take()).map(|range| gate.locked_ranges.add_request(range));
        while !self.is_admitted {
            let reopened = gate.reopened.notified();
            self.try_admit();
            if !self.is_admitted {
                reopened.await;
            }
        }
    }
}

impl Drop for Admission {
    fn drop(&mut self) {
        self.end_admission();
    }
}
