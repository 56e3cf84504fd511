//! Decides when the mounts of sustained writers may accept further bytes; see [`crate::headroom`].
//!
//! Invariant: a throttle delays only bytes that no mount has accepted, so it never delays a flush.

use std::collections::VecDeque;
use std::time::Duration;

use shinglefs_protocol::Error;
use shinglefs_protocol::grant::AdmitStripe;
use shinglefs_protocol::share::Requester;
use tokio::time::Instant;

use crate::headroom::{Headrooms, find_excess_bytes, needs_admission};
use crate::user_turns::{TurnUser, UserTurns};
use crate::{Context, MAX_HOLD_DURATION, Reply};

/// The minimum rate of throttled writers, which does not depend on the cleaner.
const THROTTLED_STRIPE_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) struct AdmissionWaiter {
    pub request: AdmitStripe,
    pub requester: Requester,
    arrival_time: Instant,
    reply: Reply<bool>,
}

impl AdmissionWaiter {
    fn get_wait_duration(&self, now: Instant) -> Duration {
        (self.request.wait_duration).saturating_add(now - self.arrival_time)
    }

    fn get_user(&self) -> TurnUser {
        TurnUser::new(self.requester, false)
    }

    /// Returns `None` if its mount need not ask any longer.
    fn find_headroom(&self, headrooms: &Headrooms, context: &Context) -> Option<u64> {
        let uid = self.requester.uid;
        let excess_bytes = find_excess_bytes(self.request.sent_bytes, &context.placer)?;
        needs_admission(uid, context).then(|| headrooms.compute_count(uid, excess_bytes, context))
    }
}

/// The requests of one stream.
#[derive(Default)]
pub(crate) struct AdmissionQueue {
    /// The longest wait first.
    pub waiters: VecDeque<AdmissionWaiter>,
    turns: UserTurns,
    /// When the next throttled waiter is admitted.
    throttle_end_time: Option<Instant>,
}

impl AdmissionQueue {
    /// Replaces an earlier request of the same user and session.
    pub fn add_waiter(
        &mut self,
        request: AdmitStripe,
        requester: Requester,
        reply: Reply<bool>,
        now: Instant,
    ) {
        self.waiters.retain(|waiter| {
            (waiter.request.session, waiter.requester.uid) != (request.session, requester.uid)
        });
        let index = (self.waiters)
            .partition_point(|other| other.get_wait_duration(now) >= request.wait_duration);
        let waiter = AdmissionWaiter {
            request,
            requester,
            arrival_time: now,
            reply,
        };
        self.waiters.insert(index, waiter);
    }

    pub fn answer_waiters(&mut self, headrooms: &Headrooms, context: &Context) {
        let (now, writable_count) = (context.now, context.placer.usage.writable_segment_count);
        for waiter in std::mem::take(&mut self.waiters) {
            match waiter.find_headroom(headrooms, context) {
                Some(count) if writable_count < count => self.waiters.push_back(waiter),
                count => drop(waiter.reply.send(Ok(count.is_some()))),
            }
        }
        if self.throttle_end_time.is_none_or(|time| time <= now) {
            let turns = self.waiters.iter().map(|waiter| waiter.get_user().turn);
            let turn = self.turns.choose_turn(turns, now);
            let has_turn = |waiter: &AdmissionWaiter| Some(waiter.get_user().turn) == turn;
            let index = self.waiters.iter().position(has_turn);
            if let Some(waiter) = index.and_then(|index| self.waiters.remove(index)) {
                self.turns.record_grant(waiter.get_user(), 1, now);
                self.throttle_end_time = Some(now + THROTTLED_STRIPE_INTERVAL);
                let _ = waiter.reply.send(Ok(true));
            }
        }
        for waiter in std::mem::take(&mut self.waiters) {
            if now < waiter.arrival_time + MAX_HOLD_DURATION {
                self.waiters.push_back(waiter);
            } else {
                let reason = format!(
                    "{writable_count} segments are writable, which a sustained writer must leave to other users"
                );
                let _ = waiter.reply.send(Err(Error::NoWritableSegment { reason }));
            }
        }
    }
}
