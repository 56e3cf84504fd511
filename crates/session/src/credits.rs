//! A mount's credit on one shard. It does no I/O.
//!
//! Invariant: the bytes of a [`Charge`] are released only when it is dropped, so the shard counts every
//! buffered write as outstanding until its commit is part of the usage.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use shinglefs_protocol::credit::{
    Account, AccountVersion, Balance, Credit, CreditReport, CreditUpdate,
};

#[derive(Default)]
pub(crate) struct CreditPool(Mutex<State>);

#[derive(Default)]
struct State {
    version: AccountVersion,
    accounts: BTreeMap<Account, AccountState>,
    /// That of the latest grant, which the next file probably shares.
    last_account: Account,
    /// The sum of the [`PendingGrant`]s.
    requested_bytes: u64,
}

#[derive(Default)]
struct AccountState {
    balance: Balance,
    /// The sum of the charges that exist.
    charged_bytes: u64,
    /// The [`FileCredit`]s that are assigned to this account.
    file_count: usize,
}

impl AccountState {
    fn get_unspent_bytes(&self) -> u64 {
        self.balance.get_outstanding_bytes() - self.charged_bytes
    }

    fn return_unspent_credit(&mut self) {
        self.balance.released_bytes += self.get_unspent_bytes();
    }
}

impl State {
    fn get_account(&mut self, account: Account) -> &mut AccountState {
        self.accounts.entry(account).or_default()
    }

    /// Returns whether there was any.
    fn return_unspent_credit(&mut self) -> bool {
        let has_credit = (self.accounts.values()).any(|account| account.get_unspent_bytes() > 0);
        (self.accounts.values_mut()).for_each(AccountState::return_unspent_credit);
        has_credit
    }

    /// Returns whether `version` is new.
    fn advance_version(&mut self, version: AccountVersion) -> bool {
        let is_new = version > self.version;
        if is_new {
            self.version = version;
            self.return_unspent_credit();
        }
        is_new
    }

    /// Ignores a grant of an earlier leader, of which the current one may have no report.
    fn add_grant(&mut self, term: u64, account: Account, granted_bytes: u64) {
        if term == self.version.term {
            let balance = &mut self.get_account(account).balance;
            balance.granted_bytes = balance.granted_bytes.max(granted_bytes);
        }
    }

    fn list_balances(&self) -> Vec<(Account, Balance)> {
        Vec::from_iter((self.accounts.iter()).map(|(account, state)| (*account, state.balance)))
    }
}

impl CreditPool {
    /// First returns the credit of the accounts without a written file.
    pub(crate) fn prepare_report(&self) -> CreditReport {
        let mut state = self.0.lock();
        (state.accounts.values_mut())
            .filter(|account| account.file_count == 0)
            .for_each(AccountState::return_unspent_credit);
        CreditReport {
            balances: state.list_balances(),
            version: state.version,
        }
    }

    /// Returns whether the shard may be waiting for another report.
    pub(crate) fn apply_update(&self, update: &CreditUpdate) -> bool {
        let mut state = self.0.lock();
        let has_credit =
            (state.accounts.values()).any(|account| account.balance.get_outstanding_bytes() > 0);
        let is_new = state.advance_version(update.version);
        for &(account, granted_bytes) in &update.grants {
            state.add_grant(update.version.term, account, granted_bytes);
        }
        (is_new || update.is_recalled) && state.return_unspent_credit() || is_new && has_credit
    }

    /// Returns whether there was any.
    pub(crate) fn return_unspent_credit(&self) -> bool {
        self.0.lock().return_unspent_credit()
    }

    pub(crate) fn list_balances(&self) -> Vec<(Account, Balance)> {
        self.0.lock().list_balances()
    }

    pub(crate) fn find_last_balance(&self) -> Option<(Account, Balance)> {
        let state = self.0.lock();
        let account = state.accounts.get(&state.last_account)?;
        Some((state.last_account, account.balance))
    }
}

/// One open file's access to the credit of its account.
pub struct FileCredit {
    pool: Arc<CreditPool>,
    /// Locked before the pool.
    assignment: Mutex<Option<(Account, AccountVersion)>>,
}

impl FileCredit {
    pub(crate) fn new(pool: Arc<CreditPool>) -> Self {
        Self {
            pool,
            assignment: Mutex::default(),
        }
    }

    /// Whether a quota applied to the file at its latest grant.
    pub fn has_quota(&self) -> bool {
        (self.assignment.lock()).is_some_and(|(account, _)| account != Account::default())
    }

    /// Returns `None` if the file's account is unknown, or has less credit than `length_bytes`.
    pub fn try_charge(&self, length_bytes: u64) -> Option<Charge> {
        let (account, version) = (*self.assignment.lock())?;
        let mut state = self.pool.0.lock();
        let requested_bytes =
            state.requested_bytes * u64::from(account != Account::default() && length_bytes > 0);
        let unspent_bytes = state.get_account(account).get_unspent_bytes();
        (version == state.version && unspent_bytes >= length_bytes + requested_bytes)
            .then(|| self.charge(&mut state, account, length_bytes))?
    }

    /// Keep the result while a request for `length_bytes` is in flight. The credit for an overwrite can exceed a
    /// quota, and another reply can deliver it first, so no other write may spend it meanwhile.
    pub fn expect_grant(&self, length_bytes: u64) -> PendingGrant<'_> {
        self.pool.0.lock().requested_bytes += length_bytes;
        PendingGrant {
            pool: &self.pool,
            length_bytes,
        }
    }

    /// Adds a grant, and takes `charged_bytes` before a recall can. Returns `None` if other writes have
    /// spent them since a later reply.
    pub fn add_credit(&self, credit: Credit, charged_bytes: u64) -> Option<Charge> {
        let mut assignment = self.assignment.lock();
        let mut state = self.pool.0.lock();
        state.advance_version(credit.version);
        state.add_grant(credit.version.term, credit.account, credit.granted_bytes);
        state.last_account = credit.account;
        state.get_account(credit.account).file_count += 1;
        if let Some((account, _)) = assignment.replace((credit.account, credit.version)) {
            state.get_account(account).file_count -= 1;
        }
        self.charge(&mut state, credit.account, charged_bytes)
    }

    /// Keeps a keep-alive from returning the credit that a file which is being opened will probably use.
    pub fn retain_last_account(&self) {
        self.forget_account();
        let mut assignment = self.assignment.lock();
        let mut state = self.pool.0.lock();
        let account = state.last_account;
        state.get_account(account).file_count += 1;
        *assignment = Some((account, AccountVersion::default()));
    }

    /// Makes the next write ask the shard.
    pub fn forget_account(&self) {
        if let Some((account, _)) = self.assignment.lock().take() {
            self.pool.0.lock().get_account(account).file_count -= 1;
        }
    }

    fn charge(&self, state: &mut State, account: Account, length_bytes: u64) -> Option<Charge> {
        let account_state = state.get_account(account);
        (account_state.get_unspent_bytes() >= length_bytes).then(|| {
            account_state.charged_bytes += length_bytes;
            Charge {
                pool: self.pool.clone(),
                account,
                length_bytes,
            }
        })
    }
}

impl Drop for FileCredit {
    fn drop(&mut self) {
        self.forget_account();
    }
}

/// See [`FileCredit::expect_grant`].
pub struct PendingGrant<'a> {
    pool: &'a CreditPool,
    length_bytes: u64,
}

impl Drop for PendingGrant<'_> {
    fn drop(&mut self) {
        self.pool.0.lock().requested_bytes -= self.length_bytes;
    }
}

/// Spent credit. Drop it when its bytes are committed or discarded.
pub struct Charge {
    pool: Arc<CreditPool>,
    account: Account,
    length_bytes: u64,
}

impl Charge {
    /// Takes over the bytes of `other` if both have the same account. Returns whether it did.
    pub fn absorb(&mut self, other: &mut Self) -> bool {
        let is_compatible = self.account == other.account && Arc::ptr_eq(&self.pool, &other.pool);
        if is_compatible {
            self.length_bytes += std::mem::take(&mut other.length_bytes);
        }
        is_compatible
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        if self.length_bytes > 0 {
            let mut state = self.pool.0.lock();
            let account = state.get_account(self.account);
            account.charged_bytes -= self.length_bytes;
            account.balance.released_bytes += self.length_bytes;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_credit(term: u64, granted_bytes: u64) -> Credit {
        Credit {
            version: AccountVersion {
                term,
                change_count: 0,
            },
            account: Account::default(),
            granted_bytes,
        }
    }

    fn open_file(granted_bytes: u64) -> (Arc<CreditPool>, FileCredit) {
        let pool = Arc::new(CreditPool::default());
        let file = FileCredit::new(pool.clone());
        file.add_credit(create_credit(1, granted_bytes), 0).unwrap();
        (pool, file)
    }

    fn report_outstanding_bytes(pool: &CreditPool) -> u64 {
        pool.prepare_report().balances[0].1.get_outstanding_bytes()
    }

    #[test]
    fn recall_keeps_the_credit_of_buffered_writes() {
        let (pool, file) = open_file(100);
        let charge = file.try_charge(30).unwrap();
        assert!(pool.apply_update(&CreditUpdate {
            version: create_credit(1, 0).version,
            grants: Vec::new(),
            is_recalled: true,
        }));
        assert!(file.try_charge(1).is_none());
        assert_eq!(report_outstanding_bytes(&pool), 30);
        drop(charge);
        assert_eq!(report_outstanding_bytes(&pool), 0);
    }

    #[test]
    fn repeated_grant_and_grant_of_earlier_leader_add_nothing() {
        let (_, file) = open_file(100);
        assert!(file.add_credit(create_credit(1, 100), 101).is_none());
        assert!(file.add_credit(create_credit(2, 110), 10).is_some());
        assert!(file.add_credit(create_credit(1, 500), 1).is_none());
    }

    #[test]
    fn grant_of_pending_request_is_not_spent_by_another_write() {
        let file = FileCredit::new(Arc::default());
        let mut credit = create_credit(1, 100);
        credit.account.uid = Some(1);
        let pending_grant = file.expect_grant(80);
        file.add_credit(credit, 0).unwrap();
        assert!(file.try_charge(21).is_none() && file.try_charge(20).is_some());
        assert!(file.add_credit(credit, 80).is_some());
        drop(pending_grant);
    }

    #[test]
    fn credit_returns_after_the_last_close() {
        let (pool, file) = open_file(100);
        assert_eq!(report_outstanding_bytes(&pool), 100);
        drop(file);
        assert_eq!(report_outstanding_bytes(&pool), 0);
    }

    #[test]
    fn new_version_invalidates_the_account_of_every_file() {
        let (pool, file) = open_file(100);
        FileCredit::new(pool).add_credit(create_credit(2, 200), 0);
        assert!(file.try_charge(1).is_none());
    }
}
