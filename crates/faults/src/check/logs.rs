//! Checks a file that several mounts append records to.

use std::collections::BTreeMap;
use std::ops::Range;

use super::{Report, Rule};
use crate::content::{ContentId, Run, Source, sum_lengths};
use crate::history::{Action, FileAction, Operation, Outcome, Time};

type Appends<'a> = BTreeMap<ContentId, (u64, &'a Operation)>;
/// The offsets of the records of which a read has returned any byte.
type Records = BTreeMap<ContentId, Range<u64>>;

/// Only an unreadable range may hide a part of a record.
fn locate_records(
    read: &Operation,
    runs: &[Run],
    appends: &Appends,
) -> Result<Records, (Rule, String)> {
    let (mut records, size_bytes) = (Records::new(), sum_lengths(runs));
    let (mut run_end, mut record_end, mut max_start_time) = (0, 0, Time::MIN);
    let is_unreadable = |run: Option<&Run>| run.is_some_and(|run| run.source == Source::Unreadable);
    for (index, run) in runs.iter().enumerate() {
        let run_start = run_end;
        run_end += run.length_bytes;
        let (content, start) = match run.source {
            Source::Unreadable => continue,
            Source::Content(content, offset_bytes)
                if appends.contains_key(&content)
                    && offset_bytes <= run_start
                    && (offset_bytes == 0 || is_unreadable(runs[..index].last())) =>
            {
                (content, run_start - offset_bytes)
            }
            _ => {
                let message = format!("run {index} is {run:?}, expected the start of a record");
                return Err((Rule::CorrectBytes, message));
            }
        };
        let (length_bytes, append) = appends[&content];
        let end = start + length_bytes;
        let is_tail_hidden =
            is_unreadable(runs.get(index + 1)) && (run_end..=size_bytes).contains(&end);
        let previous_range = records.insert(content, start..end);
        let problem = if run_end != end && !is_tail_hidden {
            "has the wrong length"
        } else if previous_range == Some(start..end) {
            continue;
        } else if previous_range.is_some() {
            "is a duplicate"
        } else if start < record_end {
            "overlaps the previous record"
        } else if append.start_time > read.end_time {
            "was invoked after the read"
        } else if append.get_effect_deadline() < max_start_time {
            "follows a record that was invoked after it returned"
        } else {
            (record_end, max_start_time) = (end, max_start_time.max(append.start_time));
            continue;
        };
        let message = format!("record {index}, {run:?}, {problem}: {append}");
        return Err((Rule::AtomicAppends, message));
    }
    let located_bytes: u64 = records.values().map(|range| range.end - range.start).sum();
    let mut hidden_bytes = size_bytes - located_bytes;
    for (content, (length_bytes, append)) in appends {
        let is_expected = !append.has_unknown_outcome() && append.end_time < read.start_time;
        if is_expected && !records.contains_key(content) {
            hidden_bytes = (hidden_bytes.checked_sub(*length_bytes))
                .ok_or_else(|| (Rule::AcknowledgedWrites, format!("it lacks {append}")))?;
        }
    }
    Ok(records)
}

/// Whether each record has one position, and each position one record.
fn are_records_compatible(first: &Records, second: &Records) -> bool {
    first
        .iter()
        .all(|(content, range)| match second.get(content) {
            Some(other) => other == range,
            None => {
                (second.values()).all(|other| other.end <= range.start || range.end <= other.start)
            }
        })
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
            (_, Outcome::Data(runs)) => reads.push((operation, runs)),
            _ => {}
        }
    }
    let mut valid_reads = Vec::new();
    for (read, runs) in reads {
        match locate_records(read, runs, &appends) {
            Ok(records) => valid_reads.push((read, sum_lengths(runs), records)),
            Err((rule, message)) => report.add_violation(rule, format!("{read}: {message}")),
        }
    }
    for (read, size_bytes, records) in &valid_reads {
        let conflict = (valid_reads.iter()).find(|(other, other_size_bytes, other_records)| {
            (other.end_time < read.start_time && other_size_bytes > size_bytes)
                || !are_records_compatible(records, other_records)
        });
        if let Some((other, ..)) = conflict {
            let message = format!("{read} does not extend {other}");
            report.add_violation(Rule::AtomicAppends, message);
        }
    }
}
