//! Checks that the operations on one group of names are linearizable.
//!
//! The model maps paths to inodes. Its state is a set of such maps, because one result is
//! ambiguous: Linux looks up the two paths of a `rename` one after the other, and returns success
//! without calling the filesystem if both lookups found the same inode. That can happen whenever
//! another mount moves an inode to the target between the lookups.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use porcupine_rs::{CheckResult, Model, check_operations_timeout};

use super::{Report, Rule};
use crate::history::{Action, NameAction, Operation, Outcome, RenameMode, Time};

const SEARCH_TIMEOUT: Duration = Duration::from_secs(120);
const PRINTED_OPERATION_COUNT: usize = 14;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Inode {
    Numbered(u64),
    /// Created by the operation with this index, which did not return its number.
    Unnumbered(usize),
}

type Names = BTreeMap<String, Inode>;

#[derive(Clone, Debug)]
struct Step {
    index: usize,
    path: String,
    action: NameAction,
    /// `None` if the outcome is unknown.
    outcome: Option<Outcome>,
    /// The directory of a rename's target, if that is itself one of the group's paths.
    target_directory: Option<String>,
    /// Another mount may have moved an inode to the target during this rename.
    has_concurrent_target_change: bool,
    /// The returned inode number is not one that an acknowledged create returned.
    is_number_unclaimed: bool,
}

impl Step {
    fn get_rename_errors(&self, names: &Names, target: &str, mode: RenameMode) -> Vec<Outcome> {
        let has_target = names.contains_key(target);
        let is_directory_moved =
            (self.target_directory.as_ref()).is_some_and(|path| !names.contains_key(path));
        let conditions = [
            (!names.contains_key(&self.path), Outcome::NotFound),
            (
                mode == RenameMode::Exchange && !has_target,
                Outcome::NotFound,
            ),
            (mode == RenameMode::NoReplace && has_target, Outcome::Exists),
            (is_directory_moved, Outcome::NotFound),
            (is_directory_moved, Outcome::Loop),
        ];
        (conditions.into_iter())
            .filter_map(|(applies, error)| applies.then_some(error))
            .collect()
    }

    /// Returns every error whose condition holds; POSIX defines no precedence among them.
    fn list_errors(&self, names: &Names) -> Vec<Outcome> {
        let exists = names.contains_key(&self.path);
        let mut errors = Vec::new();
        match &self.action {
            NameAction::Create | NameAction::MakeDirectory => {
                errors.extend(exists.then_some(Outcome::Exists));
            }
            NameAction::Open | NameAction::Unlink | NameAction::RemoveDirectory => {
                errors.extend((!exists).then_some(Outcome::NotFound));
            }
            NameAction::Link(number) => {
                let is_linked = (names.values()).any(|inode| *inode == Inode::Numbered(*number));
                errors.extend(exists.then_some(Outcome::Exists));
                errors.extend((!is_linked).then_some(Outcome::NotFound));
            }
            NameAction::Rename { target, mode } => {
                errors = self.get_rename_errors(names, target, *mode);
            }
        }
        errors
    }

    /// Applies a step that has no error. Returns `None` if it returned the wrong inode.
    fn apply_effect(&self, mut names: Names) -> Option<Names> {
        let path = self.path.clone();
        match (&self.action, &self.outcome) {
            (NameAction::Create, Some(Outcome::Number(number))) | (NameAction::Link(number), _) => {
                names.insert(path, Inode::Numbered(*number));
            }
            (NameAction::Create | NameAction::MakeDirectory, _) => {
                names.insert(path, Inode::Unnumbered(self.index));
            }
            (NameAction::Open, Some(Outcome::Number(number))) => match names[&path] {
                inode @ Inode::Unnumbered(_) if self.is_number_unclaimed => (names.values_mut())
                    .filter(|other| **other == inode)
                    .for_each(|other| *other = Inode::Numbered(*number)),
                inode if inode == Inode::Numbered(*number) => {}
                _ => return None,
            },
            (NameAction::Open, _) => {}
            (NameAction::Unlink | NameAction::RemoveDirectory, _) => drop(names.remove(&path)),
            // Renaming one link of an inode over another does nothing.
            (NameAction::Rename { target, .. }, _) if names.get(target) == names.get(&path) => {}
            (NameAction::Rename { target, mode }, _) => {
                let source = names.remove(&path)?;
                let replaced = names.insert(target.clone(), source);
                if *mode == RenameMode::Exchange {
                    names.insert(path, replaced?);
                }
            }
        }
        Some(names)
    }

    fn list_successors(&self, names: &Names) -> Vec<Names> {
        let errors = self.list_errors(names);
        let mut successors = Vec::new();
        match &self.outcome {
            Some(error @ (Outcome::NotFound | Outcome::Exists | Outcome::Loop)) => {
                successors.extend(errors.contains(error).then(|| names.clone()));
                return successors;
            }
            _ if errors.is_empty() => successors.extend(self.apply_effect(names.clone())),
            _ => {}
        }
        let may_be_elided = matches!(&self.action, NameAction::Rename { target, mode }
            if *mode != RenameMode::NoReplace && names.contains_key(target))
            && self.has_concurrent_target_change;
        if may_be_elided || self.outcome.is_none() {
            successors.push(names.clone());
        }
        successors
    }
}

#[derive(Clone)]
struct NamespaceModel;

impl Model for NamespaceModel {
    type State = BTreeSet<Names>;
    type Op = Step;
    type Metadata = ();

    fn init() -> Self::State {
        BTreeSet::from([Names::new()])
    }

    fn step(state: &Self::State, step: &Step) -> (bool, Self::State) {
        let next: Self::State = (state.iter())
            .flat_map(|names| step.list_successors(names))
            .collect();
        (!next.is_empty(), next)
    }
}

fn get_name_action(operation: &Operation) -> &NameAction {
    match &operation.action {
        Action::Name { action, .. } => action,
        Action::File(_) => unreachable!("a group has only name actions"),
    }
}

fn may_move_inode_to(operation: &Operation, path: &str) -> bool {
    (operation.outcome == Outcome::Done || operation.has_unknown_outcome())
        && match get_name_action(operation) {
            NameAction::Link(_) => operation.path == path,
            NameAction::Rename { target, mode } => {
                target == path || (*mode == RenameMode::Exchange && operation.path == path)
            }
            _ => false,
        }
}

fn create_step(index: usize, operations: &[&Operation]) -> Step {
    let operation = operations[index];
    let action = get_name_action(operation).clone();
    let target = match &action {
        NameAction::Rename { target, .. } => Some(target),
        _ => None,
    };
    let target_directory = target
        .and_then(|target| Some(target.rsplit_once('/')?.0.to_owned()))
        .filter(|directory| operations.iter().any(|other| other.path == *directory));
    let has_concurrent_target_change = target.is_some_and(|target| {
        operations.iter().any(|other| {
            other.mount != operation.mount
                && other.start_time <= operation.end_time
                && operation.start_time <= other.get_effect_deadline()
                && may_move_inode_to(other, target)
        })
    });
    let is_number_unclaimed = !operations.iter().any(|other| {
        *get_name_action(other) == NameAction::Create && other.outcome == operation.outcome
    });
    Step {
        index,
        path: operation.path.clone(),
        outcome: (!operation.has_unknown_outcome()).then(|| operation.outcome.clone()),
        action,
        target_directory,
        has_concurrent_target_change,
        is_number_unclaimed,
    }
}

/// Checks the history as it was at `time`, when later completions were still unknown.
fn check_prefix(operations: &[&Operation], steps: &[Step], time: Time) -> CheckResult {
    let history: Vec<_> = (operations.iter().zip(steps))
        .filter(|(operation, _)| operation.start_time <= time)
        .map(
            |(operation, step)| porcupine_rs::Operation::<NamespaceModel> {
                client_id: None,
                call_time: operation.start_time,
                return_time: operation.get_effect_deadline(),
                op: Step {
                    outcome: step.outcome.clone().filter(|_| operation.end_time <= time),
                    is_number_unclaimed: step.is_number_unclaimed || time < Time::MAX,
                    ..step.clone()
                },
                metadata: None,
            },
        )
        .collect();
    check_operations_timeout(&history, SEARCH_TIMEOUT)
}

/// Lists the operations that lead up to the first completion that has no linearization.
fn describe_failure(operations: &[&Operation], steps: &[Step]) -> String {
    let mut times: Vec<_> = operations
        .iter()
        .map(|operation| operation.end_time)
        .collect();
    times.sort_unstable();
    let index =
        times.partition_point(|&time| check_prefix(operations, steps, time) == CheckResult::Ok);
    let time = times[index.min(times.len() - 1)];
    let count = operations.partition_point(|operation| operation.start_time <= time);
    let lines: String = (operations[count.saturating_sub(PRINTED_OPERATION_COUNT)..count].iter())
        .map(|operation| format!("\n    {operation}"))
        .collect();
    format!("not linearizable at time {time}:{lines}")
}

pub fn check_group(group: &str, operations: &[&Operation], report: &mut Report) {
    // An operation that could not open the workload's directory was never issued.
    let is_issued = |operation: &&Operation| !matches!(&operation.calls[..], [call] if call.name == "open_root");
    let can_be_observed = |operation: &&Operation| {
        !operation.has_unknown_outcome() || *get_name_action(operation) != NameAction::Open
    };
    let operations: Vec<_> = (operations.iter().copied())
        .filter(is_issued)
        .filter(can_be_observed)
        .collect();
    let steps: Vec<_> = (0..operations.len())
        .map(|index| create_step(index, &operations))
        .collect();
    let message = match check_prefix(&operations, &steps, Time::MAX) {
        CheckResult::Ok => return,
        CheckResult::Illegal => describe_failure(&operations, &steps),
        CheckResult::Unknown => format!("the search did not finish within {SEARCH_TIMEOUT:?}"),
    };
    report.add_violation(Rule::LinearizableNamespace, format!("{group}: {message}"));
}
