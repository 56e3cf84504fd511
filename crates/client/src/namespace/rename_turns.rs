//! Keeps the renames of concurrent savers from queueing for the kernel's lock of their directory.
//!
//! That queue is in order of arrival, and the next create of each saver waits in it too. The savers then form
//! a convoy, which leaves the lock unused while all of them write. So the `close` of a file whose rename is
//! predicted waits until the rename after the previous such `close` has begun. It affects only timing.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use shinglefs_protocol::InodeId;
use tokio::sync::watch;
use tokio::time::{Instant, timeout};

/// A saver's rename reaches the mount within this time after it could get the lock.
const ARRIVAL_TIMEOUT: Duration = Duration::from_millis(5);
/// A rename that takes longer waits for more than a commit.
const RENAME_TIMEOUT: Duration = Duration::from_millis(100);

#[derive(Default)]
struct Progress {
    active_count: usize,
    /// Whether a `close` has returned since the latest rename began.
    is_rename_expected: bool,
    /// After a timeout, no `close` waits until a rename begins.
    is_suspended: bool,
    /// When a `close` or a rename last ended.
    change_time: Option<Instant>,
}

/// Those of one directory.
#[derive(Default)]
pub(crate) struct RenameTurns {
    queue: tokio::sync::Mutex<()>,
    progress: watch::Sender<Progress>,
}

impl RenameTurns {
    pub async fn wait_for_turn(&self) {
        let (_guard, mut receiver) = (self.queue.lock().await, self.progress.subscribe());
        let mut has_timed_out = false;
        while !has_timed_out {
            let delay = match &*receiver.borrow_and_update() {
                progress if !progress.is_rename_expected || progress.is_suspended => break,
                Progress {
                    active_count: 0,
                    change_time: Some(time),
                    ..
                } => ARRIVAL_TIMEOUT.saturating_sub(time.elapsed()),
                _ => RENAME_TIMEOUT,
            };
            has_timed_out = delay.is_zero() || timeout(delay, receiver.changed()).await.is_err();
        }
        self.progress.send_modify(|progress| {
            progress.is_suspended |= has_timed_out;
            (progress.is_rename_expected, progress.change_time) = (true, Some(Instant::now()));
        });
    }

    /// Drop the result at the rename's end.
    pub fn begin_rename(self: Arc<Self>) -> impl Drop {
        self.progress.send_modify(|progress| {
            progress.active_count += 1;
            (progress.is_rename_expected, progress.is_suspended) = (false, false);
        });
        scopeguard::guard(self, |turns| {
            turns.progress.send_modify(|progress| {
                progress.active_count -= 1;
                progress.change_time = Some(Instant::now());
            });
        })
    }
}

/// A directory has turns while a file whose rename is predicted is open in it.
#[derive(Default)]
pub(crate) struct RenameTurnTable(Mutex<BTreeMap<InodeId, Weak<RenameTurns>>>);

impl RenameTurnTable {
    pub fn find_turns(&self, directory: InodeId) -> Option<Arc<RenameTurns>> {
        self.0.lock().get(&directory)?.upgrade()
    }

    pub fn open_turns(&self, directory: InodeId) -> Arc<RenameTurns> {
        let mut table = self.0.lock();
        table
            .get(&directory)
            .and_then(Weak::upgrade)
            .unwrap_or_else(|| {
                let turns = Arc::default();
                table.retain(|_, turns| turns.strong_count() > 0);
                table.insert(directory, Arc::downgrade(&turns));
                turns
            })
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tokio::time::sleep;

    use super::*;

    /// Four savers close their files at once. Returns when each `close` has ended, in milliseconds.
    async fn close_files(rename_ms: Option<u64>) -> Vec<u128> {
        let (turns, start_time) = (Arc::<RenameTurns>::default(), Instant::now());
        let directory_lock = tokio::sync::Mutex::new(());
        join_all((0..4).map(async |_| {
            turns.wait_for_turn().await;
            let close_ms = start_time.elapsed().as_millis();
            if let Some(rename_ms) = rename_ms {
                let _guard = directory_lock.lock().await;
                let _rename = turns.clone().begin_rename();
                sleep(Duration::from_millis(rename_ms)).await;
            }
            close_ms
        }))
        .await
    }

    #[tokio::test(start_paused = true)]
    async fn one_rename_waits_for_the_lock() {
        assert_eq!(close_files(Some(12)).await, [0, 0, 12, 24]);
    }

    #[tokio::test(start_paused = true)]
    async fn absent_or_stalled_rename_delays_closes_once() {
        assert_eq!(close_files(None).await, [0, 5, 5, 5]);
        assert_eq!(close_files(Some(60_000)).await, [0, 0, 100, 100]);
    }
}
