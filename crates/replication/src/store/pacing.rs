//! Gives snapshots and zone resets a bounded share of a metadata drive that commits need.
//!
//! A commit between two writes of a snapshot pays two seeks. So background work runs in few, long
//! turns, and pauses after each. Most commits then meet an undisturbed drive.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

/// A pause is this many times as long as the turn before it.
const PAUSE_FACTOR: u32 = 3;
/// Bounds what a stall of the drive adds to the background work.
const MAX_PAUSE: Duration = Duration::from_millis(200);
/// Background work does not pause if the log has been idle for this long.
const IDLE_DURATION: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Pacer {
    commit_time: Mutex<Option<Instant>>,
    /// The end of the current pause. It is locked during a turn.
    resume_time: tokio::sync::Mutex<Option<Instant>>,
}

impl Pacer {
    pub fn record_commit(&self) {
        *self.commit_time.lock() = Some(Instant::now());
    }

    /// Runs `work` after the previous turn and its pause.
    pub async fn run_turn<T>(&self, work: impl Future<Output = T>) -> T {
        let mut resume_time = self.resume_time.lock().await;
        let idle_time = self.commit_time.lock().map(|time| time + IDLE_DURATION);
        if let Some(time) = (*resume_time)
            .min(idle_time)
            .filter(|time| Instant::now() < *time)
        {
            sleep_until(time).await;
        }
        let start_time = Instant::now();
        let result = work.await;
        *resume_time = Some(Instant::now() + MAX_PAUSE.min(PAUSE_FACTOR * start_time.elapsed()));
        result
    }
}
