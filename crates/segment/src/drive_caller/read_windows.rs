//! Keeps a user's backlog of reads in its own process, where a wait has no timeout.
//!
//! A drive ignores the weight of a user whose oldest read nears the request timeout. Each thread of a
//! random reader adds a read to the queue of its slowest drive, so enough threads always get there.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use shinglefs_protocol::DriveId;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Keeps a drive busy, and takes 1 s at a tenth of its time.
const WINDOW_READ_COUNT: usize = 8;

/// A drive and a user id.
type WindowKey = (DriveId, Option<u32>);

#[derive(Default)]
pub(crate) struct ReadWindows(Mutex<BTreeMap<WindowKey, Weak<Semaphore>>>);

impl ReadWindows {
    /// Waits until user `uid` holds fewer than [`WINDOW_READ_COUNT`] permits for `drive`.
    pub(crate) async fn admit_read(
        &self,
        drive: DriveId,
        uid: Option<u32>,
    ) -> OwnedSemaphorePermit {
        let permit = self.get_window((drive, uid)).acquire_owned().await;
        permit.expect("no window is closed")
    }

    fn get_window(&self, key: WindowKey) -> Arc<Semaphore> {
        let mut windows = self.0.lock();
        (windows.get(&key).and_then(Weak::upgrade)).unwrap_or_else(|| {
            windows.retain(|_, window| window.strong_count() > 0);
            let window = Arc::new(Semaphore::new(WINDOW_READ_COUNT));
            windows.insert(key, Arc::downgrade(&window));
            window
        })
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn full_window_blocks_only_its_drive_and_user_until_a_permit_is_dropped() {
        let windows = ReadWindows::default();
        let try_admit = |drive, uid| windows.admit_read(DriveId(drive), Some(uid)).now_or_never();
        let mut permits = Vec::from_iter(std::iter::from_fn(|| try_admit(1, 1)).take(100));
        assert_eq!(permits.len(), WINDOW_READ_COUNT);
        assert!(try_admit(2, 1).is_some() && try_admit(1, 2).is_some());
        permits.pop();
        assert!(try_admit(1, 1).is_some());
    }
}
