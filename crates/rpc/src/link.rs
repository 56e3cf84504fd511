//! Emulates the bandwidth and the faults of a host's network link, for benchmarks with emulated drives.
//!
//! Only payloads count. A scale model divides them and the rate by its scale, but not the bodies of
//! requests, so a frame without a payload is never delayed.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use shinglefs_protocol::{Error, Result};
use tokio::time::Instant;

use crate::link_fault::{LinkFaults, SetLinkFault};

/// A transfer starts this much early, so that a late timer does not leave the link idle.
const TIMER_SLACK: Duration = Duration::from_millis(2);

/// Both directions of a link. Clones share its bandwidth. The default is not emulated.
#[derive(Clone, Default)]
pub struct Link {
    pub(crate) outgoing: RateLimit,
    pub(crate) incoming: RateLimit,
    pub(crate) faults: Option<Arc<LinkFaults>>,
}

impl Link {
    pub fn new(bytes_per_second: f64) -> Self {
        let create_limit = || {
            RateLimit(Some(Arc::new(Schedule {
                bytes_per_second,
                busy_until: Mutex::default(),
            })))
        };
        Self {
            outgoing: create_limit(),
            incoming: create_limit(),
            faults: Some(Arc::new(LinkFaults::new())),
        }
    }

    pub fn set_fault(&self, fault: SetLinkFault) -> Result<()> {
        let faults = self.faults.as_ref().ok_or_else(|| Error::InvalidRequest {
            reason: "the link is not emulated; that needs an emulator.drive_model".to_owned(),
        })?;
        faults.set_fault(fault)
    }
}

#[derive(Clone, Default)]
pub(crate) struct RateLimit(Option<Arc<Schedule>>);

struct Schedule {
    bytes_per_second: f64,
    busy_until: Mutex<Option<Instant>>,
}

impl RateLimit {
    /// Reserves the link for `payload_bytes`, and waits for the end of the earlier reservations.
    /// It does not wait for its own, because the sender's and the receiver's overlap.
    pub async fn wait_for_turn(&self, payload_bytes: usize) {
        let Some(schedule) = self.0.as_deref().filter(|_| payload_bytes > 0) else {
            return;
        };
        let now = Instant::now();
        let duration = Duration::from_secs_f64(payload_bytes as f64 / schedule.bytes_per_second);
        let start = {
            let mut busy_until = schedule.busy_until.lock();
            let start = busy_until.map_or(now, |end| end.max(now));
            *busy_until = Some(start + duration);
            start
        };
        if start > now + TIMER_SLACK {
            tokio::time::sleep_until(start - TIMER_SLACK).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn connections_share_the_rate_and_frames_without_payload_do_not_wait() {
        let (link, start) = (Link::new(1e6), Instant::now());
        let send_frames = async |link: Link| {
            for _ in 0..1000 {
                link.outgoing.wait_for_turn(500).await;
            }
        };
        tokio::join!(send_frames(link.clone()), send_frames(link.clone()));
        assert!((995..=1000).contains(&start.elapsed().as_millis()));

        link.outgoing.wait_for_turn(1_000_000).await;
        assert!(link.outgoing.wait_for_turn(1).now_or_never().is_none());
        assert!(link.outgoing.wait_for_turn(0).now_or_never().is_some());
        assert!(link.incoming.wait_for_turn(1).now_or_never().is_some());
    }
}
