//! The size below which the kernel zeroes no byte of a cached page. It does no I/O.

use std::time::Instant;

pub struct StableSize {
    /// No call that holds the inode's lock has read a lower size, and will zero the pages from there.
    admitted_bytes: u64,
    /// The kernel's size is at least this, so that no write-back zeroes a page below it.
    confirmed_bytes: u64,
    growth_time: Option<Instant>,
    /// Identifies the time between two reductions of `admitted_bytes`.
    epoch: u64,
}

impl StableSize {
    pub fn new(size_bytes: u64) -> Self {
        Self {
            admitted_bytes: size_bytes,
            confirmed_bytes: size_bytes,
            growth_time: None,
            epoch: 0,
        }
    }

    pub fn get_admitted_size(&self) -> u64 {
        self.admitted_bytes
    }

    pub fn get_confirmed_size(&self) -> u64 {
        self.confirmed_bytes
    }

    pub fn get_epoch(&self) -> u64 {
        self.epoch
    }

    /// Call it while the inode's lock is held, by the mount or by the caller of a request.
    pub fn admit_size(&mut self, size_bytes: u64) {
        if size_bytes > self.admitted_bytes {
            (self.admitted_bytes, self.growth_time) = (size_bytes, Some(Instant::now()));
        }
    }

    /// Records the kernel's size, from a query that has begun in `epoch`.
    pub fn confirm_size(&mut self, size_bytes: u64, epoch: u64) {
        if epoch == self.epoch {
            self.confirmed_bytes = size_bytes.clamp(self.confirmed_bytes, self.admitted_bytes);
        }
    }

    /// Records that the kernel may lower its size to `size_bytes`.
    pub fn limit_size(&mut self, size_bytes: u64) {
        if size_bytes < self.admitted_bytes {
            self.admitted_bytes = size_bytes;
            self.confirmed_bytes = self.confirmed_bytes.min(size_bytes);
            self.epoch += 1;
        }
    }

    /// Does the same for the size in a reply, unless the file has grown since `request_time`.
    pub fn record_report(&mut self, size_bytes: u64, request_time: Instant) {
        if self.growth_time < Some(request_time) {
            self.limit_size(size_bytes);
        }
    }
}

impl Default for StableSize {
    fn default() -> Self {
        Self::new(0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn query_from_before_truncation_confirms_nothing() {
        let mut size = StableSize::new(500);
        let early_epoch = size.get_epoch();
        size.limit_size(100);
        size.admit_size(300);
        size.confirm_size(500, early_epoch);
        assert_eq!(size.get_confirmed_size(), 100);
        size.confirm_size(500, size.get_epoch());
        assert_eq!(size.get_confirmed_size(), 300);
    }

    #[test]
    fn report_from_before_write_keeps_admitted_size() {
        let (mut size, early_time) = (StableSize::new(100), Instant::now());
        size.admit_size(200);
        size.record_report(100, early_time);
        assert_eq!(size.get_admitted_size(), 200);
    }
}
