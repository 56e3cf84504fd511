//! Limits the transfers in flight to about a second's worth while the host's link is saturated.
//!
//! The others wait here, where they can be cancelled, cannot time out, and hold no granted stripe
//! that other writers would have to wait for.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use shinglefs_rpc::{LinkDirection, RpcClient};
use tokio::sync::Notify;
use tokio::time::{Instant, timeout};

/// The window holds the bytes that were completed in about this time.
const WINDOW_DURATION: Duration = Duration::from_secs(1);
/// So many transfers are always admitted, which keeps the link busy and shows that it is.
const MIN_TRANSFER_COUNT: usize = 4;
const SATURATION_CHECK_INTERVAL: Duration = Duration::from_millis(100);

pub(crate) struct LinkWindow {
    rpc: RpcClient,
    direction: LinkDirection,
    state: Mutex<State>,
    /// Held by the first of the waiting transfers.
    queue: tokio::sync::Mutex<()>,
    transfer_ended: Notify,
}

struct State {
    transfer_count: usize,
    in_flight_bytes: usize,
    /// The exponentially decaying sum of the completed transfers, as of `completion_time`.
    completed_bytes: usize,
    completion_time: Instant,
}

impl State {
    fn get_window_bytes(&self) -> usize {
        let age = self.completion_time.elapsed();
        (self.completed_bytes as f64 * (-age.div_duration_f64(WINDOW_DURATION)).exp()) as usize
    }
}

/// A transfer is in flight while this exists.
pub(crate) struct TransferPermit {
    window: Arc<LinkWindow>,
    pub(crate) length_bytes: usize,
}

impl LinkWindow {
    pub(crate) fn new(rpc: RpcClient, direction: LinkDirection) -> Arc<Self> {
        Arc::new(Self {
            rpc,
            direction,
            state: Mutex::new(State {
                transfer_count: 0,
                in_flight_bytes: 0,
                completed_bytes: 0,
                completion_time: Instant::now(),
            }),
            queue: tokio::sync::Mutex::default(),
            transfer_ended: Notify::new(),
        })
    }

    pub(crate) fn is_saturated(&self) -> bool {
        self.rpc.is_link_saturated(self.direction)
    }

    /// Admits `length_bytes`, or on a saturated link a part of at least `min_length_bytes`.
    pub(crate) async fn admit_transfer(
        self: &Arc<Self>,
        mut length_bytes: usize,
        min_length_bytes: usize,
    ) -> TransferPermit {
        if self.is_saturated() {
            // Boxed, so that the common path's future stays small.
            let limit_bytes = Box::pin(self.wait_for_capacity()).await;
            length_bytes = length_bytes.min(limit_bytes.max(min_length_bytes));
        }
        let mut state = self.state.lock();
        state.transfer_count += 1;
        state.in_flight_bytes += length_bytes;
        TransferPermit {
            window: self.clone(),
            length_bytes,
        }
    }

    /// Returns the limit of the next transfer's length.
    async fn wait_for_capacity(&self) -> usize {
        let _guard = self.queue.lock().await;
        while self.is_saturated() {
            {
                let state = self.state.lock();
                let window_bytes = state.get_window_bytes();
                if state.transfer_count < MIN_TRANSFER_COUNT || state.in_flight_bytes < window_bytes
                {
                    return window_bytes / MIN_TRANSFER_COUNT;
                }
            }
            let _ = timeout(SATURATION_CHECK_INTERVAL, self.transfer_ended.notified()).await;
        }
        usize::MAX
    }
}

impl TransferPermit {
    pub(crate) fn record_completion(self) {
        let mut state = self.window.state.lock();
        state.completed_bytes = state.get_window_bytes() + self.length_bytes;
        state.completion_time = Instant::now();
    }
}

impl Drop for TransferPermit {
    fn drop(&mut self) {
        let mut state = self.window.state.lock();
        state.transfer_count -= 1;
        state.in_flight_bytes -= self.length_bytes;
        self.window.transfer_ended.notify_one();
    }
}
