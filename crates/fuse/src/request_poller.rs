//! Keeps one FUSE thread awake briefly after a reply, because its caller's next request often follows
//! sooner than an idle CPU wakes up; see `journal/small-operations.md`.

use std::os::fd::OwnedFd;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, Timespec, poll};

const POLL_DURATION: Duration = Duration::from_micros(150);
/// A request that took longer moved bulk data, beside which a wake-up is negligible.
const MAX_HANDLING_DURATION: Duration = Duration::from_micros(60);

/// The FUSE device. Its lock admits one polling thread.
pub struct RequestPoller(Mutex<OwnedFd>);

impl RequestPoller {
    pub fn new(device: OwnedFd) -> Self {
        Self(Mutex::new(device))
    }

    /// Call it on a FUSE thread that has answered a request which it received at `start_time`.
    pub fn wait_for_request(&self, start_time: Instant) {
        let reply_time = Instant::now();
        if reply_time - start_time < MAX_HANDLING_DURATION
            && let Some(device) = self.0.try_lock()
        {
            let mut devices = [PollFd::new(&*device, PollFlags::IN)];
            while reply_time.elapsed() < POLL_DURATION
                && poll(&mut devices, Some(&Timespec::default())) == Ok(0)
            {}
        }
    }
}
