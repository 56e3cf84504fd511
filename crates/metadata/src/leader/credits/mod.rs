//! Grants and recalls the credit of mounts. See `docs/internals/metadata.md`.
//!
//! Invariant: the table is locked after `soft_state`, and before the replicated state is read.

pub(super) mod allotment;
mod clones;
mod space_share;
mod table;

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;
use shinglefs_protocol::credit::{
    Account, AccountVersion, AcquireCredit, Admission, Balance, Credit, CreditReport, CreditUpdate,
};
use shinglefs_protocol::file::MAX_FILE_SIZE_BYTES;
use shinglefs_protocol::quota::Amount;
use shinglefs_protocol::session::WORKER_MOUNT_ID;
use shinglefs_protocol::{FileError, InodeId, Result, SessionId};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

use super::capacity::MemoryLevel;
use super::context::LeaderContext;
use crate::state::{ShardState, UnwrittenBytes};
use space_share::SpaceShare;
use table::{CreditTable, ExtentGrowth, Requirement, WaiterId};

/// The summary of the free space reflects a deletion within this time.
const REPORT_DELAY: Duration = Duration::from_millis(300);
/// How long a creation waits for an allotment before its mount must send it again.
const ALLOTMENT_TIMEOUT: Duration = Duration::from_secs(1);
/// Exceeds the time in which a running mount learns of a recall and answers it.
const RECALL_TIMEOUT: Duration = Duration::from_secs(4);
const RECALL_POLL_INTERVAL: Duration = Duration::from_millis(20);
/// A shorter write that splits a reserved range may not use the memory that is kept for such ranges.
const MIN_DENSE_BYTES: u64 = 64 << 10;

/// Counts one creation as waiting for an allotment.
pub struct CreationWaiter<'a> {
    service: &'a CreditService,
    id: WaiterId,
}

impl Drop for CreationWaiter<'_> {
    fn drop(&mut self) {
        self.service.table.lock().remove_waiter(self.id);
    }
}

fn compute_requirement(state: &ShardState, request: &AcquireCredit) -> Result<Requirement> {
    let account = state.inodes.get_account(request.inode)?;
    let offset = match request.offset {
        Some(offset) => offset,
        None => state.inodes.get_attributes(request.inode)?.size_bytes,
    };
    if request.length_bytes > MAX_FILE_SIZE_BYTES || offset > MAX_FILE_SIZE_BYTES {
        return Err(FileError::FileTooLarge.into());
    }
    let UnwrittenBytes {
        reserved_bytes,
        hole_bytes,
    } = state
        .extents
        .count_unwritten_bytes(request.inode, offset..offset + request.length_bytes);
    let is_reserved = |range| (state.extents.reservations()).count_bytes(request.inode, range) > 0;
    Ok(Requirement {
        account,
        quota: Amount::for_bytes(hole_bytes),
        space_bytes: match request.is_reservation {
            true => hole_bytes,
            false => request.length_bytes - reserved_bytes,
        },
        is_reservation: request.is_reservation,
        growth: match request.length_bytes {
            0 => ExtentGrowth::None,
            ..MIN_DENSE_BYTES if offset > 0 && is_reserved(offset - 1..offset) => {
                ExtentGrowth::Scattered
            }
            _ => ExtentGrowth::Dense,
        },
        wait_duration: request.wait_duration,
    })
}

pub struct CreditService {
    context: Arc<LeaderContext>,
    table: Mutex<CreditTable>,
    creation_count: AtomicU64,
    /// Starts an exchange with the root's shard now.
    pub demand_added: Notify,
    pub allotment_raised: Notify,
}

impl CreditService {
    pub fn new(context: Arc<LeaderContext>) -> Self {
        Self {
            table: Mutex::new(
                context
                    .group
                    .read(|state| CreditTable::new(state.quota_table())),
            ),
            creation_count: AtomicU64::default(),
            demand_added: Notify::default(),
            allotment_raised: Notify::default(),
            context,
        }
    }

    /// Runs `access` on the table with its current inputs.
    pub fn access_credits<T>(&self, access: impl FnOnce(&mut CreditTable, &ShardState) -> T) -> T {
        let (usage, map) = (
            self.context.cluster.get_usage(),
            self.context.cluster.get_map(),
        );
        let memory_level = self.context.capacity.get_memory_level();
        let mut table = self.table.lock();
        self.context.group.read(|state| {
            let report = state.get_report();
            let mut space = SpaceShare::from_usage(&usage, &map, &report);
            space.add_open_segments(
                state.segments.list_open_segments().map(AsRef::as_ref),
                &usage,
                &map,
            );
            if memory_level != MemoryLevel::Available {
                space = SpaceShare {
                    available_bytes: Some(0),
                    ..SpaceShare::default()
                };
            }
            table.set_inputs(state.quota_table().clone(), space, memory_level);
            access(&mut table, state)
        })
    }

    fn get_account_version(&self, state: &ShardState) -> AccountVersion {
        AccountVersion {
            term: self.context.term,
            change_count: state.inodes.usage.account_change_count(),
        }
    }

    fn describe_credit(&self, state: &ShardState, account: Account, balance: Balance) -> Credit {
        Credit {
            version: self.get_account_version(state),
            account,
            granted_bytes: balance.granted_bytes,
        }
    }

    pub async fn acquire_credit(self: Arc<Self>, request: AcquireCredit) -> Result<Admission> {
        self.context.confirm_leadership().await?;
        let space_timeout = self
            .context
            .cluster
            .get_usage()
            .get_full_timeout()
            .max(REPORT_DELAY);
        let session = request.session;
        self.access_credits(|table, state| {
            state.sessions.get_mount_id(session)?;
            let requirement = compute_requirement(state, &request)?;
            let account = requirement.account;
            table.merge_balances(session, &request.balances);
            // Concurrent writes of one mount share one grant of spare credit.
            let mut reported = request.balances.iter().filter(|row| row.0 == account);
            let has_all_grants = table.get_balance(session, account).granted_bytes
                == reported.next().map_or(0, |row| row.1.granted_bytes);
            let id = WaiterId::Write(session, request.inode, request.offset);
            if !table.grant_credit((session, id), requirement, space_timeout, Instant::now())? {
                if account != Account::default() && request.wait_duration < REPORT_DELAY {
                    self.demand_added.notify_one();
                }
                return Ok(Admission::Pending);
            }
            if has_all_grants {
                // A mount that asks for a write has spent its credit, which is outstanding until the commit.
                let held_bytes = match request.length_bytes {
                    0 => table.get_balance(session, account).get_outstanding_bytes(),
                    _ => 0,
                };
                table.grant_spare_credit(session, account, held_bytes);
            }
            Ok(Admission::Granted {
                credit: self.describe_credit(state, account, table.get_balance(session, account)),
                charged_bytes: requirement.quota.bytes,
            })
        })
    }

    /// Renews the credit of a mount that has created `inode`. Returns `None` if that is on another shard.
    pub fn grant_creation_credit(
        &self,
        session: SessionId,
        inode: InodeId,
        reported: Option<(Account, Balance)>,
    ) -> Option<Credit> {
        self.access_credits(|table, state| {
            let account = state.inodes.get_account(inode).ok()?;
            table.merge_balances(session, reported.as_slice());
            let held_bytes = table.get_balance(session, account).get_outstanding_bytes();
            table.grant_spare_credit(session, account, held_bytes);
            Some(self.describe_credit(state, account, table.get_balance(session, account)))
        })
    }

    pub fn answer_credit_report(&self, session: SessionId, report: &CreditReport) -> CreditUpdate {
        self.access_credits(|table, state| match state.sessions.get_mount_id(session) {
            Ok(WORKER_MOUNT_ID) | Err(_) => CreditUpdate::default(),
            Ok(_) => CreditUpdate {
                version: self.get_account_version(state),
                grants: table.merge_report(session, report),
                is_recalled: table.is_recalled(session),
            },
        })
    }

    /// Call it once a second.
    pub fn expire_credits(&self) {
        let are_all_reported = self.context.soft_state.lock().handles.are_all_asserted();
        self.access_credits(|table, state| {
            table.remove_expired(|id| state.sessions.get_mount_id(id).is_ok(), Instant::now());
            if are_all_reported {
                table.release_inherited_credit();
            }
        });
    }

    /// Waits until each running mount has returned its credit from before the latest change of a quota.
    pub async fn wait_for_recalled_credit(&self) {
        let version = self
            .context
            .group
            .read(|state| self.get_account_version(state));
        let deadline = Instant::now() + RECALL_TIMEOUT;
        while Instant::now() < deadline {
            let sessions = self.table.lock().list_outdated_sessions(version);
            if (sessions.into_iter()).all(|id| self.context.soft_state.lock().handles.is_silent(id))
            {
                return;
            }
            sleep(RECALL_POLL_INTERVAL).await;
        }
    }

    /// Waits for an allotment of one more inode in `account`. Keep the result until the creation is applied.
    pub async fn wait_for_inode_allotment(&self, account: Account) -> CreationWaiter<'_> {
        let id = WaiterId::Creation(self.creation_count.fetch_add(1, Relaxed));
        let requirement = Requirement {
            account,
            quota: Amount::for_inode(0),
            ..Requirement::default()
        };
        self.access_credits(|table, _| table.add_waiter(id, requirement, Instant::now()));
        let waiter = CreationWaiter { service: self, id };
        self.demand_added.notify_one();
        let allotment = self.context.wait_until(&self.allotment_raised, |state| {
            (state.quota_table().has_inode_allotment(account)).then_some(())
        });
        // The creation reports a timeout.
        let _ = timeout(ALLOTMENT_TIMEOUT, allotment).await;
        waiter
    }
}
