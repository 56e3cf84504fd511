//! Tells a host's own busy link from slow servers, by the time that frames spend in transfer.
//!
//! The receiver of a frame measures it, because socket buffers hide it from the sender. A server
//! reports it to its caller with `FrameKind::Progress`.

use std::collections::VecDeque;
use std::time::Duration;

use parking_lot::Mutex;
use shinglefs_protocol::{Address, PARITY_COLUMN_COUNT};
use tokio::time::Instant;

/// A longer wait for bytes counts only this much, because it may be a pause or a partition.
const MAX_COUNTED_WAIT: Duration = Duration::from_millis(100);
/// A connection is busy once it has spent this much longer inside frames than between them.
const MIN_BUSY_DURATION: Duration = Duration::from_millis(300);
/// How long a report of progress lasts. It covers several retransmissions in succession.
const PROGRESS_LIFETIME: Duration = Duration::from_secs(3);
/// The links of fewer servers may be slow themselves.
const MIN_BUSY_SERVER_COUNT: usize = PARITY_COLUMN_COUNT + 1;

#[derive(Clone, Copy, Debug)]
pub enum LinkDirection {
    Incoming,
    Outgoing,
}

/// Measures the incoming direction of one connection.
pub(crate) struct TransferMeter {
    busy_duration: Duration,
    read_time: Instant,
}

impl TransferMeter {
    pub fn new() -> Self {
        Self {
            busy_duration: Duration::ZERO,
            read_time: Instant::now(),
        }
    }

    fn take_wait(&mut self) -> Duration {
        let now = Instant::now();
        now - std::mem::replace(&mut self.read_time, now)
    }

    pub fn begin_payload(&mut self) {
        let idle_duration = self.take_wait();
        self.busy_duration = self.busy_duration.saturating_sub(idle_duration);
    }

    /// Records that a part of the payload has arrived. Returns whether a report of progress is due.
    pub fn record_read(&mut self) -> bool {
        let wait = self.take_wait();
        self.busy_duration += wait.min(MAX_COUNTED_WAIT);
        let is_busy = self.busy_duration >= MIN_BUSY_DURATION;
        if is_busy {
            self.busy_duration = MAX_COUNTED_WAIT;
        }
        is_busy
    }
}

/// For each direction, the last servers whose connections were busy, and when. The oldest is first.
#[derive(Default)]
pub(crate) struct BusyServers([Mutex<VecDeque<(Address, Instant)>>; 2]);

impl BusyServers {
    pub fn record_progress(&self, direction: LinkDirection, address: &Address) {
        let mut servers = self.0[direction as usize].lock();
        servers.retain(|(other, _)| other != address);
        servers.push_back((address.clone(), Instant::now()));
        if servers.len() > MIN_BUSY_SERVER_COUNT {
            servers.pop_front();
        }
    }

    pub fn is_link_saturated(&self, direction: LinkDirection) -> bool {
        let servers = self.0[direction as usize].lock();
        servers.len() == MIN_BUSY_SERVER_COUNT && servers[0].1.elapsed() < PROGRESS_LIFETIME
    }
}
