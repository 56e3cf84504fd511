//! Checks a file that several mounts append records to.

use std::collections::{BTreeMap, BTreeSet};

use super::{Report, Rule};
use crate::content::{ContentId, Run, Source};
use crate::history::{Action, FileAction, Operation, Outcome, Time};

type Appends<'a> = BTreeMap<ContentId, (u64, &'a Operation)>;

fn check_records(read: &Operation, runs: &[Run], appends: &Appends) -> Result<(), (Rule, String)> {
    let mut seen = BTreeSet::new();
    let mut max_start_time = Time::MIN;
    for (index, run) in runs.iter().enumerate() {
        let append = match run.source {
            Source::Content(content, 0) => appends.get(&content).map(|append| (content, append)),
            _ => None,
        };
        let Some((content, &(length_bytes, append))) = append else {
            let message = format!("run {index} is {run:?}, expected the start of a record");
            return Err((Rule::CorrectBytes, message));
        };
        let problem = if run.length_bytes != length_bytes {
            "has the wrong length"
        } else if !seen.insert(content) {
            "is a duplicate"
        } else if append.start_time > read.end_time {
            "was invoked after the read"
        } else if append.get_effect_deadline() < max_start_time {
            "follows a record that was invoked after it returned"
        } else {
            max_start_time = max_start_time.max(append.start_time);
            continue;
        };
        let message = format!("record {index}, {run:?}, {problem}: {append}");
        return Err((Rule::AtomicAppends, message));
    }
    let missing = appends.iter().find(|(content, (_, append))| {
        append.get_effect_deadline() < read.start_time && !seen.contains(content)
    });
    match missing {
        Some((_, (_, append))) => Err((Rule::AcknowledgedWrites, format!("it lacks {append}"))),
        None => Ok(()),
    }
}

pub fn check_log(operations: &[&Operation], report: &mut Report) {
    let mut appends = Appends::new();
    let mut reads: Vec<(&Operation, &[Run])> = Vec::new();
    for &operation in operations {
        match (&operation.action, &operation.outcome) {
            (Action::File(FileAction::Append(write)), _) => {
                appends.insert(write.content, (write.length_bytes, operation));
            }
            (_, Outcome::NotFound) => reads.push((operation, &[])),
            // Record boundaries are unknown after an unreadable range.
            (_, Outcome::Data(runs)) if runs.iter().all(|run| run.source != Source::Unreadable) => {
                reads.push((operation, runs));
            }
            _ => {}
        }
    }
    for &(read, runs) in &reads {
        if let Err((rule, message)) = check_records(read, runs, &appends) {
            report.add_violation(rule, format!("{read}: {message}"));
            continue;
        }
        let conflict = reads.iter().find(|(other, other_runs)| {
            let is_prefix = runs.starts_with(other_runs);
            !is_prefix && (other.end_time < read.start_time || !other_runs.starts_with(runs))
        });
        if let Some((other, _)) = conflict {
            let message = format!("{read} does not extend {other}");
            report.add_violation(Rule::AtomicAppends, message);
        }
    }
}
