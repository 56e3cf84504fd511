//! Checks that the operations on one group of names are linearizable.

mod model;
mod search;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;

use self::model::Step;
use self::search::{Verdict, search_linearization};
use super::{Report, Rule};
use crate::history::{Action, NameAction, Operation, Outcome, Time};

/// Bounds the memory of the search for one group, at about 2 GB.
const MAX_SEARCH_NODE_COUNT: usize = 10_000_000;
const PRINTED_OPERATION_COUNT: usize = 20;

fn get_name_action(operation: &Operation) -> &NameAction {
    match &operation.action {
        Action::Name { action, .. } => action,
        Action::File(_) => unreachable!("a group has only name actions"),
    }
}

fn create_steps<'a>(operations: &[&'a Operation]) -> Vec<Step<'a>> {
    let paths: BTreeSet<_> = (operations.iter().map(|operation| &*operation.path)).collect();
    let created_numbers: BTreeSet<_> = (operations.iter())
        .filter_map(
            |operation| match (get_name_action(operation), &operation.outcome) {
                (NameAction::Create, Outcome::Number(number)) => Some(number),
                _ => None,
            },
        )
        .collect();
    let create_step = |(index, &operation): (usize, &&'a Operation)| {
        let action = get_name_action(operation);
        let mut target_directory = None;
        if let NameAction::Rename { target, .. } = action {
            target_directory = (target.rsplit_once('/'))
                .filter(|(directory, _)| paths.contains(directory))
                .map(|(directory, _)| directory.to_owned());
        }
        Step {
            operation,
            index,
            outcome: (!operation.has_unknown_outcome()).then(|| operation.outcome.clone()),
            action: action.clone(),
            target_directory,
            is_number_unclaimed: !matches!(&operation.outcome, Outcome::Number(number)
                if created_numbers.contains(number)),
        }
    };
    operations.iter().enumerate().map(create_step).collect()
}

/// `operations` are sorted by `start_time`.
pub fn check_group(group: &str, operations: &[&Operation], clock_skew: Time, report: &mut Report) {
    // An operation that could not open the workload's directory was never issued.
    let is_issued = |operation: &&Operation| !matches!(&operation.calls[..], [call] if call.name == "open_root");
    let can_be_observed = |operation: &&Operation| {
        !operation.has_unknown_outcome()
            || (*get_name_action(operation) != NameAction::Open && !operation.is_refused())
    };
    let operations: Vec<_> = (operations.iter().copied())
        .filter(is_issued)
        .filter(can_be_observed)
        .collect();
    let steps = create_steps(&operations);
    let (problem, time) = match search_linearization(&steps, clock_skew, MAX_SEARCH_NODE_COUNT) {
        Verdict::Linearizable => return,
        Verdict::NotLinearizable(time) => ("not linearizable".to_owned(), time),
        Verdict::LimitExceeded(time) => (
            format!("no verdict after {MAX_SEARCH_NODE_COUNT} search nodes; the search stopped"),
            time,
        ),
    };
    let count = operations.partition_point(|operation| operation.start_time <= time);
    let lines: String = (operations[count.saturating_sub(PRINTED_OPERATION_COUNT)..count].iter())
        .map(|operation| format!("\n    {operation}"))
        .collect();
    let message = format!("{group}: {problem} at time {time}:{lines}");
    report.add_violation(Rule::LinearizableNamespace, message);
}
