//! The memory and bandwidth that maintenance tasks may use on one node.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{Instant, sleep_until};

const PERMIT_BYTES: usize = 4096;

pub struct MemoryBudget {
    permits: Semaphore,
    permit_count: u32,
}

impl MemoryBudget {
    pub fn new(limit_bytes: usize) -> Self {
        let permit_count = u32::try_from(limit_bytes / PERMIT_BYTES)
            .unwrap_or(u32::MAX)
            .max(1);
        Self {
            permits: Semaphore::new(permit_count as usize),
            permit_count,
        }
    }

    /// Returns the largest length of which `holder_count` reservations fit at once.
    pub fn get_share_bytes(&self, holder_count: usize) -> usize {
        self.permit_count as usize / holder_count * PERMIT_BYTES
    }

    /// Waits in arrival order. A request above the limit takes the whole budget.
    pub async fn reserve_bytes(&self, length_bytes: usize) -> SemaphorePermit<'_> {
        let permit_count = length_bytes
            .div_ceil(PERMIT_BYTES)
            .min(self.permit_count as usize);
        let permit = self.permits.acquire_many(permit_count as u32).await;
        permit.expect("the semaphore is never closed")
    }

    /// Takes half of the unreserved bytes, but at most `max_bytes`, and returns their length.
    /// No byte is unreserved while [`Self::reserve_bytes`] waits.
    pub fn borrow_bytes(&self, max_bytes: usize) -> (usize, Option<SemaphorePermit<'_>>) {
        let permit_count =
            (self.permits.available_permits() / 2).min(max_bytes.div_ceil(PERMIT_BYTES));
        match self.permits.try_acquire_many(permit_count as u32) {
            Ok(permit) => (permit_count * PERMIT_BYTES, Some(permit)),
            Err(_) => (0, None),
        }
    }
}

pub struct BandwidthBudget {
    bytes_per_second: f64,
    next_start_time: Mutex<Instant>,
}

impl BandwidthBudget {
    pub fn new(bytes_per_second: u64) -> Self {
        Self {
            bytes_per_second: bytes_per_second.max(1) as f64,
            next_start_time: Mutex::new(Instant::now()),
        }
    }

    /// Waits until all earlier transfers have been paid for.
    pub async fn pace_transfer(&self, length_bytes: usize) {
        let now = Instant::now();
        let duration = Duration::from_secs_f64(length_bytes as f64 / self.bytes_per_second);
        let start_time = {
            let mut next_start_time = self.next_start_time.lock();
            let start_time = now.max(*next_start_time);
            *next_start_time = start_time + duration;
            start_time
        };
        if start_time > now {
            sleep_until(start_time).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn bandwidth_budget_saves_no_credit_while_idle() {
        let budget = BandwidthBudget::new(1000);
        tokio::time::sleep(Duration::from_secs(60)).await;
        let start_time = Instant::now();
        for _ in 0..5 {
            budget.pace_transfer(500).await;
        }
        assert_eq!(start_time.elapsed(), Duration::from_secs(2));
    }

    #[tokio::test]
    async fn borrowed_bytes_return_to_a_waiting_reservation() {
        let budget = MemoryBudget::new(1 << 20);
        let (first_bytes, first_permit) = budget.borrow_bytes(1 << 20);
        let (second_bytes, _second_permit) = budget.borrow_bytes(1 << 17);
        assert_eq!((first_bytes, second_bytes), (1 << 19, 1 << 17));
        let mut reservation = std::pin::pin!(budget.reserve_bytes(1 << 19));
        assert!(reservation.as_mut().now_or_never().is_none());
        assert_eq!(budget.borrow_bytes(1 << 20).0, 0);
        drop(first_permit);
        assert_eq!(budget.borrow_bytes(1 << 20).0, 3 << 16);
        assert!(reservation.now_or_never().is_some());
    }

    #[tokio::test]
    async fn memory_budget_admits_oversized_request_alone() {
        let budget = MemoryBudget::new(1 << 20);
        let permit = budget.reserve_bytes(1 << 30).await;
        assert!(budget.reserve_bytes(1).now_or_never().is_none());
        drop(permit);
        assert!(budget.reserve_bytes(1).now_or_never().is_some());
    }
}
