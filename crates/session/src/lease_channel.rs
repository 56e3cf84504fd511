//! Carries one shard's range lease messages and events, each once and in order.
//!
//! Invariant: a message reaches only the session and the term whose events its sender had seen.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use shinglefs_environment::Environment;
use shinglefs_protocol::file::Attributes;
use shinglefs_protocol::range_lease::{
    EventBatch, EventCursor, ExchangeLeases, LeaseEvent, LeaseMessage, MAX_BATCH_COUNT,
    MessageBatch,
};
use shinglefs_protocol::session::SESSION_TIMEOUT;
use shinglefs_protocol::{Error, InodeId, SessionId, ShardId};
use shinglefs_routing::ClusterClient;
use tokio::sync::{Notify, mpsc, watch};
use tokio::time::{Instant, sleep};

use crate::shard_link::ShardLink;

const RETRY_DELAY: Duration = Duration::from_millis(100);
/// Bounds the size of a request, each of whose messages can list many ranges.
const MAX_BATCH_RANGE_COUNT: usize = 64 * MAX_BATCH_COUNT;

/// Rises with each new session, which holds no lease, and with each new leader, which knows no request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct LeaseEpoch {
    pub session: SessionId,
    pub failover_count: u64,
}

/// The next events of a shard. A new epoch is delivered also without any.
pub struct LeaseDelivery {
    pub shard: ShardId,
    pub epoch: LeaseEpoch,
    pub events: Vec<(InodeId, LeaseEvent)>,
    pub attributes: Vec<Attributes>,
}

#[derive(Default)]
struct State {
    epoch: Option<LeaseEpoch>,
    /// When the session's last acknowledged keep-alive was sent, unless it has ended.
    renewal_time: Option<Instant>,
    /// 0 until the session's first reply.
    term: u64,
    event_count: u64,
    acknowledged_count: u64,
    messages: VecDeque<(InodeId, LeaseMessage)>,
    /// The messages before this index need a request of their own. A keep-alive carries the others.
    urgent_count: u64,
    is_leader_lost: bool,
    has_leases: bool,
}

pub struct LeaseChannel {
    shard: ShardId,
    state: Mutex<State>,
    deliveries: mpsc::UnboundedSender<LeaseDelivery>,
    exchange_requested: Notify,
    /// Changes when a recall poll in progress would miss events.
    pub(crate) poll_generation: watch::Sender<()>,
    /// Notified when the recall poll must start.
    pub(crate) poll_requested: Notify,
}

impl LeaseChannel {
    pub(crate) fn new(shard: ShardId, deliveries: mpsc::UnboundedSender<LeaseDelivery>) -> Self {
        Self {
            shard,
            state: Mutex::default(),
            deliveries,
            exchange_requested: Notify::new(),
            poll_generation: watch::Sender::new(()),
            poll_requested: Notify::new(),
        }
    }

    /// Does nothing if `epoch` has ended.
    pub fn send_message(&self, epoch: LeaseEpoch, inode: InodeId, message: LeaseMessage) {
        let mut state = self.state.lock();
        if state.epoch == Some(epoch) {
            let is_urgent = message != LeaseMessage::Close;
            state.messages.push_back((inode, message));
            if is_urgent || state.messages.len() >= MAX_BATCH_COUNT {
                drop(state);
                self.expedite_messages();
            }
        }
    }

    /// Sends the queued messages without waiting for a keep-alive.
    pub fn expedite_messages(&self) {
        let mut state = self.state.lock();
        state.urgent_count = state.acknowledged_count + state.messages.len() as u64;
        self.exchange_requested.notify_one();
    }

    /// While it is set, the mount polls for events.
    pub fn set_has_leases(&self, has_leases: bool) {
        if !std::mem::replace(&mut self.state.lock().has_leases, has_leases) && has_leases {
            self.poll_requested.notify_one();
        }
    }

    /// Whether the leader may count this session as a holder.
    pub(crate) fn has_leases(&self) -> bool {
        let state = self.state.lock();
        state.has_leases || !state.messages.is_empty()
    }

    fn deliver_events(
        &self,
        epoch: LeaseEpoch,
        events: Vec<(InodeId, LeaseEvent)>,
        attributes: Vec<Attributes>,
    ) {
        // A process without a receiver holds no lease.
        let _ = self.deliveries.send(LeaseDelivery {
            shard: self.shard,
            epoch,
            events,
            attributes,
        });
    }

    fn begin_epoch(&self, state: &mut State, epoch: LeaseEpoch) {
        *state = State {
            epoch: Some(epoch),
            has_leases: state.has_leases,
            renewal_time: state.renewal_time,
            ..State::default()
        };
        self.deliver_events(epoch, Vec::new(), Vec::new());
        self.poll_generation.send_replace(());
    }

    pub(crate) fn begin_session(&self, session: SessionId, request_time: Instant) {
        let epoch = LeaseEpoch {
            session,
            failover_count: 0,
        };
        let state = &mut *self.state.lock();
        state.renewal_time = Some(request_time);
        self.begin_epoch(state, epoch);
    }

    /// `None` records the end of `session`.
    pub(crate) fn record_renewal(&self, session: SessionId, time: Option<Instant>) {
        let mut state = self.state.lock();
        if state
            .find_cursor()
            .is_some_and(|cursor| cursor.session == session)
        {
            state.renewal_time = time;
        }
    }

    /// Whether `session` is certain not to have expired.
    pub fn is_current(&self, session: SessionId, environment: &Environment) -> bool {
        let state = self.state.lock();
        state.epoch.is_some_and(|epoch| epoch.session == session)
            && (state.renewal_time)
                .is_some_and(|time| environment.is_lease_valid(time, SESSION_TIMEOUT))
    }

    /// Returns the messages that the leader has not acknowledged.
    pub(crate) fn list_messages(&self, session: SessionId) -> Option<MessageBatch> {
        let (state, mut range_count) = (self.state.lock(), 0);
        let messages = state.messages.iter().take_while(|(_, message)| {
            let has_space = range_count < MAX_BATCH_RANGE_COUNT;
            if let LeaseMessage::Acquire { desired_ranges, .. } = message {
                range_count += desired_ranges.len();
            }
            has_space
        });
        Some(MessageBatch {
            cursor: state
                .find_cursor()
                .filter(|cursor| cursor.session == session)?,
            first_index: state.acknowledged_count,
            messages: messages.take(MAX_BATCH_COUNT).cloned().collect(),
        })
    }

    pub(crate) fn find_cursor(&self) -> Option<EventCursor> {
        self.state.lock().find_cursor()
    }

    /// Applies the reply to a request of `session`.
    pub(crate) fn receive_events(&self, session: SessionId, mut batch: EventBatch) {
        let state = &mut *self.state.lock();
        let Some(mut epoch) =
            (state.epoch).filter(|epoch| epoch.session == session && state.term <= batch.term)
        else {
            return;
        };
        if state.term != 0 && state.term < batch.term {
            epoch.failover_count += 1;
            self.begin_epoch(state, epoch);
        }
        state.term = batch.term;
        while state.acknowledged_count < batch.message_count && state.messages.pop_front().is_some()
        {
            state.acknowledged_count += 1;
        }
        if let Some(known_count) = state.event_count.checked_sub(batch.first_index)
            && known_count < batch.events.len() as u64
        {
            let events = batch.events.split_off(known_count as usize);
            state.event_count += events.len() as u64;
            self.deliver_events(epoch, events, batch.attributes);
        }
    }

    /// Call it after a failed poll. Unlike a poll, an exchange searches for the leader.
    pub(crate) fn find_leader(&self) {
        let mut state = self.state.lock();
        state.is_leader_lost = state.has_leases;
        self.exchange_requested.notify_one();
    }

    pub(crate) async fn run_exchanges(link: Arc<ShardLink>, cluster: ClusterClient) {
        let channel = &link.lease_channel;
        loop {
            let is_due = {
                let mut state = channel.state.lock();
                std::mem::take(&mut state.is_leader_lost)
                    || state.acknowledged_count < state.urgent_count
            };
            let cursor = channel.find_cursor().filter(|_| is_due);
            let Some(batch) = cursor.and_then(|cursor| channel.list_messages(cursor.session))
            else {
                channel.exchange_requested.notified().await;
                continue;
            };
            let (shard, session) = (channel.shard, batch.cursor.session);
            match cluster.call_shard(&ExchangeLeases { shard, batch }).await {
                Ok(events) => channel.receive_events(session, events),
                Err(error) => {
                    if matches!(error, Error::SessionExpired { .. }) {
                        link.discard_session(session);
                    }
                    tracing::debug!(%shard, %error, "cannot exchange range leases");
                    sleep(RETRY_DELAY).await;
                }
            }
        }
    }
}

impl State {
    fn find_cursor(&self) -> Option<EventCursor> {
        Some(EventCursor {
            session: self.renewal_time.and(self.epoch)?.session,
            term: self.term,
            event_count: self.event_count,
        })
    }
}
