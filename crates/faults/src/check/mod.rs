//! Checks a history against the promises. It uses no code of the filesystem.
//!
//! Invariant: an operation that failed or never returned may take effect at any time after its
//! invocation, or never. No check assumes either, unless the operation was refused.

mod counter;
mod files;
mod logs;
mod namespace;

use std::collections::BTreeMap;
use std::fmt;

use rustix::io::Errno;

use crate::history::{
    Action, ExemptionScope, FileAction, History, NameAction, Operation, Outcome, SystemCall, Time,
};

const MAX_PRINTED_VIOLATION_COUNT: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Rule {
    /// P1, P3: a read reflects every write that was acknowledged before it.
    AcknowledgedWrites,
    /// P2: a replaced file is complete, and a rename that was observed is never undone.
    AtomicRename,
    /// P5: a read returns only bytes that were written at that offset.
    CorrectBytes,
    AtomicAppends,
    ExclusiveLocks,
    /// P2: operations on names are linearizable.
    LinearizableNamespace,
    /// Every operation returns, and fails only within an exemption.
    NoErrors,
    /// Every path was read after its last change, so that no loss can go unobserved.
    CompleteReadBack,
}

#[derive(Debug, Default)]
pub struct Report {
    pub violations: BTreeMap<Rule, Vec<String>>,
    pub operation_count: usize,
    pub exempt_error_count: usize,
    pub max_latency: Time,
}

impl Report {
    fn add_violation(&mut self, rule: Rule, message: String) {
        self.violations.entry(rule).or_default().push(message);
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "{} operations, {} exempt errors, longest operation {:.1} s",
            self.operation_count,
            self.exempt_error_count,
            self.max_latency as f64 / 1e6
        )?;
        for (rule, messages) in &self.violations {
            write!(formatter, "\n{rule:?}: {} violations", messages.len())?;
            for message in messages.iter().take(MAX_PRINTED_VIOLATION_COUNT) {
                write!(formatter, "\n  {message}")?;
            }
        }
        Ok(())
    }
}

/// Returns the operation that reads what `action` changes.
fn get_read_action(action: &Action) -> Action {
    match action {
        Action::File(FileAction::AddToCounter(_)) => Action::File(FileAction::AddToCounter(0)),
        Action::File(_) => Action::File(FileAction::Read),
        Action::Name { group, .. } => Action::Name {
            group: group.clone(),
            action: NameAction::Open,
        },
    }
}

fn list_paths(operation: &Operation) -> Vec<&str> {
    match &operation.action {
        Action::Name {
            action: NameAction::Rename { target, .. },
            ..
        } => vec![&operation.path, target],
        _ => vec![&operation.path],
    }
}

/// Returns the read that the read-back must issue for each path.
pub fn list_final_reads(history: &History) -> BTreeMap<String, Action> {
    let mut reads = BTreeMap::new();
    for operation in &history.operations {
        for path in list_paths(operation) {
            reads.insert(path.to_owned(), get_read_action(&operation.action));
        }
    }
    reads
}

fn check_read_back(history: &History, report: &mut Report) {
    let mut unread_changes = BTreeMap::new();
    for operation in &history.operations {
        if operation.action != get_read_action(&operation.action) {
            unread_changes.extend(
                list_paths(operation)
                    .into_iter()
                    .map(|path| (path, operation)),
            );
        } else if !operation.has_unknown_outcome()
            && list_failed_calls(operation).next().is_none()
            && unread_changes.get(&*operation.path).is_some_and(|change| {
                change.outcome == Outcome::Pending || change.end_time <= operation.start_time
            })
        {
            unread_changes.remove(&*operation.path);
        }
    }
    for (path, change) in unread_changes {
        let message = format!("{path} was not read after {change}");
        report.add_violation(Rule::CompleteReadBack, message);
    }
}

/// Returns the calls that failed, except one whose errno is the operation's answer.
fn list_failed_calls(operation: &Operation) -> impl Iterator<Item = &SystemCall> {
    let is_answer = matches!(
        operation.outcome,
        Outcome::NotFound | Outcome::Exists | Outcome::Loop
    );
    (operation.calls.iter()).filter(move |call| call.errno.is_some() && !is_answer)
}

fn is_exempt(history: &History, operation: &Operation, call: Option<&SystemCall>) -> bool {
    let errno = call.and_then(|call| call.errno.map(Errno::from_raw_os_error));
    let is_eio = errno == Some(Errno::IO);
    let is_write = matches!(&operation.action, Action::File(action)
        if !matches!(action, FileAction::Read | FileAction::Remove));
    let is_session_error = matches!(errno, Some(Errno::IO | Errno::STALE));
    // A detached mount lacks the workload's directory.
    let is_mount_error = matches!(errno, None | Some(Errno::NOTCONN | Errno::CONNABORTED))
        || call.is_some_and(|call| call.name == "open_root");
    let is_read = call.is_some_and(|call| call.name == "pread");
    let is_locked = matches!(operation.action, Action::File(FileAction::AddToCounter(_)));
    history.exemptions.iter().any(|exemption| {
        operation.start_time <= exemption.end_time
            && exemption.start_time <= operation.end_time
            && match &exemption.scope {
                ExemptionScope::Mount(mount) => {
                    *mount == operation.mount && (is_mount_error || is_session_error)
                }
                ExemptionScope::Session(mount) => *mount == operation.mount && is_session_error,
                ExemptionScope::Reads => is_eio && is_read,
                ExemptionScope::Locks => is_eio && is_locked,
                ExemptionScope::Space => errno == Some(Errno::NOSPC) && is_write,
            }
    })
}

fn check_errors(history: &History, report: &mut Report) {
    for operation in &history.operations {
        let mut failures: Vec<_> = list_failed_calls(operation).map(Some).collect();
        if failures.is_empty() && operation.has_unknown_outcome() {
            failures.push(None);
        }
        match (failures.iter()).find(|call| !is_exempt(history, operation, **call)) {
            Some(call) => report.add_violation(Rule::NoErrors, format!("{operation} in {call:?}")),
            None => report.exempt_error_count += usize::from(!failures.is_empty()),
        }
        // These actions have no precondition that the workload can miss.
        if matches!(&operation.action, Action::File(action) if *action != FileAction::Read)
            && matches!(
                operation.outcome,
                Outcome::NotFound | Outcome::Exists | Outcome::Loop
            )
        {
            report.add_violation(Rule::NoErrors, operation.to_string());
        }
        if operation.outcome != Outcome::Pending {
            report.max_latency =
                (report.max_latency).max(operation.end_time - operation.start_time);
        }
    }
}

pub fn check_history(history: &History) -> Report {
    let mut report = Report {
        operation_count: history.operations.len(),
        ..Report::default()
    };
    if history.operations.is_empty() {
        report.add_violation(Rule::CompleteReadBack, "the history is empty".to_owned());
    }
    check_errors(history, &mut report);
    check_read_back(history, &mut report);
    let mut files = BTreeMap::<_, Vec<_>>::new();
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for operation in &history.operations {
        match &operation.action {
            Action::File(_) => files.entry(&operation.path).or_default().push(operation),
            Action::Name { group, .. } => groups.entry(group).or_default().push(operation),
        }
    }
    for operations in files.values() {
        let check_file = (operations.iter())
            .find_map(|operation| match operation.action {
                Action::File(FileAction::Append(_)) => Some(logs::check_log as fn(_, _)),
                Action::File(FileAction::AddToCounter(_)) => Some(counter::check_counter),
                _ => None,
            })
            .unwrap_or(files::check_file);
        check_file(&operations[..], &mut report);
    }
    for (group, operations) in groups {
        namespace::check_group(group, &operations, history.clock_skew, &mut report);
    }
    report
}
