//! Divides the mutations that a shard has in progress among the users, by weight.
//!
//! The log serves its entries in order, so a user's part of the slots is that user's part of the
//! shard's throughput. A mutation waits before any check or lock, so the wait is like a delay of the network.
//!
//! Invariants:
//! - No mutation waits while a slot is free, or while its user has less than its share of the slots.
//! - A slot ends after [`MAX_SLOT_DURATION`], so a mutation that waits for another one cannot deadlock.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use parking_lot::Mutex;
use shinglefs_protocol::share::Requester;
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout};

/// With commits of 16 ms on hard disks, it allows 64,000 mutations a second, more than a leader applies.
const SLOT_COUNT: usize = 1024;
const MAX_SLOT_DURATION: Duration = Duration::from_millis(250);

#[derive(Default)]
struct User {
    weight: f64,
    slot_count: usize,
    /// Each receives the id of its slot.
    waiters: VecDeque<oneshot::Sender<u64>>,
}

#[derive(Default)]
struct Table {
    /// Those with a slot or a waiter.
    users: BTreeMap<u32, User>,
    /// The user id and the start of each slot, by ascending id.
    slots: BTreeMap<u64, (u32, Instant)>,
    next_id: u64,
}

impl Table {
    fn remove_slot(&mut self, id: u64) {
        if let Some((uid, _)) = self.slots.remove(&id) {
            let user = self.users.get_mut(&uid).expect("a slot has a user");
            user.slot_count -= 1;
        }
    }

    fn grant_slots(&mut self, now: Instant) {
        while let Some((&id, &(_, start_time))) = self.slots.first_key_value()
            && now >= start_time + MAX_SLOT_DURATION
        {
            self.remove_slot(id);
        }
        (self.users).retain(|_, user| user.slot_count > 0 || !user.waiters.is_empty());
        let total_weight: f64 = self.users.values().map(|user| user.weight).sum();
        let get_usage = |user: &User| user.slot_count as f64 / user.weight;
        while let Some((&uid, user)) = (self.users.iter_mut())
            .filter(|(_, user)| !user.waiters.is_empty())
            .min_by(|(_, left), (_, right)| get_usage(left).total_cmp(&get_usage(right)))
            && (self.slots.len() < SLOT_COUNT || get_usage(user) < SLOT_COUNT as f64 / total_weight)
        {
            let waiter = user.waiters.pop_front().expect("the user has a waiter");
            if waiter.send(self.next_id).is_ok() {
                self.slots.insert(self.next_id, (uid, now));
                self.next_id += 1;
                user.slot_count += 1;
            }
        }
    }
}

#[derive(Default)]
pub(super) struct Admission(Mutex<Table>);

pub(crate) struct Slot<'a> {
    admission: &'a Admission,
    id: u64,
}

impl Admission {
    pub async fn acquire_slot(&self, requester: Requester) -> Slot<'_> {
        let (sender, mut receiver) = oneshot::channel();
        {
            let users = &mut self.0.lock().users;
            let user = users.entry(requester.uid).or_default();
            user.weight = requester.get_relative_weight();
            user.waiters.push_back(sender);
        }
        loop {
            self.0.lock().grant_slots(Instant::now());
            if let Ok(id) = timeout(MAX_SLOT_DURATION, &mut receiver).await {
                let id = id.expect("a waiter leaves its queue only with a slot");
                return Slot {
                    admission: self,
                    id,
                };
            }
        }
    }
}

impl Drop for Slot<'_> {
    fn drop(&mut self) {
        let mut table = self.admission.0.lock();
        table.remove_slot(self.id);
        table.grant_slots(Instant::now());
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use tokio::sync::Semaphore;
    use tokio::task::JoinSet;
    use tokio::time::sleep;

    use super::*;

    /// Returns the mutations that each user completes in 2 s, given its weight and its number of
    /// callers. The log commits 100 entries in 10 ms, in order.
    async fn count_mutations<const N: usize>(users: [(u16, usize); N]) -> [usize; N] {
        let shard = Arc::new((Admission::default(), Semaphore::new(100)));
        let counts = Arc::new(users.map(|_| AtomicUsize::new(0)));
        let mut callers = JoinSet::new();
        for (index, (weight, caller_count)) in users.into_iter().enumerate() {
            let requester = Requester {
                uid: index as u32,
                weight: weight.try_into().unwrap(),
            };
            for _ in 0..caller_count {
                let (shard, counts) = (shard.clone(), counts.clone());
                callers.spawn(async move {
                    loop {
                        let _slot = shard.0.acquire_slot(requester).await;
                        let _permit = shard.1.acquire().await;
                        sleep(Duration::from_millis(10)).await;
                        counts[index].fetch_add(1, Relaxed);
                    }
                });
            }
        }
        sleep(Duration::from_secs(1)).await;
        counts.iter().for_each(|count| count.store(0, Relaxed));
        sleep(Duration::from_secs(2)).await;
        counts.each_ref().map(|count| count.load(Relaxed))
    }

    #[tokio::test(start_paused = true)]
    async fn users_get_the_whole_throughput_by_weight_whatever_their_concurrency() {
        assert_eq!(count_mutations([(1, 5000)]).await, [20_000]);
        for (weight, expected) in [(100, 10_000), (300, 15_000)] {
            let [other_count, count] = count_mutations([(100, 8000), (weight, 1000)]).await;
            assert_eq!(count + other_count, 20_000);
            assert!(count.abs_diff(expected) < 500, "weight={weight}: {count}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn blocked_mutations_delay_their_user_briefly_and_no_other() {
        let (admission, start) = (Admission::default(), Instant::now());
        let acquire_slot = |uid| admission.acquire_slot(Requester::with_default_weight(uid));
        let _slots = futures::future::join_all((0..SLOT_COUNT).map(|_| acquire_slot(1))).await;
        acquire_slot(2).await;
        assert_eq!(start.elapsed(), Duration::ZERO);
        acquire_slot(1).await;
        assert_eq!(start.elapsed(), MAX_SLOT_DURATION);
    }
}
