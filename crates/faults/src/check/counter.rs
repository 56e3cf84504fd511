//! Checks a counter that is read and incremented under an exclusive lock.

use super::{Report, Rule};
use crate::history::{Action, FileAction, Operation, Outcome, Time};

fn get_amount(operation: &Operation) -> u64 {
    match operation.action {
        Action::File(FileAction::AddToCounter(amount)) => amount,
        _ => 0,
    }
}

/// In the order of the values that they read, operations must form a sequential execution.
pub fn check_counter(operations: &[&Operation], report: &mut Report) {
    let mut results = Vec::new();
    let mut unknown_total = 0;
    for &operation in operations {
        match operation.outcome {
            Outcome::Number(value) => results.push((value, get_amount(operation), operation)),
            _ => unknown_total += get_amount(operation),
        }
    }
    results.sort_by_key(|(value, amount, operation)| (*value, *amount, operation.start_time));
    let mut acknowledged_total = 0;
    let mut min_value = 0;
    let mut max_start_time = Time::MIN;
    for (value, amount, operation) in results {
        let max_value = acknowledged_total + unknown_total;
        if !(min_value..=max_value).contains(&value) {
            let message = format!("{operation}, expected {min_value}..={max_value}");
            return report.add_violation(Rule::ExclusiveLocks, message);
        }
        if operation.end_time < max_start_time {
            let message = format!("{operation}, but a later operation read a smaller value");
            return report.add_violation(Rule::ExclusiveLocks, message);
        }
        acknowledged_total += amount;
        min_value = value + amount;
        max_start_time = max_start_time.max(operation.start_time);
    }
}
