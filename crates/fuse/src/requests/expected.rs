//! Counts the requests that an earlier request of their call has announced.

use std::time::{Duration, Instant};

#[derive(Default)]
pub struct ExpectedRequests {
    count: u32,
    expiry_time: Option<Instant>,
}

impl ExpectedRequests {
    /// The request may also never come, so it is expected only for `max_delay`.
    pub fn add_request(&mut self, max_delay: Duration) {
        self.count = self.get_count().saturating_add(1);
        self.expiry_time = Some(Instant::now() + max_delay);
    }

    /// Returns whether one was expected.
    pub fn take_request(&mut self) -> bool {
        let count = self.get_count();
        self.count = count.saturating_sub(1);
        count > 0
    }

    fn get_count(&self) -> u32 {
        if self.expiry_time > Some(Instant::now()) {
            self.count
        } else {
            0
        }
    }
}
