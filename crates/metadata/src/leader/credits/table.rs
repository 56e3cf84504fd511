//! The credit that a shard's leader has granted, and the requests that wait for some. It does no I/O.
//!
//! Invariant: a grant keeps the outstanding credit within the shard's share of the free space. One for new
//! bytes also keeps the usage plus that credit within each allotment. An overwrite needs no quota.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use imbl::OrdMap;
use shinglefs_protocol::cluster::ShardReport;
use shinglefs_protocol::credit::{Account, AccountVersion, Balance, CreditReport};
use shinglefs_protocol::quota::{Amount, QuotaKey};
use shinglefs_protocol::{FileError, InodeId, SessionId};
use tokio::time::Instant;

use super::allotment::{Claim, Demand, QuotaShare};
use super::space_share::SpaceShare;
use crate::leader::capacity::MemoryLevel;
use crate::state::QuotaTable;

/// The most unspent credit of one mount in one account. It covers the checkpoint of eight ranks.
const MAX_CREDIT_BYTES: u64 = 2 << 30;
/// Exceeds the interval at which a waiting write asks again.
const WAITER_TIMEOUT: Duration = Duration::from_secs(2);
/// See `AllocationReport::has_refused_writes`.
const REFUSAL_REPORT_DURATION: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum WaiterId {
    /// By session, file and offset.
    Write(SessionId, InodeId, Option<u64>),
    Creation(u64),
    ExpiredCredit(SessionId),
}

/// How a request adds to the shard's memory.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum ExtentGrowth {
    #[default]
    None,
    Dense,
    /// It is short, and splits a reserved range.
    Scattered,
}

/// What one write, reservation or creation adds.
#[derive(Clone, Copy, Debug, Default)]
pub struct Requirement {
    pub account: Account,
    pub quota: Amount,
    pub space_bytes: u64,
    pub is_reservation: bool,
    pub growth: ExtentGrowth,
    pub wait_duration: Duration,
    /// Whether the mount may be of 7321e86e, and so may spend the credit of an overwrite on new bytes.
    pub is_overwrite_uncharged: bool,
}

impl Requirement {
    pub fn get_charged_bytes(&self) -> u64 {
        match self.is_overwrite_uncharged {
            true => self.quota.bytes,
            false => self.space_bytes,
        }
    }
}

struct Waiter {
    requirement: Requirement,
    /// Orders the shards. Unlike an age, it is the same in reports of different times.
    ticket: u64,
    /// Of its latest request.
    request_time: Instant,
}

/// Sums of amounts by account, and by each quota of those accounts.
#[derive(Default)]
struct Totals {
    by_account: BTreeMap<Account, Amount>,
    by_key: BTreeMap<QuotaKey, Amount>,
}

fn replace_in_sum<K: Ord + Copy>(sums: &mut BTreeMap<K, Amount>, key: K, old: Amount, new: Amount) {
    let sum = sums.entry(key).or_default();
    *sum = *sum + new - old;
    if *sum == Amount::default() {
        sums.remove(&key);
    }
}

impl Totals {
    fn replace_amount(&mut self, quotas: &QuotaTable, account: Account, old: Amount, new: Amount) {
        replace_in_sum(&mut self.by_account, account, old, new);
        for key in quotas.list_account_keys(account) {
            replace_in_sum(&mut self.by_key, key, old, new);
        }
    }

    /// Call it when trees may have moved, or quotas have been set or removed.
    fn recompute_keys(&mut self, quotas: &QuotaTable) {
        for (account, amount) in std::mem::take(self).by_account {
            self.replace_amount(quotas, account, Amount::default(), amount);
        }
    }

    fn get_amount(&self, key: QuotaKey) -> Amount {
        self.by_key.get(&key).copied().unwrap_or_default()
    }
}

#[derive(Default)]
struct SessionCredit {
    balances: BTreeMap<Account, Balance>,
    version: AccountVersion,
}

impl SessionCredit {
    fn sum_outstanding_bytes(&self) -> u64 {
        (self
            .balances
            .values()
            .map(|balance| balance.get_outstanding_bytes()))
        .sum()
    }
}

/// The changes that [`CreditTable::plan_allotments`] proposes.
#[derive(Default)]
pub struct AllotmentPlan {
    pub lowered: Vec<(QuotaKey, Amount)>,
    pub demands: Vec<(QuotaKey, Demand)>,
}

#[derive(Default)]
pub struct CreditTable {
    quotas: QuotaTable,
    space: SpaceShare,
    memory_level: MemoryLevel,
    sessions: BTreeMap<SessionId, SessionCredit>,
    outstanding: Totals,
    /// The inodes of intents, at the latest exchange of allotments.
    prepared: Totals,
    outstanding_space_bytes: u64,
    /// The part of that which restores hold.
    restored_bytes: u64,
    /// The sessions whose credit is that of an expired one and has no space yet, with the time of their start.
    unbacked_sessions: BTreeMap<SessionId, Instant>,
    waiters: BTreeMap<WaiterId, Waiter>,
    waiting: Totals,
    waiting_space_bytes: u64,
    /// What earlier leaders may have granted to the sessions that have not reported yet.
    inherited_bytes: BTreeMap<QuotaKey, u64>,
    /// The same for space: the total, and the part that those sessions are taken to hold.
    published_bytes: u64,
    inherited_space_bytes: u64,
    /// The part of one session. It does not shrink while other mounts fill the space.
    inherited_share_bytes: u64,
    /// The number of mount sessions at their latest listing, and those that still lack a row in `sessions`.
    unreported_sessions: Option<(usize, BTreeSet<SessionId>)>,
    /// The allotments that are being lowered.
    lowered_allotments: BTreeMap<QuotaKey, Amount>,
    remote_needs: BTreeMap<QuotaKey, Amount>,
    space_refusal_time: Option<Instant>,
}

impl CreditTable {
    /// `published_bytes` is the outstanding credit in the previous leader's last report.
    pub fn new(quotas: &QuotaTable, published_bytes: u64) -> Self {
        let allotments = quotas.allotments().iter();
        Self {
            inherited_bytes: allotments
                .map(|(&key, &allotment)| (key, (allotment - quotas.get_local_usage(key)).bytes))
                .collect(),
            published_bytes,
            ..Self::default()
        }
    }

    /// Call it before each other method.
    pub fn set_inputs(&mut self, quotas: QuotaTable, space: SpaceShare, memory_level: MemoryLevel) {
        if !quotas.quotas().ptr_eq(self.quotas.quotas()) {
            self.outstanding.recompute_keys(&quotas);
            self.waiting.recompute_keys(&quotas);
        }
        (self.quotas, self.space, self.memory_level) = (quotas, space, memory_level);
    }

    /// Counts one inode for each of `accounts` as outstanding, in place of those of the previous call.
    pub fn set_prepared_inodes(&mut self, accounts: impl Iterator<Item = Account>) {
        self.prepared = Totals::default();
        for account in accounts {
            let (old, new) = (Amount::default(), Amount::for_inode(0));
            (self.prepared).replace_amount(&self.quotas, account, old, new);
        }
    }

    /// Call it once every session has reported its credit in this term, or has ended.
    pub fn release_inherited_credit(&mut self) {
        self.inherited_bytes.clear();
        (self.published_bytes, self.inherited_space_bytes) = (0, 0);
    }

    /// Counts one mount's share of the space as outstanding for each session of `list_mount_sessions` that has
    /// not reported. Counting the whole published credit would stop all writers until the last has.
    ///
    /// Every request runs it, so it lists the sessions only once after each [`Self::remove_expired`].
    pub fn estimate_inherited_space(
        &mut self,
        list_mount_sessions: impl FnOnce() -> Vec<SessionId>,
    ) {
        if self.published_bytes > 0 {
            let (session_count, unreported) = self.unreported_sessions.get_or_insert_with(|| {
                let sessions = list_mount_sessions();
                let unreported = (sessions.iter()).filter(|id| !self.sessions.contains_key(id));
                (sessions.len(), unreported.copied().collect())
            });
            let share_bytes = (self.space.exclusive_bytes / (*session_count).max(1) as u64)
                .max(self.inherited_share_bytes);
            self.inherited_share_bytes = share_bytes;
            self.inherited_space_bytes =
                (self.published_bytes).min(share_bytes * unreported.len() as u64);
        }
    }

    /// Returns the row of `session`, which counts as reported from now on.
    fn register_session(&mut self, session: SessionId) -> &mut SessionCredit {
        if let Some((_, unreported)) = &mut self.unreported_sessions {
            unreported.remove(&session);
        }
        self.sessions.entry(session).or_default()
    }

    fn count_outstanding_space(&self) -> u64 {
        let unbacked_bytes: u64 = (self.unbacked_sessions.keys())
            .map(|session| self.sessions[session].sum_outstanding_bytes())
            .sum();
        self.outstanding_space_bytes + self.inherited_space_bytes - unbacked_bytes
    }

    /// `balances` count as outstanding space only after [`Self::renew_expired_credit`].
    pub fn add_expired_credit(
        &mut self,
        session: SessionId,
        balances: &[(Account, Balance)],
        now: Instant,
    ) {
        self.register_session(session);
        self.merge_balances(session, balances);
        self.unbacked_sessions.insert(session, now);
    }

    pub fn has_expired_credit(&self, session: SessionId) -> bool {
        self.unbacked_sessions.contains_key(&session)
    }

    /// Does for the credit of `session` what [`Self::grant_credit`] does for one write, but also grants bytes
    /// that can take no promised ones. Up to `reserved_bytes` of it may have their space already.
    pub fn renew_expired_credit(
        &mut self,
        session: SessionId,
        reserved_bytes: u64,
        now: Instant,
    ) -> Result<bool, FileError> {
        let Some(&start_time) = self.unbacked_sessions.get(&session) else {
            return Ok(true);
        };
        let (id, wait_duration) = (WaiterId::ExpiredCredit(session), now - start_time);
        let ticket = self.remove_waiter(id);
        let space_bytes =
            (self.sessions[&session].sum_outstanding_bytes()).saturating_sub(reserved_bytes);
        let outstanding_bytes = self.count_outstanding_space();
        if !self.space.has_promises && outstanding_bytes == 0
            || outstanding_bytes + space_bytes <= self.space.surplus_bytes
            || (self.space).can_grant(space_bytes, false, outstanding_bytes, wait_duration)
        {
            self.unbacked_sessions.remove(&session);
            return Ok(true);
        }
        if self.space.is_exceeded(space_bytes, false) {
            self.space_refusal_time = Some(now);
            return Err(FileError::NoSpace);
        }
        let requirement = Requirement {
            space_bytes,
            wait_duration,
            ..Requirement::default()
        };
        self.insert_waiter(id, requirement, ticket, now);
        Ok(false)
    }

    fn get_share(&self, key: QuotaKey) -> QuotaShare {
        let inherited_bytes = self.inherited_bytes.get(&key).copied().unwrap_or(0);
        let logged_allotment = self.quotas.get_allotment(key);
        QuotaShare {
            limit: self.quotas.find_limit(key).unwrap_or_default(),
            allotment: (self.lowered_allotments.get(&key)).map_or(logged_allotment, |lowered| {
                lowered.min_fields(logged_allotment)
            }),
            local_usage: self.quotas.get_local_usage(key),
            remote_usage: self.quotas.get_remote_usage(key),
            outstanding: self.outstanding.get_amount(key)
                + self.prepared.get_amount(key)
                + Amount::for_bytes(inherited_bytes),
            waiting: self.waiting.get_amount(key),
            remote_need: self.remote_needs.get(&key).copied().unwrap_or_default(),
        }
    }

    /// Lists the quotas that limit the bytes of `account`.
    fn list_byte_shares(&self, account: Account) -> impl Iterator<Item = QuotaShare> {
        (self.quotas.list_account_keys(account))
            .map(|key| self.get_share(key))
            .filter(|share| share.limit.bytes < u64::MAX)
    }

    pub fn get_balance(&self, session: SessionId, account: Account) -> Balance {
        let balance =
            (self.sessions.get(&session)).and_then(|credit| credit.balances.get(&account));
        balance.copied().unwrap_or_default()
    }

    fn set_balance(&mut self, session: SessionId, account: Account, new: Balance) {
        let balances = &mut self.register_session(session).balances;
        let old = balances.insert(account, new).unwrap_or_default();
        let [old_bytes, new_bytes] = [old, new].map(Balance::get_outstanding_bytes);
        if old_bytes != new_bytes {
            self.outstanding_space_bytes = self.outstanding_space_bytes + new_bytes - old_bytes;
            let [old, new] = [old_bytes, new_bytes].map(Amount::for_bytes);
            (self.outstanding).replace_amount(&self.quotas, account, old, new);
        }
    }

    pub fn merge_balances(&mut self, session: SessionId, balances: &[(Account, Balance)]) {
        for &(account, reported) in balances {
            let known = self.get_balance(session, account);
            let merged = Balance {
                granted_bytes: known.granted_bytes.max(reported.granted_bytes),
                released_bytes: known.released_bytes.max(reported.released_bytes),
            };
            self.set_balance(session, account, merged);
        }
    }

    /// Returns the grants that `report` lacks.
    pub fn merge_report(
        &mut self,
        session: SessionId,
        report: &CreditReport,
    ) -> Vec<(Account, u64)> {
        self.merge_balances(session, &report.balances);
        let credit = self.register_session(session);
        credit.version = credit.version.max(report.version);
        let reported = BTreeMap::from_iter(report.balances.iter().copied());
        let is_unreported = |(account, granted_bytes): &(Account, u64)| {
            *granted_bytes
                > reported
                    .get(account)
                    .map_or(0, |balance| balance.granted_bytes)
        };
        (credit.balances.iter())
            .map(|(account, balance)| (*account, balance.granted_bytes))
            .filter(is_unreported)
            .collect()
    }

    /// Whether `session` has credit that a limit no longer covers, or that a waiting write needs.
    pub fn is_recalled(&self, session: SessionId) -> bool {
        let balances = self.sessions.get(&session).into_iter();
        let mut accounts = (balances.flat_map(|credit| &credit.balances))
            .filter(|(_, balance)| balance.get_outstanding_bytes() > 0);
        accounts.any(|(account, _)| {
            self.find_spare_space_bytes().is_none()
                || (self.list_byte_shares(*account)).any(|share| share.is_oversubscribed())
        })
    }

    /// Lists the sessions that may still spend credit from before `version`.
    pub fn list_outdated_sessions(&self, version: AccountVersion) -> Vec<SessionId> {
        let sessions = self.sessions.iter().filter(|(_, credit)| {
            credit.version < version
                && (credit.balances.values()).any(|balance| balance.get_outstanding_bytes() > 0)
        });
        sessions.map(|(session, _)| *session).collect()
    }

    fn find_spare_space_bytes(&self) -> Option<u64> {
        (self.space).find_spare_bytes(self.count_outstanding_space() + self.waiting_space_bytes)
    }

    fn add_credit(&mut self, session: SessionId, account: Account, added_bytes: u64) {
        let mut balance = self.get_balance(session, account);
        balance.granted_bytes += added_bytes;
        self.set_balance(session, account, balance);
    }

    /// Grants credit ahead of its use, until that and `held_bytes` are one mount's share of what remains.
    pub fn grant_spare_credit(&mut self, session: SessionId, account: Account, held_bytes: u64) {
        if self.has_expired_credit(session) {
            return;
        }
        let mount_count = self.sessions.len().max(1) as u64;
        let mut target_bytes = MAX_CREDIT_BYTES.min(self.space.exclusive_bytes / mount_count);
        if self.space.has_unknown_shard {
            // A mount also spends spare credit on reservations.
            target_bytes = target_bytes.min(self.space.segment_bytes);
        }
        let mut spare_bytes = self.find_spare_space_bytes().unwrap_or(0);
        for share in self.list_byte_shares(account) {
            target_bytes = target_bytes.min(share.get_remainder().bytes / (2 * mount_count));
            spare_bytes = spare_bytes.min((share.get_grantable() - share.waiting).bytes);
        }
        let added_bytes = target_bytes.saturating_sub(held_bytes).min(spare_bytes / 2);
        self.add_credit(session, account, added_bytes);
    }

    /// Returns whether it has granted [`Requirement::get_charged_bytes`]. Otherwise the request counts as waiting. A lack of
    /// space is final only after `space_timeout`.
    pub fn grant_credit(
        &mut self,
        (session, id): (SessionId, WaiterId),
        requirement: Requirement,
        space_timeout: Duration,
        now: Instant,
    ) -> Result<bool, FileError> {
        let ticket = self.remove_waiter(id);
        let Requirement {
            account,
            quota,
            space_bytes,
            is_reservation,
            growth,
            wait_duration,
            ..
        } = requirement;
        let charged_bytes = requirement.get_charged_bytes();
        let is_allotted = self.is_allotted(account, quota.bytes)?;
        let has_memory = match self.memory_level {
            MemoryLevel::Available => true,
            MemoryLevel::ReservedOnly => growth != ExtentGrowth::Scattered,
            MemoryLevel::Exhausted => growth == ExtentGrowth::None,
        };
        if !has_memory || self.space.is_exceeded(space_bytes, is_reservation) {
            if wait_duration < space_timeout {
                return Ok(false);
            }
            self.space_refusal_time = (!is_reservation).then_some(now).or(self.space_refusal_time);
            return Err(FileError::NoSpace);
        }
        let outstanding_bytes = self.count_outstanding_space();
        // The credit of overwrites counts against a quota until their commit, so they must pause for a waiting write.
        let is_delayed = quota.bytes == 0
            && charged_bytes > 0
            && self.get_balance(session, account).get_outstanding_bytes() > 0
            && (self.list_byte_shares(account)).any(|share| share.would_delay_waiters(space_bytes));
        let is_granted = is_allotted
            && !is_delayed
            && (self.space).can_grant(
                space_bytes,
                is_reservation,
                outstanding_bytes,
                wait_duration,
            );
        match is_granted {
            true => self.add_credit(session, account, charged_bytes),
            false => self.insert_waiter(id, requirement, ticket, now),
        }
        Ok(is_granted)
    }

    /// Fails if `added_bytes` exceed a quota.
    fn is_allotted(&self, account: Account, added_bytes: u64) -> Result<bool, FileError> {
        let mut is_allotted = true;
        for share in self.list_byte_shares(account) {
            if added_bytes > share.get_headroom().bytes {
                return Err(FileError::QuotaExceeded);
            }
            is_allotted &= added_bytes <= share.get_grantable().bytes;
        }
        Ok(is_allotted)
    }

    /// Does what [`Self::grant_credit`] does, without space, until [`Self::release_quota`].
    pub fn hold_quota(
        &mut self,
        id: WaiterId,
        account: Account,
        held_bytes: u64,
        now: Instant,
    ) -> Result<bool, FileError> {
        self.remove_waiter(id);
        let quota = Amount::for_bytes(held_bytes);
        let is_allotted = self.is_allotted(account, held_bytes)?;
        if is_allotted {
            (self.outstanding).replace_amount(&self.quotas, account, Amount::default(), quota);
        } else {
            let requirement = Requirement {
                account,
                quota,
                ..Requirement::default()
            };
            self.add_waiter(id, requirement, now);
        }
        Ok(is_allotted)
    }

    pub fn release_quota(&mut self, account: Account, held_bytes: u64) {
        let quota = Amount::for_bytes(held_bytes);
        (self.outstanding).replace_amount(&self.quotas, account, quota, Amount::default());
    }

    /// Holds `held_bytes` of space for a restore, until [`Self::release_space`]. Otherwise the request counts
    /// as waiting. If nothing is reserved or granted, a restore takes no promised byte, and so fits unless
    /// it `has_reservation`.
    pub fn hold_space(
        &mut self,
        id: WaiterId,
        held_bytes: u64,
        has_reservation: bool,
        wait_duration: Duration,
        now: Instant,
    ) -> bool {
        let ticket = self.remove_waiter(id);
        let outstanding_bytes = self.count_outstanding_space();
        let has_promises =
            has_reservation || self.space.has_promises || outstanding_bytes > self.restored_bytes;
        let is_granted = !has_promises
            || self
                .space
                .can_grant(held_bytes, true, outstanding_bytes, wait_duration);
        if is_granted {
            self.outstanding_space_bytes += held_bytes;
            self.restored_bytes += held_bytes;
        } else {
            let requirement = Requirement {
                space_bytes: held_bytes,
                is_reservation: true,
                wait_duration,
                ..Requirement::default()
            };
            self.insert_waiter(id, requirement, ticket, now);
        }
        is_granted
    }

    pub fn release_space(&mut self, held_bytes: u64) {
        self.outstanding_space_bytes -= held_bytes;
        self.restored_bytes -= held_bytes;
    }

    pub fn is_space_exceeded(&self, required_bytes: u64) -> bool {
        self.space.is_exceeded(required_bytes, true)
    }

    /// Returns [`ShardReport::credit_ticket`].
    pub fn find_lowest_ticket(&self) -> Option<u64> {
        (self.waiters.values())
            .filter(|waiter| waiter.requirement.space_bytes > 0)
            .map(|waiter| waiter.ticket)
            .min()
    }

    pub fn add_waiter(&mut self, id: WaiterId, requirement: Requirement, now: Instant) {
        let ticket = self.remove_waiter(id);
        self.insert_waiter(id, requirement, ticket, now);
    }

    /// `ticket` is that of an earlier request with the same `id`.
    fn insert_waiter(
        &mut self,
        id: WaiterId,
        requirement: Requirement,
        ticket: Option<u64>,
        now: Instant,
    ) {
        let Requirement { account, quota, .. } = requirement;
        let waiter = Waiter {
            requirement,
            ticket: ticket.unwrap_or(self.space.next_ticket),
            request_time: now,
        };
        self.waiters.insert(id, waiter);
        self.waiting_space_bytes += requirement.space_bytes;
        (self.waiting).replace_amount(&self.quotas, account, Amount::default(), quota);
    }

    /// Returns its ticket.
    pub fn remove_waiter(&mut self, id: WaiterId) -> Option<u64> {
        let Waiter {
            requirement,
            ticket,
            ..
        } = self.waiters.remove(&id)?;
        let Requirement { account, quota, .. } = requirement;
        self.waiting_space_bytes -= requirement.space_bytes;
        (self.waiting).replace_amount(&self.quotas, account, quota, Amount::default());
        Some(ticket)
    }

    /// Forgets abandoned requests, and the credit of the sessions for which `is_live` does not hold.
    pub fn remove_expired(&mut self, is_live: impl Fn(SessionId) -> bool, now: Instant) {
        let waiters =
            (self.waiters.iter()).filter(|(_, waiter)| now >= waiter.request_time + WAITER_TIMEOUT);
        for id in Vec::from_iter(waiters.map(|(id, _)| *id)) {
            self.remove_waiter(id);
        }
        self.unreported_sessions = None;
        for session in Vec::from_iter(self.sessions.keys().copied().filter(|id| !is_live(*id))) {
            for account in Vec::from_iter(self.sessions[&session].balances.keys().copied()) {
                self.set_balance(session, account, Balance::default());
            }
            self.sessions.remove(&session);
            self.unbacked_sessions.remove(&session);
        }
    }

    /// No later grant exceeds the lowered allotments, which the caller must commit.
    pub fn plan_allotments(&mut self, shard_count: usize) -> AllotmentPlan {
        let mut min_requests = BTreeMap::<QuotaKey, Amount>::new();
        for Waiter { requirement, .. } in self.waiters.values() {
            for key in self.quotas.list_account_keys(requirement.account) {
                let min_request = min_requests.entry(key).or_default();
                *min_request = min_request.combine_fields(requirement.quota, |first, second| {
                    [first, second]
                        .into_iter()
                        .filter(|value| *value > 0)
                        .min()
                        .unwrap_or(0)
                });
            }
        }
        self.lowered_allotments.clear();
        let mut plan = AllotmentPlan::default();
        for &key in self.quotas.quotas().keys() {
            let (share, min_request) = (self.get_share(key), min_requests.get(&key).copied());
            let (kept, demand) = match self.quotas.find_limit(key) {
                Some(_) => share.plan_allotment(min_request.unwrap_or_default(), shard_count),
                None => (Amount::default(), None),
            };
            plan.lowered
                .extend((kept != share.allotment).then_some((key, kept)));
            plan.demands.extend(demand.map(|demand| (key, demand)));
        }
        self.lowered_allotments.extend(plan.lowered.iter().copied());
        plan
    }

    /// Call it once the lowered allotments are committed.
    pub fn collect_claims(&mut self) -> OrdMap<QuotaKey, Claim> {
        self.lowered_allotments.clear();
        let keys =
            (self.quotas.quotas().keys()).filter(|key| self.quotas.find_limit(**key).is_some());
        keys.map(|&key| (key, self.get_share(key).get_claim()))
            .collect()
    }

    pub fn set_remote_needs(&mut self, rows: Vec<(QuotaKey, Amount)>) {
        self.remote_needs.extend(rows);
    }

    pub fn add_to_report(&self, report: &mut ShardReport, now: Instant) {
        report.outstanding_credit_bytes = self.count_outstanding_space();
        report.awaited_credit_bytes = self.waiting_space_bytes;
        let allocation = &mut report.allocation;
        allocation.has_refused_writes |=
            (self.space_refusal_time).is_some_and(|time| now < time + REFUSAL_REPORT_DURATION);
        for Waiter { requirement, .. } in self.waiters.values() {
            if requirement.space_bytes.min(self.space.segment_bytes) > self.space.deliverable_bytes
            {
                allocation.waiting_request_count += 1;
                allocation.longest_wait = allocation.longest_wait.max(requirement.wait_duration);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn waiting_request_keeps_its_ticket_and_precedes_later_requests() {
        let (mut table, now) = (CreditTable::default(), Instant::now());
        let request = |table: &mut CreditTable, offset, next_ticket| {
            (table.space.next_ticket, table.space.segment_bytes) = (next_ticket, 1);
            let id = WaiterId::Write(SessionId(1), InodeId::ROOT, Some(offset));
            let requirement = Requirement {
                space_bytes: 1,
                ..Requirement::default()
            };
            let result = table.grant_credit((SessionId(1), id), requirement, Duration::ZERO, now);
            assert_eq!(result, Ok(false));
            id
        };
        request(&mut table, 0, 3);
        request(&mut table, 1, 5);
        let first_id = request(&mut table, 0, 8);
        assert_eq!(table.find_lowest_ticket(), Some(3));
        table.remove_waiter(first_id);
        assert_eq!(table.find_lowest_ticket(), Some(5));
    }

    #[test]
    fn inherited_space_follows_the_reports_with_one_listing_for_each_expiry() {
        const SESSION_COUNT: u64 = 100;
        const SHARE_BYTES: u64 = 1000;
        let mut random = ChaCha8Rng::seed_from_u64(1);
        let mut table = CreditTable::new(&QuotaTable::default(), u64::MAX);
        table.inherited_share_bytes = SHARE_BYTES;
        let mut live_sessions = BTreeSet::from_iter((0..SESSION_COUNT).map(SessionId));
        let mut unreported = live_sessions.clone();
        let (listing_count, mut expiry_count) = (Cell::new(0), 0);
        for _ in 0..300 {
            let session = SessionId(random.random_range(0..SESSION_COUNT));
            if random.random_ratio(1, 10) {
                live_sessions.remove(&session);
                table.remove_expired(|id| live_sessions.contains(&id), Instant::now());
                expiry_count += 1;
            } else if live_sessions.contains(&session) {
                table.merge_report(session, &CreditReport::default());
            }
            unreported.remove(&session);
            table.estimate_inherited_space(|| {
                listing_count.set(listing_count.get() + 1);
                Vec::from_iter(live_sessions.iter().copied())
            });
            let expected_bytes = SHARE_BYTES * unreported.len() as u64;
            assert_eq!(table.inherited_space_bytes, expected_bytes);
        }
        assert!(listing_count.get() <= expiry_count + 1);
    }
}
