//! Bounds the copies of writes that wait for space in the write buffer.
//!
//! The kernel hands over a write with its data, so only a FUSE thread that stops reading requests
//! leaves the data of further writers in their own memory. That delays all other requests too, so
//! the limit rises by [`MAX_TOTAL_BYTES`] for each [`PROGRESS_TIMEOUT`] in which no write progresses.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::{Condvar, Mutex};

const MAX_TOTAL_BYTES: usize = 32 << 20;
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct WriteCopies {
    state: Mutex<State>,
    released: Condvar,
}

#[derive(Default)]
struct State {
    total_bytes: usize,
    /// When the oldest wait since the last release began.
    wait_start: Option<Instant>,
}

/// Counts a copy until it is dropped.
pub struct CopyGuard {
    copies: Arc<WriteCopies>,
    length_bytes: usize,
}

impl WriteCopies {
    /// Blocks the calling thread while the other copies reach the limit.
    pub fn copy_data(self: &Arc<Self>, data: &[u8]) -> (Bytes, CopyGuard) {
        let mut state = self.state.lock();
        while state.total_bytes >= MAX_TOTAL_BYTES {
            let timeout = PROGRESS_TIMEOUT * (state.total_bytes / MAX_TOTAL_BYTES) as u32;
            let deadline = *state.wait_start.get_or_insert_with(Instant::now) + timeout;
            if Instant::now() >= deadline {
                break;
            }
            self.released.wait_until(&mut state, deadline);
        }
        state.total_bytes += data.len();
        drop(state);
        let guard = CopyGuard {
            copies: self.clone(),
            length_bytes: data.len(),
        };
        (Bytes::copy_from_slice(data), guard)
    }
}

impl Drop for CopyGuard {
    fn drop(&mut self) {
        let mut state = self.copies.state.lock();
        state.total_bytes -= self.length_bytes;
        state.wait_start = None;
        self.copies.released.notify_all();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn copy_above_the_limit_waits_for_a_release() {
        let copies = Arc::new(WriteCopies::default());
        let (_, guard) = copies.copy_data(&vec![0; MAX_TOTAL_BYTES]);
        std::thread::scope(|scope| {
            let waiter = scope.spawn(|| copies.copy_data(b"abc"));
            while copies.state.lock().wait_start.is_none() {
                assert!(!waiter.is_finished());
                std::thread::yield_now();
            }
            drop(guard);
            let (data, _guard) = waiter.join().unwrap();
            assert_eq!(
                (&data[..], copies.state.lock().total_bytes),
                (&b"abc"[..], 3)
            );
        });
    }

    #[test]
    fn copies_exceed_twice_the_limit_only_after_two_timeouts() {
        let (copies, start_time) = (Arc::new(WriteCopies::default()), Instant::now());
        let _full = copies.copy_data(&vec![0; 2 * MAX_TOTAL_BYTES]);
        let _next = copies.copy_data(b"a");
        assert!(start_time.elapsed() >= 2 * PROGRESS_TIMEOUT);
    }

    #[test]
    fn copies_exceed_the_limit_after_one_timeout_without_a_release() {
        let copies = Arc::new(WriteCopies::default());
        let _full = copies.copy_data(&vec![0; MAX_TOTAL_BYTES]);
        let _first = copies.copy_data(b"a");
        let wait_start = copies.state.lock().wait_start.unwrap();
        assert!(wait_start.elapsed() >= PROGRESS_TIMEOUT);
        let _second = copies.copy_data(b"b");
        let state = copies.state.lock();
        assert_eq!(
            (state.total_bytes, state.wait_start),
            (MAX_TOTAL_BYTES + 2, Some(wait_start))
        );
    }
}
