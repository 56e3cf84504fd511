//! The soft state in which the leader of the root's shard sums the usage of all shards, and allots each
//! quota to them. It does no I/O.
//!
//! Invariant: it grants nothing until every shard has reported its allotments to this leader.

use std::collections::{BTreeMap, BTreeSet};

use imbl::OrdMap;
use imbl::ordmap::DiffItem;
use serde::{Deserialize, Serialize};
use shinglefs_protocol::quota::{Amount, Quota, QuotaKey};
use shinglefs_protocol::{ShardId, define_queries};

use crate::leader::credits::allotment::{Claim, Demand};

/// A leader's term, and a count of its changes or requests.
pub type Version = (u64, u64);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct QuotaRows {
    pub quotas: Vec<(QuotaKey, Quota)>,
    pub usage: Vec<(QuotaKey, Amount)>,
}

/// Sends the rows of `shard` that changed since the response with `known_version`. Returns the
/// ledger's rows that did, with the usage on the other shards; or `None` if the sender must start over.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ExchangeQuotas {
    pub shard: ShardId,
    /// Orders the requests of `shard`.
    pub sequence: Version,
    pub known_version: Option<Version>,
    pub rows: QuotaRows,
    pub claims: Vec<(QuotaKey, Claim)>,
    pub demands: Vec<(QuotaKey, Demand)>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ExchangeResponse {
    pub version: Version,
    pub rows: QuotaRows,
    /// The sum of the other shards' [`Claim::need`], for the keys of `rows.usage`.
    pub remote_needs: Vec<(QuotaKey, Amount)>,
    /// The allotments that the demands have raised.
    pub allotments: Vec<(QuotaKey, Amount)>,
    /// Whether all shards have reported. Until then, each keeps the sums of the previous leader.
    pub is_complete: bool,
}

define_queries! {
    663: ExchangeQuotas => Option<ExchangeResponse>, Node, |_request| ShardId::ROOT;
}

/// A removed row gets the default value. The time is proportional to the changes.
pub fn list_changed_rows<V: Copy + Default + PartialEq>(
    old: &OrdMap<QuotaKey, V>,
    new: &OrdMap<QuotaKey, V>,
) -> Vec<(QuotaKey, V)> {
    Vec::from_iter(old.diff(new).map(|item| match item {
        DiffItem::Add(key, value)
        | DiffItem::Update {
            new: (key, value), ..
        } => (*key, *value),
        DiffItem::Remove(key, _) => (*key, V::default()),
    }))
}

#[derive(Default)]
pub struct QuotaLedger {
    quotas: OrdMap<QuotaKey, Quota>,
    reports: BTreeMap<ShardId, (Version, BTreeMap<QuotaKey, Amount>)>,
    totals: BTreeMap<QuotaKey, Amount>,
    /// Each as reported, or as granted since.
    claims: BTreeMap<ShardId, BTreeMap<QuotaKey, Claim>>,
    is_complete: bool,
    change_count: u64,
    /// The latest change of each quota, in both orders.
    changes: BTreeMap<u64, QuotaKey>,
    change_indexes: BTreeMap<QuotaKey, u64>,
}

impl QuotaLedger {
    /// `quotas` are those of the root's shard, after it merged the request's.
    pub fn exchange_rows(
        &mut self,
        request: ExchangeQuotas,
        quotas: OrdMap<QuotaKey, Quota>,
        term: u64,
        shard_count: usize,
    ) -> Option<ExchangeResponse> {
        if request
            .known_version
            .is_some_and(|version| version.0 != term)
        {
            return None;
        }
        let (sequence, usage) = self.reports.entry(request.shard).or_default();
        if request.sequence <= *sequence {
            return None;
        }
        *sequence = request.sequence;
        let mut changed_keys = BTreeSet::from_iter(
            list_changed_rows(&self.quotas, &quotas)
                .into_iter()
                .map(|row| row.0),
        );
        let mut rows = BTreeMap::new();
        if request.known_version.is_none() {
            rows.extend(usage.keys().map(|key| (*key, Amount::default())));
        }
        rows.extend(request.rows.usage);
        for (key, new) in rows {
            let total = self.totals.entry(key).or_default();
            *total = *total + new - usage.insert(key, new).unwrap_or_default();
            changed_keys.insert(key);
        }
        let claims = self.claims.entry(request.shard).or_default();
        if request.known_version.is_none() {
            changed_keys.extend(std::mem::take(claims).into_keys());
        }
        for (key, claim) in request.claims {
            claims.insert(key, claim);
            changed_keys.insert(key);
        }
        // A new shard can report before this node's map has it.
        let has_reported = |index| self.reports.contains_key(&ShardId(index as u16));
        if !self.is_complete && (0..shard_count).all(has_reported) {
            self.is_complete = true;
            changed_keys.extend(quotas.keys());
        }
        for key in changed_keys
            .into_iter()
            .filter(|key| quotas.contains_key(key))
        {
            if let Some(index) = self.change_indexes.insert(key, self.change_count) {
                self.changes.remove(&index);
            }
            self.changes.insert(self.change_count, key);
            self.change_count += 1;
        }
        self.quotas = quotas;

        let (mut rows, mut remote_needs) = (QuotaRows::default(), Vec::new());
        for (_, &key) in self
            .changes
            .range(request.known_version.unwrap_or_default().1..)
        {
            let [total, own] = [&self.totals, &self.reports[&request.shard].1]
                .map(|usage| usage.get(&key).copied().unwrap_or_default());
            rows.quotas.push((key, self.quotas[&key]));
            if self.is_complete {
                rows.usage.push((key, total - own));
                remote_needs.push((key, self.sum_others(request.shard, key, |claim| claim.need)));
            }
        }
        let demands = request.demands.into_iter();
        Some(ExchangeResponse {
            version: (term, self.change_count),
            rows,
            remote_needs,
            allotments: demands
                .filter_map(|(key, demand)| {
                    Some((key, self.grant_demand(request.shard, key, demand)?))
                })
                .collect(),
            is_complete: self.is_complete,
        })
    }

    /// A shard that does not know the quota yet counts with its usage.
    fn sum_others(
        &self,
        shard: ShardId,
        key: QuotaKey,
        get_amount: fn(&Claim) -> Amount,
    ) -> Amount {
        let others = self.reports.iter().filter(|(other, _)| **other != shard);
        others.fold(Amount::default(), |sum, (other, (_, usage))| {
            let claim = self.claims.get(other).and_then(|claims| claims.get(&key));
            let usage = usage.get(&key).copied().unwrap_or_default();
            sum + claim.map_or(usage, |claim| {
                get_amount(claim).combine_fields(usage, u64::max)
            })
        })
    }

    /// Returns the new allotment, or `None` if it has not risen.
    fn grant_demand(&mut self, shard: ShardId, key: QuotaKey, demand: Demand) -> Option<Amount> {
        let limit = self.quotas.get(&key).filter(|_| self.is_complete)?.limit;
        let max = limit - self.sum_others(shard, key, |claim| claim.allotment);
        let claim = self
            .claims
            .entry(shard)
            .or_default()
            .entry(key)
            .or_default();
        let allotment = demand.compute_grant(claim.allotment, max);
        (std::mem::replace(&mut claim.allotment, allotment) != allotment).then_some(allotment)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn report_of_new_shard_does_not_replace_that_of_another() {
        let mut ledger = QuotaLedger::default();
        let actual = [2, 0, 1].map(|index| {
            let request = ExchangeQuotas {
                shard: ShardId(index),
                sequence: (1, 1),
                known_version: None,
                rows: QuotaRows::default(),
                claims: Vec::new(),
                demands: Vec::new(),
            };
            let response = ledger.exchange_rows(request, OrdMap::new(), 2, 2);
            response.unwrap().is_complete
        });
        assert_eq!(actual, [false, false, true]);
    }
}
