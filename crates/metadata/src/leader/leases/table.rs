//! The leases that a leader has granted in its term, and their recalls.
//!
//! Invariants:
//! - A holding stays in the table until its mount can no longer use it, so every change of its key
//!   waits for it, also if an earlier change has recalled it.
//! - Every renewal carries all unacknowledged recalls. So a recalled holding ends with the renewal
//!   that preceded the recall, unless it is that of the sealed inodes.

use std::collections::VecDeque;
use std::time::Duration;

use rustc_hash::FxHashMap;
use shinglefs_protocol::lease::{
    CacheKey, DIRECTORY_LEASE_MARGIN, DIRECTORY_RENEWAL_DURATION, LeaseHolder, RENEWAL_DURATION,
    RecallCursor, Recalls, SEAL_LEASE_MARGIN,
};
use shinglefs_protocol::{Error, Result};
use tokio::sync::watch;
use tokio::time::Instant;

const MAX_HOLDER_COUNT: usize = 65_536;
/// At most about 50 MB.
const MAX_HOLDING_COUNT: usize = 1 << 19;
const LONG_LEASE_DURATION: Duration = Duration::from_secs(60);
/// Granted while the table is over half full, so that a scan of many files does not fill it.
const SHORT_LEASE_DURATION: Duration = Duration::from_millis(500);
/// A mount that is further behind drops all of its leases.
const MAX_QUEUED_RECALL_COUNT: usize = 1024;

/// Returns the leader's view of a mount's `duration`, for a mount whose clock runs 2% slower.
fn add_clock_margin(duration: Duration) -> Duration {
    duration + duration / 50
}

/// Returns how much longer than another lease a host may use that of a directory.
fn get_extension(is_directory: bool) -> Duration {
    let duration = DIRECTORY_RENEWAL_DURATION + DIRECTORY_LEASE_MARGIN - RENEWAL_DURATION;
    add_clock_margin(duration) * u32::from(is_directory)
}

#[derive(Clone, Copy)]
pub struct Grant {
    pub key: CacheKey,
    /// Whether it is the name or the attributes of a directory.
    pub is_directory: bool,
}

#[derive(Clone, Copy)]
pub struct ChangedKey {
    pub key: CacheKey,
    /// If not, the command cannot change a directory's name or attributes through `key`.
    pub is_directory: bool,
    /// Whether the request implies `key`, so that the requesting mount has dropped that lease itself.
    pub is_known_to_sender: bool,
}

struct Holding {
    mount_id: u64,
    is_directory: bool,
    expiry: Instant,
    /// The holder's recall count after the recall of this holding, or 0.
    recall_count: u64,
}

#[derive(Default)]
struct Record {
    /// The commands that wait for recalls or are in flight.
    block_count: u32,
    /// Sorted by mount.
    holdings: Vec<Holding>,
}

struct Holder {
    renewal_expiry: Instant,
    queue_start: RecallCursor,
    queue: VecDeque<CacheKey>,
    acknowledged_count: watch::Sender<u64>,
    /// The highest recall count for which a change has waited.
    awaited_count: watch::Sender<u64>,
}

impl Holder {
    fn discard_recalls(&mut self, end_count: u64) {
        while self.queue_start.recall_count < end_count && self.queue.pop_front().is_some() {
            self.queue_start.recall_count += 1;
        }
    }

    /// Returns the new recall count.
    fn queue_recall(&mut self, key: CacheKey) -> u64 {
        self.queue.push_back(key);
        let count = self.queue_start.recall_count + self.queue.len() as u64;
        self.discard_recalls(count.saturating_sub(MAX_QUEUED_RECALL_COUNT as u64));
        count
    }

    fn list_recalls(&self) -> Recalls {
        Recalls {
            start: self.queue_start,
            keys: self.queue.iter().copied().collect(),
        }
    }
}

fn raise_count(sender: &watch::Sender<u64>, count: u64) {
    sender.send_if_modified(|current| count > std::mem::replace(current, count.max(*current)));
}

/// The leases that a change must outlast.
pub struct RecallWait {
    inherited_expiry: Instant,
    /// A holder's acknowledged count, the count that is needed, and the expiry that replaces it.
    recalls: Vec<(watch::Receiver<u64>, u64, Instant)>,
}

impl RecallWait {
    pub async fn wait_for_holders(self) {
        // A timer would round an expired deadline up to its next tick.
        if self.inherited_expiry > Instant::now() {
            tokio::time::sleep_until(self.inherited_expiry).await;
        }
        for (mut receiver, recall_count, expiry) in self.recalls {
            let acknowledgement = receiver.wait_for(|count| *count >= recall_count);
            // The lease has also ended after the timeout, or once its holder is removed.
            let _ = tokio::time::timeout_at(expiry, acknowledgement).await;
        }
    }
}

pub struct LeaseTable {
    term: u64,
    /// The end of the renewals of earlier leaders, whose leases are unknown.
    inherited_expiry: Instant,
    last_holder_number: u64,
    holders: FxHashMap<u64, Holder>,
    records: FxHashMap<CacheKey, Record>,
    holding_count: usize,
}

impl LeaseTable {
    pub fn new(term: u64) -> Self {
        Self {
            term,
            inherited_expiry: Instant::now() + add_clock_margin(RENEWAL_DURATION),
            last_holder_number: 0,
            holders: FxHashMap::default(),
            records: FxHashMap::default(),
            holding_count: 0,
        }
    }

    fn acknowledge_recalls(&mut self, request: LeaseHolder) -> Result<&mut Holder> {
        if self.holders.len() >= MAX_HOLDER_COUNT && !self.holders.contains_key(&request.mount_id) {
            return Err(Error::Unavailable {
                reason: format!("the shard has its limit of {MAX_HOLDER_COUNT} lease holders"),
            });
        }
        let holder = self.holders.entry(request.mount_id).or_insert_with(|| {
            self.last_holder_number += 1;
            Holder {
                renewal_expiry: Instant::now(),
                queue_start: RecallCursor {
                    epoch: (self.term, self.last_holder_number),
                    recall_count: 0,
                },
                queue: VecDeque::new(),
                acknowledged_count: watch::Sender::new(0),
                awaited_count: watch::Sender::new(0),
            }
        });
        if request.acknowledged.epoch == holder.queue_start.epoch {
            holder.discard_recalls(request.acknowledged.recall_count);
            raise_count(
                &holder.acknowledged_count,
                request.acknowledged.recall_count,
            );
        }
        Ok(holder)
    }

    pub fn list_recalls(&mut self, holder: LeaseHolder) -> Result<Recalls> {
        Ok(self.acknowledge_recalls(holder)?.list_recalls())
    }

    /// Returns the recall count that changes wait for, or `None` if `holder` has an old epoch.
    pub fn watch_recalls(&mut self, holder: LeaseHolder) -> Result<Option<watch::Receiver<u64>>> {
        let epoch = holder.acknowledged.epoch;
        let holder = self.acknowledge_recalls(holder)?;
        Ok((holder.queue_start.epoch == epoch).then(|| holder.awaited_count.subscribe()))
    }

    pub fn renew_holder(&mut self, holder: LeaseHolder) -> Result<Recalls> {
        let holder = self.acknowledge_recalls(holder)?;
        holder.renewal_expiry = Instant::now() + add_clock_margin(RENEWAL_DURATION);
        Ok(holder.list_recalls())
    }

    fn is_blocked(&self, key: CacheKey) -> bool {
        (self.records.get(&key)).is_some_and(|record| record.block_count > 0)
    }

    /// Grants all or none to a mount that has just been renewed, and returns their duration.
    pub fn grant_leases(&mut self, mount_id: u64, grants: &[Grant]) -> Option<Duration> {
        if grants.is_empty()
            || self.holding_count >= MAX_HOLDING_COUNT
            || grants.iter().any(|grant| self.is_blocked(grant.key))
        {
            return None;
        }
        let duration = match self.holding_count < MAX_HOLDING_COUNT / 2 {
            true => LONG_LEASE_DURATION,
            false => SHORT_LEASE_DURATION,
        };
        let expiry = Instant::now() + add_clock_margin(duration);
        for &Grant { key, is_directory } in grants {
            let mut holding = Holding {
                mount_id,
                is_directory,
                expiry: expiry
                    + get_extension(is_directory)
                    + SEAL_LEASE_MARGIN * u32::from(key == CacheKey::SEALS),
                recall_count: 0,
            };
            let holdings = &mut self.records.entry(key).or_default().holdings;
            match holdings.binary_search_by_key(&mount_id, |holding| holding.mount_id) {
                Ok(index) => {
                    holding.expiry = holding.expiry.max(holdings[index].expiry);
                    holdings[index] = holding;
                }
                Err(index) => {
                    // Most keys have one holder, and the first growth would allocate four.
                    holdings.reserve_exact(usize::from(holdings.is_empty()));
                    holdings.insert(index, holding);
                    self.holding_count += 1;
                }
            }
        }
        Some(duration)
    }

    /// Stops the grants of `keys` and recalls their leases. A recall for which the change need not
    /// wait causes no message: it travels with the holder's next renewal.
    pub fn block_keys(&mut self, keys: &[ChangedKey], sender_id: u64) -> RecallWait {
        let (now, mut recalls) = (Instant::now(), Vec::new());
        for changed in keys {
            let record = self.records.entry(changed.key).or_default();
            record.block_count += 1;
            for holding in &mut record.holdings {
                if holding.expiry <= now || holding.is_directory && !changed.is_directory {
                    continue;
                }
                let holder = self.holders.get_mut(&holding.mount_id);
                let holder = holder.expect("a holder outlasts its holdings");
                if holding.recall_count == 0 {
                    holding.recall_count = holder.queue_recall(changed.key);
                    let last_use = holder.renewal_expiry + get_extension(holding.is_directory);
                    if changed.key != CacheKey::SEALS {
                        holding.expiry = holding.expiry.min(last_use);
                    }
                }
                let is_dropped = changed.is_known_to_sender && holding.mount_id == sender_id;
                if holding.expiry > now && !is_dropped {
                    raise_count(&holder.awaited_count, holding.recall_count);
                    let receiver = holder.acknowledged_count.subscribe();
                    recalls.push((receiver, holding.recall_count, holding.expiry));
                }
            }
        }
        let has_directory = keys.iter().any(|changed| changed.is_directory);
        RecallWait {
            inherited_expiry: self.inherited_expiry + get_extension(has_directory),
            recalls,
        }
    }

    /// Acknowledges all present and later recalls of `mount_ids`, whose processes have ended.
    pub fn release_holders(&self, mount_ids: &[u64]) {
        for holder in mount_ids.iter().filter_map(|id| self.holders.get(id)) {
            raise_count(&holder.acknowledged_count, u64::MAX);
        }
    }

    /// Ends the recalled leases of [`CacheKey::SEALS`] whose holders are silent and have no session.
    pub fn end_seal_leases(&mut self, has_session: impl Fn(u64) -> bool) {
        let (now, record) = (Instant::now(), self.records.get_mut(&CacheKey::SEALS));
        for holding in record.into_iter().flat_map(|record| &mut record.holdings) {
            if let Some(holder) = self.holders.get(&holding.mount_id)
                && holding.recall_count > 0
                && holder.renewal_expiry + get_extension(true) <= now
                && !has_session(holding.mount_id)
            {
                holding.expiry = now;
                raise_count(&holder.acknowledged_count, holding.recall_count);
            }
        }
    }

    pub fn unblock_keys(&mut self, keys: &[ChangedKey]) {
        let now = Instant::now();
        for ChangedKey { key, .. } in keys {
            let record = self.records.get_mut(key).expect("a blocked key is kept");
            record.block_count -= 1;
            if !record.remove_expired(now, &mut self.holding_count) {
                self.records.remove(key);
            }
        }
    }

    pub fn remove_expired_leases(&mut self) {
        let now = Instant::now();
        (self.records).retain(|_, record| record.remove_expired(now, &mut self.holding_count));
        self.records.shrink_to(2 * self.records.len());
        (self.holders).retain(|_, holder| now < holder.renewal_expiry + 2 * LONG_LEASE_DURATION);
    }
}

impl Record {
    /// Returns whether the record is still needed.
    fn remove_expired(&mut self, now: Instant, holding_count: &mut usize) -> bool {
        *holding_count -= (self
            .holdings
            .extract_if(.., |holding| holding.expiry <= now))
        .count();
        self.block_count > 0 || !self.holdings.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use shinglefs_protocol::InodeId;
    use tokio::time::advance;

    use super::*;

    const HOLDER_ID: u64 = 1;
    const SENDER_ID: u64 = 2;

    fn get_key(index: usize) -> CacheKey {
        CacheKey::for_inode(InodeId(index as u64))
    }

    fn renew_holder(table: &mut LeaseTable, acknowledged: RecallCursor) -> Recalls {
        let mount_id = HOLDER_ID;
        table
            .renew_holder(LeaseHolder {
                mount_id,
                acknowledged,
            })
            .unwrap()
    }

    fn grant_lease(table: &mut LeaseTable, index: usize) -> Option<Duration> {
        table.grant_leases(
            HOLDER_ID,
            &[Grant {
                key: get_key(index),
                is_directory: false,
            }],
        )
    }

    fn block_key(table: &mut LeaseTable, index: usize) -> impl Future<Output = ()> + use<> {
        let changed = ChangedKey {
            key: get_key(index),
            is_directory: false,
            is_known_to_sender: true,
        };
        table.block_keys(&[changed], SENDER_ID).wait_for_holders()
    }

    async fn create_table() -> LeaseTable {
        let mut table = LeaseTable::new(1);
        advance(Duration::from_secs(1)).await;
        renew_holder(&mut table, RecallCursor::default());
        table
    }

    #[tokio::test(start_paused = true)]
    async fn second_change_waits_for_the_recall_of_the_first() {
        let mut table = create_table().await;
        grant_lease(&mut table, 0).unwrap();
        for _ in 0..2 {
            assert_eq!(block_key(&mut table, 0).now_or_never(), None);
        }
        assert_eq!(grant_lease(&mut table, 0), None);
        let recalls = renew_holder(&mut table, RecallCursor::default());
        assert_eq!(recalls.keys, [get_key(0)]);
        renew_holder(&mut table, recalls.get_end());
        assert_eq!(block_key(&mut table, 0).now_or_never(), Some(()));
    }

    #[tokio::test(start_paused = true)]
    async fn holder_that_misses_too_many_recalls_is_behind_their_start() {
        let mut table = create_table().await;
        for index in 0..=MAX_QUEUED_RECALL_COUNT {
            grant_lease(&mut table, index).unwrap();
            assert_eq!(block_key(&mut table, index).now_or_never(), None);
        }
        let recalls = renew_holder(&mut table, RecallCursor::default());
        assert_eq!(
            (recalls.start.recall_count, recalls.keys.len()),
            (1, MAX_QUEUED_RECALL_COUNT)
        );
    }

    #[tokio::test(start_paused = true)]
    async fn scan_shortens_leases_and_is_bounded() {
        let mut table = create_table().await;
        let durations: Vec<_> = (0..=MAX_HOLDING_COUNT)
            .map(|index| grant_lease(&mut table, index))
            .collect();
        let actual = [0, MAX_HOLDING_COUNT / 2, MAX_HOLDING_COUNT].map(|index| durations[index]);
        assert_eq!(
            actual,
            [Some(LONG_LEASE_DURATION), Some(SHORT_LEASE_DURATION), None]
        );
        advance(3 * LONG_LEASE_DURATION).await;
        table.remove_expired_leases();
        assert_eq!(
            [
                table.holding_count,
                table.records.len(),
                table.holders.len()
            ],
            [0; 3]
        );
    }
}
