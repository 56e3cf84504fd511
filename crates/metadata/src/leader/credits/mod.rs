//! Grants and recalls the credit of mounts. See `docs/internals/metadata.md`.
//!
//! Invariant: the table is locked after `soft_state`, and before the replicated state is read.

pub(super) mod allotment;
mod clones;
mod expired;
mod requirement;
mod restores;
mod space_share;
mod table;

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;
use shinglefs_protocol::cluster::ShardReport;
use shinglefs_protocol::credit::{
    Account, AccountVersion, AcquireCredit, Admission, Balance, Credit, CreditReport, CreditUpdate,
};
use shinglefs_protocol::quota::Amount;
use shinglefs_protocol::session::WORKER_MOUNT_ID;
use shinglefs_protocol::version::PROTOCOL_VERSION_10;
use shinglefs_protocol::{FileError, InodeId, Result, SessionId};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

use super::capacity::MemoryLevel;
use super::context::LeaderContext;
use crate::state::ShardState;
use requirement::{AppendClaims, compute_requirement};
use space_share::SpaceShare;
use table::{CreditTable, Requirement, WaiterId};

/// The summary of the free space reflects a deletion within this time.
const REPORT_DELAY: Duration = Duration::from_millis(300);
/// How long a creation waits for an allotment before its mount must send it again.
const ALLOTMENT_TIMEOUT: Duration = Duration::from_secs(1);
/// Exceeds the time in which a running mount learns of a recall and answers it.
const RECALL_TIMEOUT: Duration = Duration::from_secs(4);
const RECALL_POLL_INTERVAL: Duration = Duration::from_millis(20);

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

pub struct CreditService {
    context: Arc<LeaderContext>,
    table: Mutex<CreditTable>,
    /// Locked after `table`.
    append_claims: Mutex<AppendClaims>,
    creation_count: AtomicU64,
    /// Starts an exchange with the root's shard now.
    pub demand_added: Notify,
    pub allotment_raised: Notify,
}

impl CreditService {
    pub fn new(context: Arc<LeaderContext>) -> Self {
        let usage = context.cluster.get_usage();
        let published_bytes = (usage.shards.get(usize::from(context.shard.0)))
            .map_or(0, |report| report.outstanding_credit_bytes);
        Self {
            table: Mutex::new(
                context
                    .group
                    .read(|state| CreditTable::new(state.quota_table(), published_bytes)),
            ),
            append_claims: Mutex::default(),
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
                self.context.shard,
                &usage,
                &map,
            );
            if memory_level != MemoryLevel::Available {
                space = SpaceShare {
                    available_bytes: Some(0),
                    has_promises: space.has_promises,
                    surplus_bytes: space.surplus_bytes.max(space.exclusive_bytes),
                    ..SpaceShare::default()
                };
            }
            table.set_inputs(state.quota_table().clone(), space, memory_level);
            table.estimate_inherited_space(|| {
                let mut sessions = state.sessions.list_sessions();
                sessions.retain(|id| state.sessions.get_mount_id(*id) != Ok(WORKER_MOUNT_ID));
                sessions
            });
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
        let backing = self.renew_expired_credit(session);
        let may_have_old_mounts =
            self.context.cluster.get_map().active_protocol_version < PROTOCOL_VERSION_10;
        self.access_credits(|table, state| {
            state.sessions.get_mount_id(session)?;
            let mut append_claims = self.append_claims.lock();
            let preceding_bytes = append_claims.count_preceding_bytes(&request);
            let mut requirement = compute_requirement(state, &request, preceding_bytes)?;
            // Its bytes would wait behind those of the expired session.
            if requirement.space_bytes > 0 && backing != Ok(true) {
                return match backing {
                    Err(error) if request.wait_duration >= space_timeout => Err(error.into()),
                    _ => Ok(Admission::Pending),
                };
            }
            let account = requirement.account;
            requirement.is_overwrite_uncharged =
                may_have_old_mounts && account != Account::default();
            table.merge_balances(session, &request.balances);
            // Concurrent writes of one mount share one grant of spare credit.
            let mut reported = request.balances.iter().filter(|row| row.0 == account);
            let has_all_grants = table.get_balance(session, account).granted_bytes
                == reported.next().map_or(0, |row| row.1.granted_bytes);
            let id = WaiterId::Write(session, request.inode, request.offset);
            let now = Instant::now();
            let is_granted =
                match table.grant_credit((session, id), requirement, space_timeout, now) {
                    // The claims of other sessions may include appends that are committed already.
                    Err(FileError::NoSpace | FileError::QuotaExceeded) if preceding_bytes > 0 => {
                        false
                    }
                    result => result?,
                };
            if !is_granted {
                if account != Account::default() && request.wait_duration < REPORT_DELAY {
                    self.demand_added.notify_one();
                }
                return Ok(Admission::Pending);
            }
            append_claims.record_grant(&request, requirement.space_bytes, now);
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
                charged_bytes: requirement.get_charged_bytes(),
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

    pub fn add_to_report(&self, report: &mut ShardReport) {
        let (now, map) = (Instant::now(), self.context.cluster.get_map());
        self.access_credits(|table, _| {
            table.add_to_report(report, now);
            report.credit_ticket = (table.find_lowest_ticket())
                .filter(|_| map.active_protocol_version >= PROTOCOL_VERSION_10);
        });
    }

    /// Call it once a second.
    pub fn expire_credits(&self) {
        self.append_claims.lock().remove_expired(Instant::now());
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
            state.has_inode_allotment(account).then_some(())
        });
        // The creation reports a timeout.
        let _ = timeout(ALLOTMENT_TIMEOUT, allotment).await;
        waiter
    }
}
