//! A request that waits for a stripe, and the conditions under which it may get one.

use std::time::Duration;

use shinglefs_protocol::grant::{GrantStripe, GrantedStripe};
use shinglefs_protocol::share::Requester;
use tokio::time::Instant;

use crate::headroom::find_sustained_bytes;
use crate::pacing::compute_delay;
use crate::user_turns::{MAX_TURN_WAIT, Turn, TurnUser};
use crate::{Context, Reply};

pub(crate) struct Waiter {
    pub request: GrantStripe,
    pub requester: Option<Requester>,
    pub arrival_time: Instant,
    pub has_lacked_space: bool,
    /// No segment is opened only for its throughput while at most this many are writable; see
    /// [`crate::headroom`].
    pub headroom_count: u64,
    pub reply: Reply<GrantedStripe>,
}

impl Waiter {
    pub fn get_wait_duration(&self, now: Instant) -> Duration {
        self.request
            .wait_duration
            .saturating_add(now - self.arrival_time)
    }

    pub fn is_admitted(&self, context: &Context) -> bool {
        self.get_wait_duration(context.now) >= compute_delay(&self.request, &context.placer)
    }

    pub fn is_hedge(&self) -> bool {
        self.request.lag.is_some()
    }

    /// Returns the user and the sustained bytes of a request that can have a headroom.
    pub fn find_sustained_user(&self, context: &Context) -> Option<(u32, u64)> {
        let requester = self.requester.filter(|_| !self.is_hedge())?;
        let sustained_bytes = find_sustained_bytes(&self.request, &context.placer)?;
        Some((requester.uid, sustained_bytes))
    }

    /// Returns the user to whom its grant is charged.
    pub fn find_user(&self, context: &Context) -> Option<TurnUser> {
        let is_sustained = context.placer.usage.is_below_lower_watermark()
            && find_sustained_bytes(&self.request, &context.placer).is_some();
        Some(TurnUser::new(self.requester?, is_sustained))
    }

    /// Returns the turn in which it is served, or `None` if it is served in any.
    pub fn find_turn(&self, context: &Context) -> Option<Turn> {
        let needs_turn = context.placer.usage.is_below_lower_watermark()
            || self.get_wait_duration(context.now) < MAX_TURN_WAIT;
        let user = self.find_user(context)?;
        (needs_turn && !self.is_hedge()).then_some(user.turn)
    }

    pub fn has_turn(&self, current_turn: Option<Turn>, context: &Context) -> bool {
        (self.find_turn(context)).is_none_or(|turn| Some(turn) == current_turn)
    }
}
