//! Gets the stripes of one stream from its shard's leader, and reports what became of them.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use shinglefs_protocol::activity::WaitCause;
use shinglefs_protocol::grant::{
    GrantEvent, GrantId, GrantStripe, GrantedStripe, Lag, ReportGrants, ReserveSpace,
};
use shinglefs_protocol::segment::{SegmentLease, Stream};
use shinglefs_protocol::{DriveId, Error, FileError, Result, SessionId, ShardId};
use shinglefs_session::Sessions;
use tokio::runtime::Handle;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

use crate::{WaitGuard, WaitLog};

/// An event that no other writer waits for is delayed this long, to travel with the next request.
const REPORT_DELAY: Duration = Duration::from_millis(50);
/// The pause after a refusal that the leader did not delay itself.
const RETRY_DELAY: Duration = Duration::from_millis(50);

pub(crate) struct GrantClient {
    sessions: Sessions,
    waits: WaitLog,
    shard: ShardId,
    stream: Stream,
    /// Guards are also dropped on threads outside the runtime.
    runtime: Handle,
    state: Mutex<State>,
    urgent_event_added: Notify,
}

#[derive(Default)]
struct State {
    events: Vec<(GrantId, GrantEvent)>,
    is_reporting: bool,
    reservation: Option<GrantId>,
    /// When the latest request failed with `NoSpace`.
    no_space_time: Option<Instant>,
}

/// A granted stripe. Its segment stays open for commits while this exists.
pub(crate) struct StripeGuard {
    client: Arc<GrantClient>,
    id: GrantId,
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
            urgent_event_added: Notify::new(),
        })
    }

    fn generate_id(&self) -> GrantId {
        GrantId(self.sessions.cluster().environment().generate_u64())
    }

    /// Fails with `NoSpace` if another request has done so since `time`.
    pub(crate) fn check_space_since(&self, time: Instant) -> Result<()> {
        match self.state.lock().no_space_time > Some(time) {
            true => Err(FileError::NoSpace.into()),
            false => Ok(()),
        }
    }

    /// Asks until it gets a stripe or `NoSpace`, or `is_abandoned` holds after a refusal.
    /// The wait counts from `start_time`.
    pub(crate) async fn request_stripe(
        self: &Arc<Self>,
        length_bytes: usize,
        burst_bytes: u64,
        lag: Option<Lag>,
        start_time: Instant,
        is_abandoned: impl Fn() -> bool,
    ) -> Result<StripeGuard> {
        let Self { shard, stream, .. } = **self;
        let wait = self.waits.begin_wait(shard, WaitCause::Shard(shard));
        let (id, mut is_logged) = (self.generate_id(), lag.is_some());
        loop {
            let session = self.sessions.wait_for_session(shard).await;
            let request = GrantStripe {
                shard,
                stream,
                session,
                id,
                length_bytes: length_bytes as u64,
                burst_bytes,
                wait_duration: start_time.elapsed(),
                lag: lag.clone(),
                reservation: { self.state.lock().reservation },
                events: { std::mem::take(&mut self.state.lock().events) },
            };
            let error = match self.sessions.cluster().call_shard(&request).await {
                Ok(stripe) => {
                    if stripe.has_waited_for_space {
                        wait.set_cause(WaitCause::Space);
                    }
                    let (client, final_event) = (self.clone(), GrantEvent::Failed(None));
                    return Ok(StripeGuard {
                        client,
                        id,
                        final_event,
                        session,
                        stripe,
                    });
                }
                Err(error) => error,
            };
            if matches!(
                error,
                Error::NoWritableSegment { .. } | Error::File(FileError::NoSpace)
            ) {
                wait.set_cause(WaitCause::Space);
            }
            match &error {
                Error::File(FileError::NoSpace) => {
                    self.state.lock().no_space_time = Some(Instant::now());
                    return Err(error);
                }
                _ if is_abandoned() => return Err(error),
                Error::NoWritableSegment { .. } if is_logged => {}
                Error::NoWritableSegment { .. } => {
                    is_logged = true;
                    tracing::warn!(%shard, ?stream, %error, "a write is waiting for a segment");
                }
                _ => sleep(RETRY_DELAY).await,
            }
        }
    }

    /// Later stripes are taken from the reservation.
    pub(crate) async fn reserve_space(
        self: Arc<Self>,
        length_bytes: usize,
        min_column_count: usize,
        wait_duration: Duration,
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
            wait_duration,
        };
        reservation.data_column_count = self.sessions.cluster().call_shard(&request).await?.into();
        Ok(reservation)
    }

    fn add_event(self: &Arc<Self>, id: GrantId, event: GrantEvent) {
        let is_urgent = match event {
            // Staged stripes are too short to fill a drive's queue.
            GrantEvent::Durable => self.stream != Stream::Staging,
            GrantEvent::Released => false,
            GrantEvent::Failed(_) => true,
        };
        let mut state = self.state.lock();
        state.events.push((id, event));
        if is_urgent {
            self.urgent_event_added.notify_one();
        }
        if !std::mem::replace(&mut state.is_reporting, true) {
            drop(state);
            self.runtime.spawn(self.clone().report_events());
        }
    }

    async fn report_events(self: Arc<Self>) {
        loop {
            let _ = timeout(REPORT_DELAY, self.urgent_event_added.notified()).await;
            let events = {
                let mut state = self.state.lock();
                state.is_reporting = !state.events.is_empty();
                std::mem::take(&mut state.events)
            };
            if events.is_empty() {
                return;
            }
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

    pub(crate) fn report_durable(&mut self) {
        self.final_event = GrantEvent::Released;
        self.client.add_event(self.id, GrantEvent::Durable);
    }

    pub(crate) fn report_failure(mut self, drive: DriveId, error: Error) {
        self.final_event = GrantEvent::Failed(Some((drive, error)));
    }
}

impl Drop for StripeGuard {
    fn drop(&mut self) {
        self.client.add_event(self.id, self.final_event.clone());
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.client.add_event(self.id, GrantEvent::Released);
    }
}
