//! Exchanges quotas, usage and allotments with the root's shard, and scans new trees.

pub mod ledger;
pub mod link_searches;
pub mod refusals;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use futures::future::try_join_all;
use imbl::OrdMap;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use shinglefs_protocol::quota::{
    Amount, ChangeQuota, CorrectTrees, GetTreeQuotas, ListInodeTrees, Quota, QuotaKey, QuotaReport,
    RescanTrees, SynchronizeQuotas,
};
use shinglefs_protocol::version::PROTOCOL_VERSION_10;
use shinglefs_protocol::{Error, InodeId, Result, ShardId, TreeId, define_queries};
use tokio::time::{Instant, sleep, timeout};

use self::ledger::{
    ExchangeQuotas, ExchangeResponse, QuotaLedger, QuotaRows, Version, list_changed_rows,
};
use self::link_searches::StartLinkSearch;
use self::refusals::PollState;
use super::context::LeaderContext;
use super::credits::CreditService;
use super::credits::allotment::Claim;
use super::range_leases::RangeLeases;
use crate::state::{
    Action, Applied, Change, QuotaAction, QuotaTable, ReadScope, Refusal, ShardState,
};

pub const EXCHANGE_INTERVAL: Duration = Duration::from_millis(100);
/// While there is no quota. The command that sets the first one makes all shards exchange at once.
const IDLE_EXCHANGE_INTERVAL: Duration = Duration::from_secs(10);
/// The most rows or inodes in one log entry.
pub const MAX_BATCH_LENGTH: usize = 4096;

/// Records that `inodes` have entries in directories of `tree`. Idempotent.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AssignTree {
    shard: ShardId,
    tree: TreeId,
    inodes: Vec<InodeId>,
}

define_queries! {
    664: AssignTree => (), Node, |request| request.shard;
}

/// What the root's shard knows of this one.
#[derive(Default)]
struct ReportedState {
    table: QuotaTable,
    claims: OrdMap<QuotaKey, Claim>,
}

#[derive(Default)]
struct ExchangeState {
    request_count: u64,
    /// With the version of the last response.
    acknowledged: Option<(ReportedState, Version)>,
}

pub struct QuotaService {
    context: Arc<LeaderContext>,
    credits: Arc<CreditService>,
    range_leases: Arc<RangeLeases>,
    exchange: tokio::sync::Mutex<ExchangeState>,
    ledger: Mutex<QuotaLedger>,
    /// Whether an exchange in this term has returned the usage of all quotas.
    has_complete_usage: AtomicBool,
    poll_state: PollState,
}

impl QuotaService {
    pub fn new(
        context: Arc<LeaderContext>,
        credits: Arc<CreditService>,
        range_leases: Arc<RangeLeases>,
    ) -> Self {
        Self {
            exchange: tokio::sync::Mutex::default(),
            ledger: Mutex::default(),
            has_complete_usage: AtomicBool::default(),
            poll_state: PollState::default(),
            context,
            credits,
            range_leases,
        }
    }

    pub(super) async fn commit_quota_action(&self, action: QuotaAction) -> Result<()> {
        let outcome = self
            .context
            .commit_command(Action::Quota(action), false)
            .await?;
        outcome.map(drop).map_err(|refusal| Error::Unavailable {
            reason: format!(
                "{} refused a change of its quotas: {refusal:?}",
                self.context.shard
            ),
        })
    }

    async fn merge_quotas(&self, mut rows: Vec<(QuotaKey, Quota)>) -> Result<()> {
        let quotas = self.context.get_quota_table().quotas().clone();
        rows.retain(|(key, copy)| {
            quotas
                .get(key)
                .is_none_or(|own| own.merge_copy(*copy) != *own)
        });
        rows.sort_by_key(|row| row.0);
        for batch in rows.chunks(MAX_BATCH_LENGTH) {
            self.commit_quota_action(QuotaAction::MergeQuotas(batch.to_vec()))
                .await?;
        }
        Ok(())
    }

    pub async fn change_quota(self: Arc<Self>, request: ChangeQuota) -> Result<()> {
        self.commit_quota_action(QuotaAction::Change(request)).await
    }

    pub async fn answer_exchange(
        self: Arc<Self>,
        mut request: ExchangeQuotas,
    ) -> Result<Option<ExchangeResponse>> {
        self.context.confirm_leadership().await?;
        self.merge_quotas(std::mem::take(&mut request.rows.quotas))
            .await?;
        let (mut ledger, shard_count) = (
            self.ledger.lock(),
            self.context.cluster.get_map().shards.len(),
        );
        Ok(ledger.exchange_rows(
            request,
            self.context.get_quota_table().quotas().clone(),
            self.context.term,
            shard_count,
        ))
    }

    async fn commit_rows(
        &self,
        rows: &[(QuotaKey, Amount)],
        create_action: fn(Vec<(QuotaKey, Amount)>) -> QuotaAction,
    ) -> Result<()> {
        for batch in rows.chunks(MAX_BATCH_LENGTH) {
            self.commit_quota_action(create_action(batch.to_vec()))
                .await?;
        }
        Ok(())
    }

    /// Returns `ExchangeResponse::is_complete`. After a failure, the next exchange sends all rows.
    pub(super) async fn exchange_quotas(&self) -> Result<bool> {
        let mut exchange = self.exchange.lock().await;
        let shard_count = self.context.cluster.get_map().shards.len();
        let plan = self.credits.access_credits(|credits, state| {
            credits.set_prepared_inodes(state.list_prepared_accounts());
            credits.plan_allotments(shard_count)
        });
        self.commit_rows(&plan.lowered, QuotaAction::SetAllotments)
            .await?;
        // An allotment that is in doubt could still be applied after this report.
        let table = self
            .context
            .read_settled(|_, state| Ok(state.quota_table().clone()))?;
        let mut claims = self.credits.access_credits(|credits, state| {
            credits.set_prepared_inodes(state.list_prepared_accounts());
            credits.collect_claims()
        });
        let ExchangeResponse {
            version,
            mut rows,
            remote_needs,
            allotments,
            is_complete,
        } = loop {
            let (reported, known_version) = exchange.acknowledged.take().unzip();
            let reported = reported.unwrap_or_default();
            exchange.request_count += 1;
            let request = ExchangeQuotas {
                shard: self.context.shard,
                sequence: (self.context.term, exchange.request_count),
                known_version,
                rows: QuotaRows {
                    quotas: list_changed_rows(reported.table.quotas(), table.quotas()),
                    usage: list_changed_rows(reported.table.local_usage(), table.local_usage()),
                },
                claims: list_changed_rows(&reported.claims, &claims),
                demands: plan.demands.clone(),
            };
            match self.context.call_shard(&request).await? {
                Some(response) => break response,
                None if known_version.is_none() => {
                    return Err(self.context.create_not_leader_error());
                }
                None => {}
            }
        };
        self.merge_quotas(rows.quotas).await?;
        let current = self.context.get_quota_table();
        rows.usage.retain(|&(key, usage)| {
            current.find_limit(key).is_some() && usage != current.get_remote_usage(key)
        });
        self.commit_rows(&rows.usage, QuotaAction::SetRemoteUsage)
            .await?;
        self.credits
            .access_credits(|credits, _| credits.set_remote_needs(remote_needs));
        // A field that has not risen is the claim, which includes the credit of overwrites and is no grant.
        let raised = Vec::from_iter(allotments.iter().map(|&(key, granted)| {
            let claimed = claims.get(&key).copied().unwrap_or_default().allotment;
            let allotment = Amount::from_fields(|get| match get(granted) > get(claimed) {
                true => get(granted),
                false => get(granted).min(get(current.get_allotment(key))),
            });
            (key, allotment)
        }));
        self.commit_rows(&raised, QuotaAction::SetAllotments)
            .await?;
        self.credits.allotment_raised.notify_waiters();
        for (key, allotment) in allotments {
            claims.entry(key).or_default().allotment = allotment;
        }
        exchange.acknowledged = Some((ReportedState { table, claims }, version));
        (self.has_complete_usage).fetch_or(is_complete || current.quotas().is_empty(), SeqCst);
        Ok(is_complete)
    }

    /// Fails while this shard has no inode and may never have received the quotas and their usage.
    pub fn check_quotas_known(&self) -> Result<()> {
        if self.has_complete_usage.load(SeqCst)
            || self.context.group.read(ShardState::get_report).inode_count > 0
        {
            return Ok(());
        }
        Err(Error::Unavailable {
            reason: format!("{} has not received the quotas yet", self.context.shard),
        })
    }

    pub async fn run_quota_exchange(self: Arc<Self>) {
        // Only the rules before V7 leave quotas without allotments. Their scans recorded one tree for each file.
        let table = self.context.get_quota_table();
        while !table.quotas().is_empty()
            && table.allotments().is_empty()
            && self
                .commit_quota_action(QuotaAction::StartRescan)
                .await
                .is_err()
        {
            sleep(EXCHANGE_INTERVAL).await;
        }
        let mut idle_deadline = Instant::now();
        loop {
            if Instant::now() >= idle_deadline
                || !self.context.get_quota_table().quotas().is_empty()
            {
                match self.exchange_quotas().await {
                    Ok(_) => idle_deadline = Instant::now() + IDLE_EXCHANGE_INTERVAL,
                    Err(error) => {
                        tracing::debug!(shard = %self.context.shard, %error, "quota exchange failed")
                    }
                }
            }
            // An elapsed timeout is the idle case, not a failure.
            let _ = timeout(EXCHANGE_INTERVAL, self.credits.demand_added.notified()).await;
        }
    }

    pub async fn synchronize_quotas(self: Arc<Self>, _: SynchronizeQuotas) -> Result<QuotaReport> {
        while !self.exchange_quotas().await? {
            sleep(EXCHANGE_INTERVAL).await;
        }
        self.credits.wait_for_recalled_credit().await;
        self.context.synchronize_shard().await?;
        let state = self.context.group.read(ShardState::clone);
        Ok(state.tree_scans.get_quota_report(state.quota_table()))
    }

    pub async fn get_tree_quotas(
        self: Arc<Self>,
        request: GetTreeQuotas,
    ) -> Result<Vec<(Amount, Amount)>> {
        let (table, tree) = (
            self.context.get_quota_table(),
            self.context
                .group
                .read(|state| state.inodes.usage.get_tree(request.inode)),
        );
        Ok(Vec::from_iter(table.list_trees(tree).filter_map(|key| {
            let usage = table.get_local_usage(key) + table.get_remote_usage(key);
            Some((table.find_limit(key)?, usage))
        })))
    }

    pub async fn list_inode_trees(
        self: Arc<Self>,
        request: ListInodeTrees,
    ) -> Result<Vec<(InodeId, TreeId)>> {
        self.context.synchronize_shard().await?;
        Ok(self
            .context
            .group
            .read(|state| state.inodes.usage.list_inode_trees(request.after)))
    }

    pub async fn assign_tree(self: Arc<Self>, request: AssignTree) -> Result<()> {
        self.commit_quota_action(QuotaAction::AssignTree(request.tree, request.inodes))
            .await
    }

    pub async fn rescan_trees(self: Arc<Self>, _: RescanTrees) -> Result<()> {
        self.commit_quota_action(QuotaAction::StartRescan).await
    }

    pub async fn correct_trees(self: Arc<Self>, request: CorrectTrees) -> Result<()> {
        self.commit_quota_action(QuotaAction::CorrectTrees(request.corrections))
            .await
    }

    async fn advance_tree_scans(&self) -> Result<()> {
        if !self
            .context
            .group
            .read(|state| state.tree_scans.has_tree_scans())
        {
            let started_scan_count = self
                .context
                .group
                .read(|state| state.tree_scans.started_scan_count());
            // A shard takes a file out of a removed tree only once it knows of the removal.
            self.poll_shards().await?;
            return self
                .commit_quota_action(QuotaAction::AdvanceRescan { started_scan_count })
                .await;
        }
        let (mut scans, mut batches) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
        let scanned_state = self.context.group.read(ShardState::clone);
        for (scan, inodes) in scanned_state.list_unassigned_inodes(MAX_BATCH_LENGTH) {
            for inode in inodes {
                batches
                    .entry((inode.shard(), scan.tree))
                    .or_default()
                    .push(inode);
            }
            scans.push(scan);
        }
        let requests =
            Vec::from_iter(
                batches
                    .into_iter()
                    .map(|((shard, tree), inodes)| AssignTree {
                        shard,
                        tree,
                        inodes,
                    }),
            );
        try_join_all(
            requests
                .iter()
                .map(|request| self.context.call_shard(request)),
        )
        .await?;
        for scan in &scans {
            self.context
                .wait_for_intents(ReadScope::InodeAndEntries(scan.directory))
                .await;
        }
        let removed_files = (self.context.group).read(|state| {
            scanned_state.tree_scans.list_removed_files(
                &scans,
                &scanned_state.directories,
                &state.directories,
            )
        });
        let calls = (removed_files.into_iter())
            .map(|inode| async move { self.context.call_shard(&StartLinkSearch { inode }).await });
        try_join_all(calls).await?;
        self.commit_quota_action(QuotaAction::AdvanceScans(scans))
            .await
    }

    pub async fn run_tree_scans(self: Arc<Self>) {
        loop {
            while self.context.group.read(ShardState::is_scanning)
                && self.advance_tree_scans().await.is_ok()
            {}
            sleep(EXCHANGE_INTERVAL).await;
        }
    }

    /// Commits an action that a quota may limit. It confirms the usage before a refusal.
    pub async fn propose(&self, mut action: Action) -> Result<Result<Applied, Refusal>> {
        let (mut _waiter, mut _hold) = (None, None);
        if !matches!(action, Action::Mutate(_, Change::CommitWrites(_)))
            && self.context.has_quotas()
        {
            if let Action::Mutate(_, Change::CloneRange(request)) = &mut action
                && self.context.cluster.get_map().active_protocol_version >= PROTOCOL_VERSION_10
            {
                request.max_data_bytes = Some(
                    self.context
                        .group
                        .read(|state| state.count_cloned_bytes(request)),
                );
            }
            if let Some((account, bytes)) = self
                .context
                .group
                .read(|state| state.find_clone_charge(&action))
            {
                let hold =
                    self.credits
                        .hold_quota(account, bytes, self.confirm_account_usage(account));
                match (Box::pin(hold).await, &mut action) {
                    (Err(error), Action::Mutate(_, change)) => *change = Change::Fail(error),
                    (result, _) => _hold = Some(result?),
                }
            }
            match self.context.commit_command(action.clone(), true).await? {
                Err(Refusal::UnconfirmedUsage) => Box::pin(self.confirm_usage()).await?,
                Err(Refusal::NoAllotment(account)) => {
                    _waiter = Some(Box::pin(self.credits.wait_for_inode_allotment(account)).await)
                }
                outcome => return Ok(outcome),
            }
        }
        self.context.commit_command(action, false).await
    }
}
