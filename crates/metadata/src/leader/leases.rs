//! Directory leases. They expire and are never revoked.
//!
//! Invariant: from when a mutation blocks a key until it is applied, the key is not granted, and the
//! mutation is proposed only after the leases of all other mounts have expired. A new leader
//! assumes that its predecessor leased everything just before it took over.

use std::sync::Arc;
use std::time::Duration;

use rustc_hash::FxHashMap;
use shinglefs_protocol::Result;
use shinglefs_protocol::file::{DIRECTORY_LEASE_DURATION, SetAttributes};
use shinglefs_protocol::session::RequestId;
use tokio::time::Instant;

use super::{ShardLeader, SoftGuard};
use crate::state::{Change, ReadScope, RequestResult, is_directory};
use crate::transaction::{LeaseKey, Step};

/// The leader's view of a lease. The margin covers a mount whose clock runs 2% slower.
const LEASE_DURATION: Duration = DIRECTORY_LEASE_DURATION.saturating_add(Duration::from_millis(20));
const MAX_LEASE_COUNT: usize = 1 << 18;

/// Two expiry times answer "when do the leases of all other mounts end?" for any number of mounts.
pub(super) struct Lease {
    latest_mount_id: u64,
    latest_expiry: Instant,
    other_mounts_expiry: Instant,
}

impl Lease {
    pub(super) fn new(now: Instant) -> Self {
        Self {
            latest_mount_id: 0,
            latest_expiry: now,
            other_mounts_expiry: now,
        }
    }

    pub(super) fn is_expired(&self, now: Instant) -> bool {
        self.latest_expiry <= now
    }

    pub(super) fn extend_lease(&mut self, mount_id: u64, expiry: Instant) {
        if self.latest_mount_id != mount_id {
            self.latest_mount_id = mount_id;
            self.other_mounts_expiry = self.latest_expiry;
        }
        self.latest_expiry = expiry;
    }

    /// Returns when the leases of mounts other than `mount_id` end.
    pub(super) fn get_other_expiry(&self, mount_id: u64) -> Instant {
        if self.latest_mount_id == mount_id {
            self.other_mounts_expiry
        } else {
            self.latest_expiry
        }
    }
}

pub struct LeaseTable {
    leases: FxHashMap<LeaseKey, Lease>,
    /// The number of mutations that block each key.
    block_counts: FxHashMap<LeaseKey, usize>,
    inherited_expiry: Instant,
}

impl LeaseTable {
    pub fn new() -> Self {
        Self {
            leases: FxHashMap::default(),
            block_counts: FxHashMap::default(),
            inherited_expiry: Instant::now() + LEASE_DURATION,
        }
    }

    /// Returns whether the lease was granted.
    pub fn grant_lease(&mut self, key: LeaseKey, mount_id: u64) -> bool {
        if self.block_counts.contains_key(&key) || self.leases.len() >= MAX_LEASE_COUNT {
            return false;
        }
        let now = Instant::now();
        let lease = self.leases.entry(key).or_insert(Lease::new(now));
        lease.extend_lease(mount_id, now + LEASE_DURATION);
        true
    }

    /// Stops grants of `key`, and returns when the leases of mounts other than `mount_id` end.
    fn block_key(&mut self, key: &LeaseKey, mount_id: u64) -> Instant {
        *self.block_counts.entry(key.clone()).or_default() += 1;
        let expiry = self
            .leases
            .get(key)
            .map(|lease| lease.get_other_expiry(mount_id));
        expiry.map_or(self.inherited_expiry, |expiry| {
            expiry.max(self.inherited_expiry)
        })
    }

    fn unblock_key(&mut self, key: &LeaseKey) {
        let count = self.block_counts.get_mut(key).expect("the key is blocked");
        *count -= 1;
        if *count == 0 {
            self.block_counts.remove(key);
        }
    }

    pub fn remove_expired_leases(&mut self) {
        let now = Instant::now();
        self.leases.retain(|_, lease| !lease.is_expired(now));
    }
}

/// Stops the grants of some keys while it exists.
#[derive(Default)]
pub struct LeaseBlock {
    expiry: Option<Instant>,
    _guard: Option<SoftGuard>,
}

impl LeaseBlock {
    pub async fn wait_for_expiry(&self) {
        // A timer would round an expired deadline up to its next tick.
        if let Some(expiry) = self.expiry.filter(|expiry| *expiry > Instant::now()) {
            tokio::time::sleep_until(expiry).await;
        }
    }
}

impl ShardLeader {
    pub(super) fn block_leases(self: &Arc<Self>, keys: Vec<LeaseKey>, mount_id: u64) -> LeaseBlock {
        if keys.is_empty() {
            return LeaseBlock::default();
        }
        let expiry = {
            let leases = &mut self.soft_state.lock().leases;
            keys.iter().map(|key| leases.block_key(key, mount_id)).max()
        };
        let guard =
            self.create_guard(move |soft| keys.iter().for_each(|key| soft.leases.unblock_key(key)));
        LeaseBlock {
            expiry,
            _guard: Some(guard),
        }
    }

    /// Leases each entry to which the rename `steps` move a directory, because the kernel of the
    /// renaming mount keeps the old entry's TTL for the new name. Waits out that TTL if it cannot.
    pub(super) async fn transfer_leases(&self, steps: &[Step], mount_id: u64) {
        let is_transferred = steps.iter().all(|step| match step {
            Step::SetEntry {
                parent,
                name,
                expected,
                target,
            } if is_directory(*target) && expected != target => {
                let key = LeaseKey {
                    directory: *parent,
                    name: Some(name.clone()),
                };
                self.soft_state.lock().leases.grant_lease(key, mount_id)
            }
            _ => true,
        });
        if !is_transferred {
            tokio::time::sleep(LEASE_DURATION).await;
        }
    }

    pub(crate) async fn set_attributes(
        self: Arc<Self>,
        id: RequestId,
        request: SetAttributes,
    ) -> Result<RequestResult> {
        loop {
            self.wait_for_intents(ReadScope::Inode(request.inode)).await;
            let (is_affected, mount_id) = self.group.read(|state| {
                (
                    state.is_lease_affected(&request),
                    state.get_mount_id(id.session).unwrap_or_default(),
                )
            });
            let key = is_affected.then_some(LeaseKey {
                directory: request.inode,
                name: None,
            });
            let block = self.block_leases(Vec::from_iter(key), mount_id);
            block.wait_for_expiry().await;
            let change = Change::SetAttributes {
                request: request.clone(),
                is_lease_expired: is_affected,
            };
            if let Some(result) = self.try_change(id, change).await? {
                return Ok(result);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use shinglefs_protocol::InodeId;
    use tokio::time::advance;

    use super::*;

    const KEY: LeaseKey = LeaseKey {
        directory: InodeId::ROOT,
        name: None,
    };

    #[tokio::test(start_paused = true)]
    async fn block_key_waits_for_other_mounts_and_previous_leader_only() {
        let start = Instant::now();
        let mut table = LeaseTable::new();
        assert_eq!(table.block_key(&KEY, 1), start + LEASE_DURATION);
        assert!(!table.grant_lease(KEY, 1));
        table.unblock_key(&KEY);

        advance(Duration::from_secs(5)).await;
        let first_grant = Instant::now();
        assert!(table.grant_lease(KEY, 2));
        for _ in 0..2 {
            advance(Duration::from_millis(100)).await;
            assert!(table.grant_lease(KEY, 1));
        }
        assert_eq!(table.block_key(&KEY, 1), first_grant + LEASE_DURATION);
        assert_eq!(table.block_key(&KEY, 2), Instant::now() + LEASE_DURATION);
    }
}
