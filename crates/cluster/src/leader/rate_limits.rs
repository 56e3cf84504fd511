//! Divides each user's rate limit among the mounts. It does no I/O.
//!
//! All mounts get the same ceiling. It is the one at which their rates would add up to the limit, if those
//! that have reached their last ceiling took all of the new one (max-min fairness).

use std::collections::BTreeMap;
use std::num::NonZeroU64;

use shinglefs_protocol::activity::{MountActivity, Operation, OperationStatistics};
use shinglefs_protocol::share::{RateLimit, UserShare};

/// A mount above this fraction of its ceiling would probably take more.
const SATURATION_FRACTION: f64 = 0.8;

/// Returns each limited user's limit for one mount.
pub(super) fn divide_limits<'a>(
    shares: &BTreeMap<u32, UserShare>,
    previous_limits: &BTreeMap<u32, RateLimit>,
    activities: impl Iterator<Item = &'a MountActivity>,
) -> BTreeMap<u32, RateLimit> {
    let limited = (shares.iter()).filter(|(_, share)| share.limit != RateLimit::default());
    // Bytes and calls per second, of each mount that the user has read or written through.
    let mut rates = BTreeMap::from_iter(limited.map(|(&uid, _)| (uid, [Vec::new(), Vec::new()])));
    if rates.is_empty() {
        return BTreeMap::new();
    }
    for activity in activities.filter(|activity| !activity.interval.is_zero()) {
        let mut totals = BTreeMap::<u32, OperationStatistics>::new();
        for (&(uid, operation), statistics) in &activity.operations.0 {
            if matches!(operation, Operation::Read | Operation::Write) && rates.contains_key(&uid) {
                totals.entry(uid).or_default().add_statistics(statistics);
            }
        }
        for (uid, total) in totals {
            let amounts = [total.transferred_bytes, total.count_calls()];
            for (rates, amount) in rates.entry(uid).or_default().iter_mut().zip(amounts) {
                rates.push(amount as f64 / activity.interval.as_secs_f64());
            }
        }
    }
    let limits = rates.into_iter().map(|(uid, [byte_rates, call_rates])| {
        let limit = shares[&uid].limit;
        let previous = previous_limits.get(&uid).unwrap_or(&limit);
        let limit = RateLimit {
            bytes_per_second: (limit.bytes_per_second)
                .map(|total| compute_ceiling(total, previous.bytes_per_second, byte_rates)),
            calls_per_second: (limit.calls_per_second)
                .map(|total| compute_ceiling(total, previous.calls_per_second, call_rates)),
        };
        (uid, limit)
    });
    limits.collect()
}

fn compute_ceiling(
    limit: NonZeroU64,
    previous_ceiling: Option<NonZeroU64>,
    mut rates: Vec<f64>,
) -> NonZeroU64 {
    let saturated_rate = SATURATION_FRACTION * previous_ceiling.unwrap_or(limit).get() as f64;
    rates.sort_by(|left, right| right.total_cmp(left));
    let mut remainder = limit.get() as f64;
    // The fastest mount stays, so that it gets what the others leave.
    while let [_, .., rate] = rates[..]
        && rate < saturated_rate.min(remainder / rates.len() as f64)
    {
        remainder -= rate;
        rates.pop();
    }
    NonZeroU64::new((remainder / rates.len().max(1) as f64) as u64).unwrap_or(NonZeroU64::MIN)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rates_converge_to_the_limit_or_to_the_demand() {
        let limit = NonZeroU64::new(1000).unwrap();
        let mut ceiling = limit;
        for (demands, expected) in [
            (vec![1e9; 4], 1000.0),
            (vec![1e9, 50.0, 50.0, 300.0], 1000.0),
            (vec![1e9; 100], 1000.0),
            (vec![600.0, 100.0], 700.0),
        ] {
            let list_rates = |ceiling: NonZeroU64| {
                Vec::from_iter(
                    (demands.iter()).map(|&demand| f64::min(demand, ceiling.get() as f64)),
                )
            };
            for _ in 0..3 {
                ceiling = compute_ceiling(limit, Some(ceiling), list_rates(ceiling));
            }
            assert_eq!(list_rates(ceiling).iter().sum::<f64>(), expected);
        }
    }
}
