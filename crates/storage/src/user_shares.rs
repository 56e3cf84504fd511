//! Divides a drive's time among users: start-time fair queuing by weight, and the allowances for bursts.
//!
//! Invariants:
//! - An idle user saves no credit, and a user who was alone or in a burst owes at most [`MAX_LEAD`].
//! - A user with an overdue job gets as much time as any other, so a low weight causes no timeout.
//! - All users' bursts together delay the others no longer than one user's may.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::Instant;

use crate::demand::{Demand, Owner, get_uid};
use crate::time_budget::TimeBudget;

/// After a quiet period, a burst takes this much drive time before anything else is served. It
/// covers a checkpoint, which then needs no seek, and keeps a read's wait under one second.
pub(crate) const MAX_BURST_TIME: Duration = Duration::from_millis(800);
/// The allowance returns while the user's jobs of that kind take less than this share of the drive.
const BURST_RATE: f64 = 0.15;
/// About two of the largest transfers.
const MAX_LEAD: Duration = Duration::from_millis(200);
/// Longer than a job waits for its first turn, and than an allowance needs to return.
const ACCOUNT_RETENTION: Duration = Duration::from_secs(12);

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum BurstKind {
    BulkWrites,
    UrgentReads,
}

/// Indexed by [`BurstKind`].
type BurstBudgets = [TimeBudget; 2];

fn create_burst_budgets(rate: f64, now: Instant) -> BurstBudgets {
    [0.0, crate::knob("KB")].map(|extra| TimeBudget::new(rate, MAX_BURST_TIME.mul_f64((1.0 + extra) * (1.0 / rate - 1.0)), now))
}

fn get_weight(owner: Owner) -> f64 {
    owner.map_or(1.0, |requester| requester.get_relative_weight())
}

struct Account {
    /// The virtual time at which the user's next batch starts.
    start_tag: f64,
    /// The same if each batch is charged at the highest weight that was queued then.
    overdue_start_tag: f64,
    /// Charged for all jobs of their kind, so that a sustained load has no allowance.
    burst_budgets: BurstBudgets,
    service_time: Instant,
}

pub(crate) struct UserShares {
    accounts: BTreeMap<Option<u32>, Account>,
    virtual_time: f64,
    /// Of the users that were queued at the last choice.
    max_weight: f64,
    /// Charged only for the batches that a burst has put first. They return twice as fast as a user's, so
    /// no single user keeps them empty.
    burst_budgets: BurstBudgets,
}

impl UserShares {
    pub fn new(now: Instant) -> Self {
        Self {
            accounts: BTreeMap::new(),
            virtual_time: 0.0,
            max_weight: 1.0,
            burst_budgets: create_burst_budgets(2.0 * BURST_RATE, now),
        }
    }

    pub fn allows_burst(&self, owner: Owner, kind: BurstKind, now: Instant) -> bool {
        let is_available = |budgets: &BurstBudgets| budgets[kind as usize].is_available(now);
        is_available(&self.burst_budgets)
            && (self.accounts.get(&get_uid(owner)))
                .is_none_or(|account| is_available(&account.burst_budgets))
    }

    /// Returns the one of `demands` that has the most of its allowance left, if that allows a burst.
    pub fn find_burst<'a>(
        &self,
        demands: impl Iterator<Item = &'a Demand>,
        kind: BurstKind,
        now: Instant,
    ) -> Option<&'a Demand> {
        let get_ready_time = |demand: &&Demand| {
            let account = self.accounts.get(&get_uid(demand.owner))?;
            Some(account.burst_budgets[kind as usize].get_ready_time())
        };
        (demands.min_by_key(get_ready_time))
            .filter(|demand| self.allows_burst(demand.owner, kind, now))
    }

    fn get_start_tag(&self, demand: &Demand) -> f64 {
        let tag = match self.accounts.get(&get_uid(demand.owner)) {
            Some(account) if demand.is_overdue => account.overdue_start_tag,
            Some(account) => account.start_tag,
            None => 0.0,
        };
        tag.max(self.virtual_time)
    }

    /// Returns the one of `demands` that has had the least time for its weight.
    pub fn find_next<'a>(&self, demands: impl Iterator<Item = &'a Demand>) -> Option<&'a Demand> {
        demands.min_by(|left, right| {
            self.get_start_tag(left)
                .total_cmp(&self.get_start_tag(right))
        })
    }

    /// Advances the virtual time to the first of `demands`, which compete for the next batch.
    pub fn start_round(&mut self, demands: &[Demand]) {
        if let Some(next) = self.find_next(demands.iter()) {
            self.virtual_time = self.get_start_tag(next);
        }
        let weights = demands.iter().map(|demand| get_weight(demand.owner));
        self.max_weight = weights.reduce(f64::max).unwrap_or(1.0);
    }

    /// Accounts for a batch of the owner of `demand`. `is_burst` says that it went first because of its `kind`.
    pub fn charge_batch(
        &mut self,
        demand: &Demand,
        kind: Option<BurstKind>,
        is_burst: bool,
        start: Instant,
        drive_time: Duration,
    ) {
        let (start_tag, weight) = (self.get_start_tag(demand), get_weight(demand.owner));
        self.virtual_time = (self.virtual_time).max(start_tag - MAX_LEAD.as_secs_f64() / weight);
        (self.accounts).retain(|_, account| start < account.service_time + ACCOUNT_RETENTION);
        let account = (self.accounts.entry(get_uid(demand.owner))).or_insert_with(|| Account {
            start_tag,
            overdue_start_tag: 0.0,
            burst_budgets: create_burst_budgets(BURST_RATE, start),
            service_time: start,
        });
        // The minimum makes the users take turns on a drive whose commands take no time.
        let seconds = drive_time.as_secs_f64().max(1e-6);
        account.start_tag = start_tag + seconds / weight;
        account.overdue_start_tag = account.overdue_start_tag.max(self.virtual_time)
            + seconds / self.max_weight.max(weight);
        account.service_time = start;
        if let Some(kind) = kind {
            // A low weight shortens the user's bursts in proportion.
            let weighted_time = drive_time.div_f64(weight.min(1.0));
            account.burst_budgets[kind as usize].charge_time(start, weighted_time);
            if is_burst {
                self.burst_budgets[kind as usize].charge_time(start, drive_time);
                // A sustained load would otherwise earn an allowance by waiting, and interrupt this burst.
                for (uid, account) in &mut self.accounts {
                    if *uid != get_uid(demand.owner) {
                        account.burst_budgets[kind as usize].pause_refill(start, drive_time);
                    }
                }
            }
        }
    }
}
