//! Gets the stripes of one stream from its shard's leader, and reports what became of them.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use shinglefs_protocol::activity::WaitCause;
use shinglefs_protocol::grant::{
    AdmitStripe, BUSY_DRIVES_REASON, BurstSize, GrantEvent, GrantId, GrantStripe, GrantedStripe,
    Lag, ReportGrants, ReserveSpace,
};
use shinglefs_protocol::segment::{SegmentLease, Stream};
use shinglefs_protocol::{DriveId, Error, Result, SessionId, ShardId};
use shinglefs_session::Sessions;
use tokio::runtime::Handle;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout_at};

use crate::{WaitGuard, WaitLog};

/// An event that no other writer waits for is delayed this long, to travel with the next request.
const REPORT_DELAY: Duration = Duration::from_millis(50);
/// A stripe that waited for a backlog leaves about half as long a one. Half of that is left for its
/// report, and half for the next stripe to arrive.
const DURABLE_DELAY_DIVISOR: u32 = 4;
/// The pause after a refusal that the leader did not delay itself.
const RETRY_DELAY: Duration = Duration::from_millis(50);

pub(crate) struct GrantClient {
    sessions: Sessions,
    waits: WaitLog,
    pub(crate) shard: ShardId,
    pub(crate) stream: Stream,
    /// Guards are also dropped on threads outside the runtime.
    runtime: Handle,
    state: Mutex<State>,
    report_time_changed: Notify,
}

#[derive(Default)]
struct State {
    events: Vec<(GrantId, GrantEvent)>,
    /// When `events` must be sent.
    report_time: Option<Instant>,
    is_reporting: bool,
    reservation: Option<GrantId>,
}

impl State {
    fn take_events(&mut self) -> Vec<(GrantId, GrantEvent)> {
        self.report_time = None;
        std::mem::take(&mut self.events)
    }
}

/// A granted stripe. Its segment stays open for commits while this exists.
pub(crate) struct StripeGuard {
    client: Arc<GrantClient>,
    id: GrantId,
    /// Whether a copy of the request may still be in transit.
    is_repeated: bool,
    final_event: GrantEvent,
    pub(crate) session: SessionId,
    pub(crate) stripe: GrantedStripe,
}

/// Space that the shard keeps for one writer's stripes while this exists.
pub struct Reservation {
    client: Arc<GrantClient>,
    id: GrantId,
    pub stream: Stream,
    /// Of the segment that takes the next stripe.
    pub data_column_count: usize,
}

impl GrantClient {
    pub(crate) fn new(
        sessions: Sessions,
        waits: WaitLog,
        shard: ShardId,
        stream: Stream,
    ) -> Arc<Self> {
        Arc::new(Self {
            sessions,
            waits,
            shard,
            stream,
            runtime: Handle::current(),
            state: Mutex::default(),
            report_time_changed: Notify::new(),
        })
    }

    fn generate_id(&self) -> GrantId {
        GrantId(self.sessions.cluster().environment().generate_u64())
    }

    /// Asks until it gets a stripe, or `is_abandoned` holds after a refusal.
    /// The wait counts from `start_time`.
    pub(crate) async fn request_stripe(
        self: &Arc<Self>,
        length_bytes: usize,
        burst: BurstSize,
        lag: Option<Lag>,
        start_time: Instant,
        is_abandoned: impl Fn() -> bool,
    ) -> Result<StripeGuard> {
        let Self { shard, stream, .. } = **self;
        let wait = self.waits.begin_wait(shard, WaitCause::Grant(shard));
        let (id, mut is_logged) = (self.generate_id(), lag.is_some());
        let mut is_repeated = false;
        let error = loop {
            let session = self.sessions.wait_for_session(shard).await;
            let request = GrantStripe {
                shard,
                stream,
                session,
                id,
                length_bytes: length_bytes as u64,
                burst,
                wait_duration: start_time.elapsed(),
                lag: lag.clone(),
                reservation: { self.state.lock().reservation },
                events: { self.state.lock().take_events() },
            };
            let (result, is_resent) = self.sessions.cluster().call_shard_tracked(&request).await;
            is_repeated |= is_resent;
            let error = match result {
                Ok(stripe) => {
                    if stripe.has_waited_for_space {
                        wait.set_cause(WaitCause::Space);
                    }
                    let (client, final_event) = (self.clone(), GrantEvent::Failed(None));
                    return Ok(StripeGuard {
                        client,
                        id,
                        is_repeated,
                        final_event,
                        session,
                        stripe,
                    });
                }
                Err(error) => error,
            };
            let lacks_space = matches!(&error, Error::NoWritableSegment { reason } if reason != BUSY_DRIVES_REASON);
            if lacks_space {
                wait.set_cause(WaitCause::Space);
            }
            match &error {
                _ if is_abandoned() => break error,
                Error::NoWritableSegment { .. } if is_logged || !lacks_space => {}
                Error::NoWritableSegment { .. } => {
                    is_logged = true;
                    tracing::warn!(%shard, ?stream, %error, "a write is waiting for a segment");
                }
                _ => sleep(RETRY_DELAY).await,
            }
        };
        if is_repeated {
            self.add_events(
                id,
                [GrantEvent::Failed(None), GrantEvent::Retired],
                Duration::ZERO,
            );
        }
        Err(error)
    }

    /// Repeats [`AdmitStripe`] while it is refused for space, and returns its response.
    pub(crate) async fn request_admission(&self, sent_bytes: u64) -> bool {
        let (Self { shard, stream, .. }, start_time) = (self, Instant::now());
        let _wait = self.waits.begin_wait(*shard, WaitCause::Space);
        loop {
            let request = AdmitStripe {
                shard: *shard,
                stream: *stream,
                session: self.sessions.wait_for_session(*shard).await,
                sent_bytes,
                wait_duration: start_time.elapsed(),
            };
            match self.sessions.cluster().call_shard(&request).await {
                Ok(needs_admission) => return needs_admission,
                Err(Error::NoWritableSegment { .. }) => {}
                // The next grant says whether the user still needs it.
                Err(error) => {
                    tracing::debug!(%shard, %error, "cannot request admission");
                    return false;
                }
            }
        }
    }

    /// Later stripes are taken from the reservation.
    pub(crate) async fn reserve_space(
        self: Arc<Self>,
        length_bytes: usize,
        min_column_count: usize,
        wait_duration: Duration,
        victim_drives: Vec<DriveId>,
    ) -> Result<Reservation> {
        let (id, Self { shard, stream, .. }) = (self.generate_id(), &*self);
        self.state.lock().reservation = Some(id);
        // It exists before the request, so that a cancellation releases the space.
        let mut reservation = Reservation {
            client: self.clone(),
            id,
            stream: *stream,
            data_column_count: 0,
        };
        let request = ReserveSpace {
            shard: *shard,
            stream: *stream,
            session: self.sessions.wait_for_session(*shard).await,
            id,
            length_bytes: length_bytes as u64,
            min_column_count,
            victim_drives,
            wait_duration,
        };
        reservation.data_column_count = self.sessions.cluster().call_shard(&request).await?.into();
        Ok(reservation)
    }

    /// The events travel together: with the next request for a stripe, or alone after `delay`.
    fn add_events(
        self: &Arc<Self>,
        id: GrantId,
        events: impl IntoIterator<Item = GrantEvent>,
        delay: Duration,
    ) {
        let (mut state, deadline) = (self.state.lock(), Instant::now() + delay);
        (state.events).extend(events.into_iter().map(|event| (id, event)));
        if state.report_time.is_none_or(|time| deadline < time) {
            state.report_time = Some(deadline);
            self.report_time_changed.notify_one();
        }
        if !std::mem::replace(&mut state.is_reporting, true) {
            drop(state);
            self.runtime.spawn(self.clone().report_events());
        }
    }

    /// Returns `None` if no event remains.
    async fn wait_for_due_events(&self) -> Option<Vec<(GrantId, GrantEvent)>> {
        loop {
            let report_time = {
                let mut state = self.state.lock();
                state.is_reporting = state.report_time.is_some();
                if state.report_time? <= Instant::now() {
                    return Some(state.take_events());
                }
                state.report_time?
            };
            let _ = timeout_at(report_time, self.report_time_changed.notified()).await;
        }
    }

    async fn report_events(self: Arc<Self>) {
        while let Some(events) = self.wait_for_due_events().await {
            let request = ReportGrants {
                shard: self.shard,
                stream: self.stream,
                events,
            };
            if let Err(error) = self.sessions.cluster().call_shard(&request).await {
                tracing::debug!(shard = %self.shard, %error, "cannot report grants");
            }
        }
    }
}

impl StripeGuard {
    pub(crate) fn begin_drive_wait(&self) -> WaitGuard {
        let cause = WaitCause::Drive(self.stripe.layout.columns[0].drive);
        self.client.waits.begin_wait(self.client.shard, cause)
    }

    pub(crate) fn get_lease(&self) -> SegmentLease {
        SegmentLease {
            segment: self.stripe.layout.id,
            epoch: self.stripe.epoch,
            session: Some(self.session),
        }
    }

    pub(crate) fn report_durable(&mut self, append_duration: Duration) {
        self.final_event = GrantEvent::Released;
        let delay = match self.client.stream {
            // Staged stripes are too short to fill a drive's queue.
            Stream::Staging => REPORT_DELAY,
            _ => REPORT_DELAY.min(append_duration / DURABLE_DELAY_DIVISOR),
        };
        self.client
            .add_events(self.id, [GrantEvent::Durable], delay);
    }

    pub(crate) fn report_failure(mut self, drive: DriveId, error: Error) {
        self.final_event = GrantEvent::Failed(Some((drive, error)));
    }
}

impl Drop for StripeGuard {
    fn drop(&mut self) {
        let delay = REPORT_DELAY * u32::from(self.final_event == GrantEvent::Released);
        let retirement = self.is_repeated.then_some(GrantEvent::Retired);
        let events = std::iter::once(self.final_event.clone()).chain(retirement);
        self.client.add_events(self.id, events, delay);
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        let events = [GrantEvent::Released, GrantEvent::Retired];
        self.client.add_events(self.id, events, REPORT_DELAY);
    }
}
