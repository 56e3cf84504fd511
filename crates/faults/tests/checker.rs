//! The checker accepts correct histories and names the rule that an incorrect one violates.

use std::fs;

use shinglefs_faults::check::{Rule, check_history};
use shinglefs_faults::content::{Run, Source};
use shinglefs_faults::history::*;
use shinglefs_faults::workload::{self, ClientOptions, WorkloadOptions};

const EIO: Outcome = Outcome::Failed(5);
const EACCES: Outcome = Outcome::Failed(13);
const ENOSPC: Outcome = Outcome::Failed(28);
const ENOTCONN: Outcome = Outcome::Failed(107);
/// The content id of an unreadable run in `create_read`.
const UNREADABLE: u64 = 0;

fn create_operation(
    times: (Time, Time),
    path: &str,
    action: Action,
    outcome: Outcome,
) -> Operation {
    let errno = match outcome {
        Outcome::Failed(errno) => Some(errno),
        _ => None,
    };
    Operation {
        mount: format!("0.{}", times.0),
        path: path.to_owned(),
        action,
        outcome,
        start_time: times.0,
        end_time: times.1,
        calls: vec![SystemCall {
            name: "rename".to_owned(),
            start_time: times.0,
            end_time: times.1,
            errno,
        }],
    }
}

fn create_file_operation(times: (Time, Time), action: FileAction, outcome: Outcome) -> Operation {
    create_operation(times, "file", Action::File(action), outcome)
}

fn create_name_operation(
    times: (Time, Time),
    path: &str,
    action: NameAction,
    outcome: Outcome,
) -> Operation {
    let group = "group".to_owned();
    create_operation(times, path, Action::Name { group, action }, outcome)
}

fn create_write(content: u64, offset_bytes: u64, length_bytes: u64) -> WriteRequest {
    WriteRequest {
        content,
        offset_bytes,
        length_bytes,
        sync_mode: SyncMode::Fsync,
    }
}

fn create_replace(times: (Time, Time), content: u64, outcome: Outcome) -> Operation {
    let action = FileAction::Replace {
        write: create_write(content, 0, 16),
        temporary_path: "temporary".to_owned(),
    };
    create_file_operation(times, action, outcome)
}

/// Each run is a content id, an offset and a length.
fn create_read(times: (Time, Time), runs: &[(u64, u64, u64)]) -> Operation {
    let create_run = |&(content, offset_bytes, length_bytes)| Run {
        source: match content {
            UNREADABLE => Source::Unreadable,
            _ => Source::Content(content, offset_bytes),
        },
        length_bytes,
    };
    let runs = runs.iter().map(create_run).collect();
    create_file_operation(times, FileAction::Read, Outcome::Data(runs))
}

fn create_rename(times: (Time, Time), source: &str, target: &str, outcome: Outcome) -> Operation {
    let action = NameAction::Rename {
        target: target.to_owned(),
        mode: RenameMode::Replace,
    };
    create_name_operation(times, source, action, outcome)
}

fn list_all_rules(mut operations: Vec<Operation>, exemptions: Vec<Exemption>) -> Vec<Rule> {
    operations.sort_by_key(|operation| operation.start_time);
    let history = History {
        operations,
        exemptions,
        clock_skew: 0,
    };
    check_history(&history).violations.into_keys().collect()
}

/// Returns the violated rules about results, which need neither exemptions nor a read-back.
fn list_rules(prefix: &[Operation], suffix: &[Operation]) -> Vec<Rule> {
    let mut rules = list_all_rules([prefix, suffix].concat(), Vec::new());
    rules.retain(|rule| ![Rule::NoErrors, Rule::CompleteReadBack].contains(rule));
    rules
}

#[test]
fn checker_validates_reads_of_a_replaced_file() {
    let writes = [
        create_replace((0, 1), 1, Outcome::Done),
        create_replace((10, 20), 2, Outcome::Done),
    ];
    let check_read = |times, runs: &[_]| list_rules(&writes, &[create_read(times, runs)]);
    assert_eq!(check_read((11, 12), &[(1, 0, 16)]), []);
    assert_eq!(check_read((11, 12), &[(2, 0, 16)]), []);
    assert_eq!(
        check_read((11, 12), &[(1, 0, 8), (2, 8, 8)]),
        [Rule::AtomicRename]
    );
    assert_eq!(check_read((11, 12), &[(2, 0, 8)]), [Rule::AtomicRename]);
    assert_eq!(check_read((21, 22), &[(9, 0, 16)]), [Rule::CorrectBytes]);
    assert_eq!(check_read((21, 22), &[(2, 8, 16)]), [Rule::CorrectBytes]);
    assert!(check_read((21, 22), &[(1, 0, 16)]).contains(&Rule::AcknowledgedWrites));
    let absence = create_file_operation((11, 12), FileAction::Read, Outcome::NotFound);
    assert!(list_rules(&writes, &[absence]).contains(&Rule::AcknowledgedWrites));
}

#[test]
fn failed_rename_may_take_effect_late_but_is_never_undone() {
    let writes = [
        create_replace((0, 1), 1, Outcome::Done),
        create_replace((2, 3), 2, EIO),
    ];
    let check_reads = |first, second| {
        let reads = [
            create_read((4, 5), &[(first, 0, 16)]),
            create_read((6, 7), &[(second, 0, 16)]),
        ];
        list_rules(&writes, &reads)
    };
    assert_eq!(check_reads(1, 1), []);
    assert_eq!(check_reads(1, 2), []);
    assert_eq!(check_reads(2, 1), [Rule::AtomicRename]);
}

#[test]
fn checker_validates_rewrites_and_overwrites() {
    let create_done = |times, action| create_file_operation(times, action, Outcome::Done);
    let mut writes = vec![create_done(
        (0, 5),
        FileAction::Rewrite(create_write(1, 0, 24)),
    )];
    assert_eq!(
        list_rules(&writes, &[create_read((1, 2), &[(1, 0, 8)])]),
        []
    );
    let truncated = create_read((6, 7), &[(1, 0, 8)]);
    assert_eq!(
        list_rules(&writes, &[truncated]),
        [Rule::AcknowledgedWrites]
    );

    writes.push(create_done(
        (10, 20),
        FileAction::Overwrite(create_write(2, 8, 8)),
    ));
    let check_read = |times, runs: &[_]| list_rules(&writes, &[create_read(times, runs)]);
    assert_eq!(check_read((11, 12), &[(1, 0, 24)]), []);
    assert_eq!(
        check_read((21, 22), &[(1, 0, 8), (2, 8, 8), (1, 16, 8)]),
        []
    );
    assert_eq!(
        check_read((21, 22), &[(1, 0, 24)]),
        [Rule::AcknowledgedWrites]
    );
    assert_eq!(
        check_read((21, 22), &[(1, 0, 8), (2, 8, 16)]),
        [Rule::CorrectBytes]
    );
}

fn create_append(times: (Time, Time), content: u64, outcome: Outcome) -> Operation {
    let action = FileAction::Append(create_write(content, 0, 16));
    create_file_operation(times, action, outcome)
}

#[test]
fn checker_validates_the_readable_parts_of_a_log() {
    let appends = [1, 2, 3].map(|id| create_append((2 * id, 2 * id + 1), id as u64, Outcome::Done));
    let [first, second, third] = [1, 2, 3].map(|content| (content, 0, 16));
    let create_gap = |length_bytes| (UNREADABLE, 0, length_bytes);
    for (runs, expected) in [
        (&[(1, 0, 8), create_gap(32), (3, 8, 8)][..], None),
        (&[(1, 0, 4), create_gap(4), (1, 8, 8), second, third], None),
        (
            &[first, create_gap(16), (9, 0, 16)],
            Some(Rule::CorrectBytes),
        ),
        (
            &[create_gap(16), second, (3, 8, 8)],
            Some(Rule::CorrectBytes),
        ),
        (&[third, create_gap(16), first], Some(Rule::AtomicAppends)),
        (&[first, create_gap(32), first], Some(Rule::AtomicAppends)),
        (
            &[(1, 0, 4), create_gap(4), second, third],
            Some(Rule::AtomicAppends),
        ),
        (
            &[first, second, (3, 0, 4), create_gap(4)],
            Some(Rule::AtomicAppends),
        ),
        (&[first, create_gap(16)], Some(Rule::AcknowledgedWrites)),
    ] {
        let rules = list_rules(&appends, &[create_read((8, 9), runs)]);
        assert_eq!(rules, expected.as_slice(), "{runs:?}");
    }
    let reads = [
        create_read((8, 9), &[first, create_gap(32)]),
        create_read((8, 9), &[create_gap(8), second, create_gap(24)]),
    ];
    assert_eq!(list_rules(&appends, &reads), [Rule::AtomicAppends]);
}

#[test]
fn refused_operation_has_no_later_effect() {
    let replace_file = |outcome| {
        vec![
            create_replace((0, 1), 1, outcome),
            create_read((2, 3), &[(1, 0, 16)]),
        ]
    };
    let append_record = |outcome| {
        vec![
            create_append((0, 1), 1, outcome),
            create_append((2, 3), 2, Outcome::Done),
            create_read((4, 5), &[(2, 0, 16), (1, 0, 16)]),
        ]
    };
    let overwrite_file = |outcome| {
        let [first, second] = [1, 2].map(|id| FileAction::Overwrite(create_write(id, 0, 16)));
        vec![
            create_file_operation((0, 1), first, outcome),
            create_file_operation((2, 3), second, Outcome::Done),
            create_read((4, 5), &[(1, 0, 16)]),
        ]
    };
    let create_name = |outcome| {
        vec![
            create_name_operation((0, 1), "a", NameAction::Create, outcome),
            create_name_operation((2, 3), "a", NameAction::Open, Outcome::Number(7)),
        ]
    };
    for create_history in [replace_file, append_record, overwrite_file, create_name] {
        assert_eq!(list_rules(&create_history(EIO), &[]), []);
        assert_ne!(list_rules(&create_history(ENOSPC), &[]), []);
    }
    let rewrite = FileAction::Rewrite(create_write(1, 0, 24));
    let partial_write = [
        create_file_operation((0, 1), rewrite, ENOSPC),
        create_read((2, 3), &[(1, 0, 8)]),
    ];
    assert_eq!(list_rules(&partial_write, &[]), []);
}

#[test]
fn exemption_permits_only_the_errors_of_its_fault() {
    use ExemptionScope::*;
    let write = FileAction::Rewrite(create_write(1, 0, 8));
    for (scope, action, outcome, is_permitted) in [
        (Mount("0.0".into()), &write, ENOTCONN, true),
        (Mount("0.0".into()), &write, EACCES, false),
        (Mount("0.0".into()), &write, ENOSPC, false),
        (Session("0.0".into()), &write, EIO, true),
        (Session("0.0".into()), &write, ENOTCONN, false),
        (Session("0.0".into()), &write, Outcome::Pending, false),
        (Space, &write, ENOSPC, true),
        (Space, &write, EIO, false),
        (Space, &FileAction::Remove, ENOSPC, false),
    ] {
        let operation = create_file_operation((0, 1), action.clone(), outcome);
        let description = format!("{scope:?}: {operation}");
        let exemption = Exemption {
            scope,
            start_time: 0,
            end_time: 9,
        };
        let rules = list_all_rules(vec![operation], vec![exemption]);
        assert_eq!(
            !rules.contains(&Rule::NoErrors),
            is_permitted,
            "{description}"
        );
    }
}

#[test]
fn checker_validates_appends() {
    let appends = [
        create_append((0, 1), 1, Outcome::Done),
        create_append((2, 3), 2, Outcome::Done),
        create_append((2, 3), 3, EIO),
    ];
    let [first, second, third] = [1, 2, 3].map(|content| (content, 0, 16));
    let check_read = |runs: &[_]| list_rules(&appends, &[create_read((5, 6), runs)]);
    assert_eq!(check_read(&[first, second]), []);
    assert_eq!(check_read(&[first, third, second]), []);
    assert_eq!(check_read(&[first]), [Rule::AcknowledgedWrites]);
    assert_eq!(check_read(&[second, first]), [Rule::AtomicAppends]);
    assert_eq!(check_read(&[first, second, second]), [Rule::AtomicAppends]);
    assert_eq!(
        check_read(&[first, second, (3, 0, 8)]),
        [Rule::AtomicAppends]
    );
    let reads = [
        create_read((5, 6), &[first, second, third]),
        create_read((7, 8), &[first, second]),
    ];
    assert_eq!(list_rules(&appends, &reads), [Rule::AtomicAppends]);
}

#[test]
fn checker_validates_a_locked_counter() {
    let check_results = |outcomes: [Outcome; 3]| {
        let create_increment = |(time, outcome): (Time, _)| {
            create_file_operation(
                (2 * time, 2 * time + 1),
                FileAction::AddToCounter(1),
                outcome,
            )
        };
        list_rules(
            &(0..)
                .zip(outcomes)
                .map(create_increment)
                .collect::<Vec<_>>(),
            &[],
        )
    };
    assert_eq!(check_results([0, 1, 2].map(Outcome::Number)), []);
    assert_eq!(
        check_results([Outcome::Number(0), EIO, Outcome::Number(2)]),
        []
    );
    for values in [[0, 1, 1], [0, 2, 1], [0, 1, 3]] {
        assert_eq!(
            check_results(values.map(Outcome::Number)),
            [Rule::ExclusiveLocks]
        );
    }
}

#[test]
fn checker_validates_operations_on_names() {
    const VIOLATION: [Rule; 1] = [Rule::LinearizableNamespace];
    let create = |times, outcome| create_name_operation(times, "a", NameAction::Create, outcome);
    let open = |times, path, outcome| create_name_operation(times, path, NameAction::Open, outcome);
    let created = [create((0, 5), Outcome::Number(7))];
    assert_eq!(list_rules(&created, &[create((1, 2), Outcome::Exists)]), []);
    assert_eq!(
        list_rules(&created, &[create((1, 2), Outcome::Number(8))]),
        VIOLATION
    );
    assert_eq!(
        list_rules(&created, &[open((6, 7), "a", Outcome::Number(8))]),
        VIOLATION
    );
    let both_renames = [
        create_rename((6, 9), "a", "b", Outcome::Done),
        create_rename((7, 9), "a", "c", Outcome::Done),
    ];
    assert_eq!(list_rules(&created, &both_renames), VIOLATION);

    let check_failed_rename = |source_outcome| {
        let operations = [
            create_rename((6, 7), "a", "b", EIO),
            open((8, 9), "b", Outcome::NotFound),
            open((10, 11), "b", Outcome::Number(7)),
            open((12, 13), "a", source_outcome),
        ];
        list_rules(&created, &operations)
    };
    assert_eq!(check_failed_rename(Outcome::NotFound), []);
    assert_eq!(check_failed_rename(Outcome::Number(7)), VIOLATION);

    let failed_create = [create((0, 1), EIO), open((2, 3), "a", Outcome::Number(7))];
    assert_eq!(
        list_rules(&failed_create, &[open((4, 5), "a", Outcome::Number(7))]),
        []
    );
    assert_eq!(
        list_rules(&failed_create, &[open((4, 5), "a", Outcome::Number(8))]),
        VIOLATION
    );
}

#[test]
fn checker_rejects_a_directory_loop() {
    let directories = ["a", "b"]
        .map(|path| create_name_operation((0, 1), path, NameAction::MakeDirectory, Outcome::Done));
    let check_renames = |outcome| {
        let renames = [
            create_rename((2, 9), "a", "b/a", Outcome::Done),
            create_rename((3, 9), "b", "a/b", outcome),
        ];
        list_rules(&directories, &renames)
    };
    assert_eq!(check_renames(Outcome::Loop), []);
    assert_eq!(check_renames(Outcome::Done), [Rule::LinearizableNamespace]);
}

#[test]
fn checker_requires_exemptions_and_a_read_back() {
    let write = create_replace((0, 1), 1, EIO);
    let read = create_read((2, 3), &[(1, 0, 16)]);
    let check_exemption = |scope, start_time| {
        let exemption = Exemption {
            scope,
            start_time,
            end_time: 9,
        };
        list_all_rules(vec![write.clone(), read.clone()], vec![exemption])
    };
    let create_scope = |mount: &str| ExemptionScope::Mount(mount.to_owned());
    assert_eq!(check_exemption(create_scope("0.0"), 0), []);
    assert_eq!(check_exemption(create_scope("0.0"), 2), [Rule::NoErrors]);
    assert_eq!(check_exemption(create_scope("0.1"), 0), [Rule::NoErrors]);
    assert_eq!(check_exemption(ExemptionScope::Reads, 0), [Rule::NoErrors]);
    let unread = vec![create_replace((0, 1), 1, Outcome::Done)];
    assert_eq!(list_all_rules(unread, Vec::new()), [Rule::CompleteReadBack]);
}

/// On a local filesystem, unlike on shinglefs, a read can see part of an append that is in progress.
fn remove_reads_during_appends(history: &mut History) {
    let appends: Vec<_> = (history.operations.iter())
        .filter(|operation| matches!(operation.action, Action::File(FileAction::Append(_))))
        .cloned()
        .collect();
    history.operations.retain(|read| {
        read.action != Action::File(FileAction::Read)
            || appends.iter().all(|append| {
                append.path != read.path
                    || append.happens_before(read, 0)
                    || read.happens_before(append, 0)
            })
    });
}

#[test]
fn workload_passes_on_a_local_filesystem_until_a_file_is_damaged() {
    let directory = tempfile::tempdir().unwrap();
    let create_client = |client_id| ClientOptions {
        mounts: vec![directory.path().to_owned(); 2],
        history: directory.path().join("history"),
        client_id,
    };
    let create_options = |client_id| WorkloadOptions {
        client: create_client(client_id),
        churn_file_count: 20,
        shard_count: 1,
        seed: 1,
    };
    let check_read_back = |client_id| {
        workload::read_back_files(&create_client(client_id)).unwrap();
        let mut history = History::load(&[create_client(0).history], 0).unwrap();
        remove_reads_during_appends(&mut history);
        check_history(&history)
    };
    workload::prepare_files(&create_options(0)).unwrap();
    let end_time = get_time() + 2_000_000;
    workload::run_workload(&create_options(1), || get_time() > end_time).unwrap();
    let report = check_read_back(2);
    assert!(report.violations.is_empty(), "{report}");

    let path = directory.path().join(workload::ROOT_NAME).join("0/churn-0");
    let mut bytes = fs::read(&path).unwrap();
    bytes[3] ^= 1;
    fs::write(path, bytes).unwrap();
    let report = check_read_back(3);
    assert!(
        report.violations.contains_key(&Rule::CorrectBytes),
        "{report}"
    );
}
