//! Checks the reads of a file that is replaced, rewritten, overwritten or removed.
//!
//! A read may return a change that was invoked before the read returned, unless a later change was
//! acknowledged before the read was invoked. Changes in place may be seen partly while they are in
//! progress. A rename never may, and renames must also be linearizable.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use super::{Report, Rule};
use crate::content::{ContentId, Run, Source, sum_lengths};
use crate::history::{Action, FileAction, Operation, Outcome, Time};

#[derive(Clone, Debug)]
struct Change {
    /// `None` if the change leaves the file absent.
    content: Option<ContentId>,
    range: Range<u64>,
    start_time: Time,
    end_time: Time,
    /// It may have been applied partly or not at all, but not after `end_time`.
    is_refused: bool,
    is_in_place: bool,
    is_overwrite: bool,
}

const INITIAL_ABSENCE: Change = Change {
    content: None,
    range: 0..0,
    start_time: Time::MIN,
    end_time: Time::MIN,
    is_refused: false,
    is_in_place: false,
    is_overwrite: false,
};

type Verdict = Result<(), (Rule, String)>;

fn get_change(operation: &Operation) -> Option<Change> {
    let Action::File(action) = &operation.action else {
        return None;
    };
    let mut change = Change {
        start_time: operation.start_time,
        end_time: operation.get_effect_deadline(),
        is_refused: operation.is_refused(),
        ..INITIAL_ABSENCE
    };
    let write = match action {
        FileAction::Remove | FileAction::Replace { .. } if change.is_refused => return None,
        FileAction::Remove => return Some(change),
        FileAction::Replace { write, .. } => {
            if operation.outcome != Outcome::Pending {
                let rename = operation.calls.iter().find(|call| call.name == "rename")?;
                change.start_time = rename.start_time;
            }
            write
        }
        FileAction::Rewrite(write) | FileAction::Overwrite(write) => {
            change.is_in_place = true;
            change.is_overwrite = matches!(action, FileAction::Overwrite(_));
            write
        }
        _ => return None,
    };
    change.content = Some(write.content);
    change.range = write.offset_bytes..write.offset_bytes + write.length_bytes;
    Some(change)
}

/// Returns the changes that `read` may return.
fn list_candidates<'a>(changes: &'a [Change], read: &Operation) -> Vec<&'a Change> {
    let acknowledged =
        (changes.iter()).filter(|change| !change.is_refused && change.end_time < read.start_time);
    let latest_start_time = acknowledged.map(|change| change.start_time).max();
    let is_candidate = |change: &&Change| {
        change.start_time <= read.end_time && Some(change.end_time) >= latest_start_time
    };
    changes.iter().filter(is_candidate).collect()
}

/// Returns the writes whose bytes `runs` has in `range`, or the first run that is misplaced.
fn list_contents(runs: &[Run], range: &Range<u64>) -> Result<BTreeSet<ContentId>, (Rule, String)> {
    let mut contents = BTreeSet::new();
    let mut position = 0;
    for run in runs {
        if position < range.end && range.start < position + run.length_bytes {
            match run.source {
                Source::Content(content, offset_bytes) if offset_bytes == position => {
                    contents.insert(content);
                }
                Source::Unreadable => {}
                _ => return Err((Rule::CorrectBytes, format!("{run:?} at offset {position}"))),
            }
        }
        position += run.length_bytes;
    }
    Ok(contents)
}

/// Checks that each of `contents` is a candidate.
fn check_sources(
    contents: &BTreeSet<ContentId>,
    changes: &[Change],
    candidates: &[&Change],
) -> Verdict {
    for &content in contents {
        let is_source = |change: &Change| change.content == Some(content);
        if !changes.iter().any(is_source) {
            let message = format!("content {content} was never written there");
            return Err((Rule::CorrectBytes, message));
        }
        if !candidates.iter().copied().any(is_source) {
            let message = format!("content {content} is not one of {candidates:?}");
            return Err((Rule::AcknowledgedWrites, message));
        }
    }
    Ok(())
}

fn check_whole_read(read: &Operation, runs: Option<&[Run]>, changes: &[Change]) -> Verdict {
    let candidates = list_candidates(changes, read);
    let Some(runs) = runs else {
        if candidates.iter().any(|change| change.content.is_none()) {
            return Ok(());
        }
        return Err((Rule::AcknowledgedWrites, format!("expected {candidates:?}")));
    };
    let contents = list_contents(runs, &(0..u64::MAX))?;
    check_sources(&contents, changes, &candidates)?;
    let is_allowed = |change: &&Change| {
        let is_in_progress =
            change.is_in_place && (change.is_refused || change.end_time >= read.start_time);
        let is_complete = change.content.is_some()
            && change.range.end == sum_lengths(runs)
            && (contents.iter()).all(|&content| change.content == Some(content));
        is_in_progress || is_complete
    };
    if candidates.iter().any(is_allowed) {
        return Ok(());
    }
    let rule = if candidates.iter().any(|change| change.is_in_place) {
        Rule::AcknowledgedWrites
    } else {
        Rule::AtomicRename
    };
    Err((rule, format!("expected all of one of {candidates:?}")))
}

/// The ranges between the boundaries of all writes, each with the writes that cover it.
type Regions = Vec<(Range<u64>, Vec<Change>)>;

fn split_regions(changes: &[Change]) -> Regions {
    let boundaries: BTreeSet<_> = (changes.iter())
        .flat_map(|change| [change.range.start, change.range.end])
        .collect();
    let create_region = |(&start, &end)| {
        let covering = (changes.iter()).filter(|change| change.range.contains(&start));
        (start..end, covering.cloned().collect())
    };
    (boundaries.iter().zip(boundaries.iter().skip(1)))
        .map(create_region)
        .collect()
}

/// An overwritten file gets its final size before its first read.
fn check_region_read(read: &Operation, runs: &[Run], regions: &Regions) -> Verdict {
    let size_bytes = regions.last().map_or(0, |(range, _)| range.end);
    if sum_lengths(runs) != size_bytes {
        let message = format!("expected {size_bytes} bytes");
        return Err((Rule::AcknowledgedWrites, message));
    }
    regions.iter().try_for_each(|(range, changes)| {
        let candidates = list_candidates(changes, read);
        check_sources(&list_contents(runs, range)?, changes, &candidates)
    })
}

/// A version precedes another if one of its operations returned before one of the other's was
/// invoked. Versions are unique, so the history is linearizable unless two precede each other.
fn check_version_order(changes: &[Change], reads: &[&Operation], report: &mut Report) {
    let mut versions: BTreeMap<_, _> = (changes.iter())
        .map(|change| (change.content, (change.end_time, change.start_time)))
        .collect();
    for read in reads {
        let content = match &read.outcome {
            Outcome::Data(runs) => match runs.first().map(|run| run.source) {
                Some(Source::Content(content, _)) => Some(content),
                _ => continue,
            },
            _ => None,
        };
        if let Some((min_end_time, max_start_time)) = versions.get_mut(&content) {
            *min_end_time = read.end_time.min(*min_end_time);
            *max_start_time = read.start_time.max(*max_start_time);
        }
    }
    for (first, (first_end_time, first_start_time)) in &versions {
        for (second, (second_end_time, second_start_time)) in versions.range(..*first) {
            if first_end_time < second_start_time && second_end_time < first_start_time {
                let path = &reads[0].path;
                let message =
                    format!("{path}: versions {first:?} and {second:?} precede each other");
                return report.add_violation(Rule::AtomicRename, message);
            }
        }
    }
}

pub fn check_file(operations: &[&Operation], report: &mut Report) {
    let changes: Vec<_> = (operations.iter().copied().filter_map(get_change))
        .chain([INITIAL_ABSENCE])
        .collect();
    let reads: Vec<_> = (operations.iter().copied())
        .filter(|operation| operation.action == Action::File(FileAction::Read))
        .filter(|read| !read.has_unknown_outcome())
        .collect();
    let regions =
        (changes.iter().any(|change| change.is_overwrite)).then(|| split_regions(&changes));
    for read in &reads {
        let runs = match &read.outcome {
            Outcome::Data(runs) => Some(&runs[..]),
            _ => None,
        };
        let verdict = match &regions {
            Some(regions) => check_region_read(read, runs.unwrap_or_default(), regions),
            None => check_whole_read(read, runs, &changes),
        };
        if let Err((rule, message)) = verdict {
            report.add_violation(rule, format!("{read}: {message}"));
        }
    }
    let is_only_replaced = operations.iter().all(|operation| {
        matches!(
            operation.action,
            Action::File(FileAction::Replace { .. } | FileAction::Read)
        )
    });
    if is_only_replaced && !reads.is_empty() {
        check_version_order(&changes, &reads, report);
    }
}
