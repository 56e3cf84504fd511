//! The changes of file data that a replica remembers.

use std::time::Duration;

use shinglefs_protocol::data_changes::{APPEND_RANGE, DataChangeKind, ListDataChanges};
use shinglefs_protocol::file::{ChangeRange, Precondition, SetAttributes, StoredRange};
use shinglefs_protocol::session::TermTime;

use super::*;
use crate::state::recent_changes::MIN_SNAPSHOT_ITEM_COUNT;
use crate::state::removed_ranges::MAX_REMOVAL_COUNT;

#[tokio::test(start_paused = true)]
async fn truncation_is_remembered_for_longer_than_other_changes() {
    use DataChangeKind::{Extension, Truncation, Unknown};
    let mut shard = TestShard::new(ShardId::ROOT);
    let [inode, other] = ["file", "other"].map(|name| shard.create_file(name));
    let set_size = |shard: &mut TestShard, inode, size_bytes| {
        let request = SetAttributes {
            inode,
            size_bytes: Some(size_bytes),
            ..SetAttributes::default()
        };
        let change = Change::SetAttributes {
            request,
            is_lease_expired: true,
        };
        shard.mutate::<Attributes>(change).unwrap();
    };
    let list_kinds = |shard: &TestShard| {
        let request = ListDataChanges {
            inode,
            data_version: 0,
            mount_id: 2,
        };
        Vec::from_iter(
            shard
                .state
                .list_data_changes(&request)
                .iter()
                .map(|change| change.kind),
        )
    };
    set_size(&mut shard, inode, 0);
    set_size(&mut shard, inode, 1);
    (1..40_000).for_each(|size_bytes| set_size(&mut shard, other, size_bytes));
    assert_eq!(list_kinds(&shard), [Extension, Truncation]);
    tokio::time::advance(Duration::from_secs(6)).await;
    set_size(&mut shard, other, 40_000);
    let expected = [
        Truncation,
        Unknown {
            may_be_removal: true,
        },
    ];
    assert_eq!(list_kinds(&shard), expected);
    shard.restore_from_snapshot();
    assert_eq!(list_kinds(&shard), expected[1..]);
}

#[test]
fn forgotten_removal_conflicts_only_with_its_own_range() {
    let mut shard = TestShard::new(ShardId::ROOT);
    let [inode, other] = ["file", "other"].map(|name| shard.create_file(name));
    let punch_hole = |shard: &mut TestShard, inode, offset| {
        let change = Change::ChangeRange(ChangeRange {
            is_reserved: false,
            inode,
            offset,
            length_bytes: 1,
            is_hole_punched: true,
            is_size_extended: false,
            is_privilege_cleared: false,
        });
        shard.mutate::<Attributes>(change).unwrap();
    };
    // Returns the offsets at which another mount's write of `data_version` is refused.
    let list_conflicts = |shard: &TestShard, data_version| {
        Vec::from_iter((0..7).filter(|&offset| {
            let mut update =
                shard.build_update(inode, build_extent(SegmentId(1), 0, offset, 1), false);
            update.preconditions = vec![Precondition::RangesUnchanged(data_version)];
            let mut request = CommitWrites {
                shard: ShardId::ROOT,
                leases: Vec::new(),
                updates: vec![update],
            };
            !(shard.state.check_changed_ranges(SessionId(0), &mut request)).is_empty()
        }))
    };
    punch_hole(&mut shard, inode, 1);
    let change = Change::SetAttributes {
        request: SetAttributes {
            inode,
            size_bytes: Some(5),
            ..SetAttributes::default()
        },
        is_lease_expired: true,
    };
    shard.mutate::<Attributes>(change).unwrap();
    punch_hole(&mut shard, inode, 3);
    shard.restore_from_snapshot();
    let actual = [0, 1, 2, 3].map(|data_version| list_conflicts(&shard, data_version));
    assert_eq!(actual, [vec![1, 3, 5, 6], vec![3, 5, 6], vec![3], vec![]]);

    // These evict the first hole, which may then have had any range.
    (2..MAX_REMOVAL_COUNT).for_each(|_| punch_hole(&mut shard, other, 0));
    shard.restore_from_snapshot();
    assert_eq!(list_conflicts(&shard, 0), Vec::from_iter(0..7));
    assert_eq!(list_conflicts(&shard, 1), [3, 5, 6]);
    shard.remove_entry(InodeId::ROOT, "other", false);
    shard.delete_orphans();
    assert_eq!(shard.state.removed_ranges.count_rows(), 2);
}

#[test]
fn forgotten_write_conflicts_only_with_its_own_bytes() {
    let mut shard = TestShard::new(ShardId::ROOT);
    let (inode, lease) = (shard.create_file("file"), shard.create_segment());
    let create_commit = |shard: &TestShard, extent, data_version| {
        let mut update = shard.build_update(inode, extent, false);
        update.preconditions = vec![Precondition::RangesUnchanged(data_version)];
        CommitWrites {
            shard: ShardId::ROOT,
            leases: vec![lease],
            updates: vec![update],
        }
    };
    let [first, second] = [(0, 0, 6), (1, 2, 2)].map(|(block, offset, length_bytes)| {
        build_extent(lease.segment, block, offset, length_bytes)
    });
    for (data_version, extent) in [(0, first), (1, second)] {
        let change = Change::CommitWrites(create_commit(&shard, extent, data_version));
        shard
            .mutate::<Vec<Result<Attributes, FileError>>>(change)
            .unwrap();
    }
    shard.restore_from_snapshot();
    // Returns the offsets at which a write of version 1 is refused.
    let list_conflicts = |shard: &TestShard, is_second_local: bool| {
        Vec::from_iter((0..7).filter(|&offset| {
            let mut request = create_commit(shard, build_extent(lease.segment, 9, offset, 1), 1);
            request.updates[0]
                .local_versions
                .extend(is_second_local.then_some(2..3));
            !(shard
                .state
                .check_changed_ranges(shard.session, &mut request))
            .is_empty()
        }))
    };
    assert_eq!(list_conflicts(&shard, false), [2, 3]);
    assert!(list_conflicts(&shard, true).is_empty());
    let destination = build_extent(lease.segment, 2, 0, 6);
    (shard.state).remap_extent(inode, &second, &destination.clip_to_range(2..4).unwrap());
    assert_eq!(list_conflicts(&shard, false), [2, 3]);
    // This relocation merges the last two extents, whose version is then only a bound.
    shard.state.remap_extent(inode, &first, &destination);
    assert_eq!(list_conflicts(&shard, true), [2, 3, 4, 5]);
}

#[tokio::test(start_paused = true)]
async fn snapshot_keeps_only_the_changes_of_files_with_a_write_back() {
    use DataChangeKind::{MappedPages, Stores, Unknown, Write};
    let mut shard = TestShard::new(ShardId::ROOT);
    let [mapped, written, filler] =
        ["mapped", "written", "filler"].map(|name| shard.create_file(name));
    let lease = shard.create_segment();
    for (index, inode) in (0..).zip([mapped, mapped, written]) {
        let mut update = shard.build_update(inode, build_extent(lease.segment, index, 0, 9), false);
        if index == 1 {
            update.preconditions = vec![Precondition::DataVersion(1)];
            update.stored_ranges = vec![StoredRange {
                range: 2..4,
                max_gap_bytes: 0,
            }];
        }
        shard.term_time = Some(TermTime {
            term: 1,
            elapsed: Duration::from_secs(index.into()),
        });
        let change = Change::CommitWrites(CommitWrites {
            shard: ShardId::ROOT,
            leases: vec![lease],
            updates: vec![update],
        });
        shard
            .mutate::<Vec<Result<Attributes, FileError>>>(change)
            .unwrap();
    }
    // Returns the kind, the start offset and the proposal time in seconds of each change.
    let list_changes = |shard: &TestShard, inode| {
        let request = ListDataChanges {
            inode,
            data_version: 0,
            mount_id: 2,
        };
        Vec::from_iter(
            shard
                .state
                .list_data_changes(&request)
                .iter()
                .map(|change| {
                    let seconds = change.proposal_time.map(|time| time.elapsed.as_secs());
                    (change.kind, change.range.start, seconds)
                }),
        )
    };
    shard.restore_from_snapshot();
    assert!(matches!(
        list_changes(&shard, mapped)[..],
        [
            (MappedPages, 0, Some(1)),
            (Stores { .. }, 2, Some(1)),
            (Write(_), 0, Some(0))
        ]
    ));
    assert!(matches!(
        list_changes(&shard, written)[..],
        [(Unknown { .. }, 0, None)]
    ));
    let mut export = shard.state.clone();
    export.prepare_export();
    assert!(export.list_snapshot_changes().is_empty());

    // The eviction of a restored change must not backdate the omitted change of `written`.
    tokio::time::advance(Duration::from_secs(6)).await;
    while matches!(list_changes(&shard, mapped)[..], [.., (Write(_), ..)]) {
        let change = Change::ChangeRange(ChangeRange {
            is_reserved: false,
            inode: filler,
            offset: 0,
            length_bytes: 1,
            is_hole_punched: true,
            is_size_extended: false,
            is_privilege_cleared: false,
        });
        shard.mutate::<Attributes>(change).unwrap();
    }
    assert!(matches!(
        list_changes(&shard, written)[..],
        [(Unknown { .. }, 0, Some(2))]
    ));
}

#[test]
fn forgotten_truncation_conflicts_with_an_append_unless_it_extends_the_file() {
    for (size_bytes, expected) in [(0, true), (4, true), (5, true), (6, false)] {
        let mut shard = TestShard::new(ShardId::ROOT);
        let inode = shard.create_file("file");
        for size_bytes in [5, size_bytes] {
            let change = Change::SetAttributes {
                request: SetAttributes {
                    inode,
                    size_bytes: Some(size_bytes),
                    ..SetAttributes::default()
                },
                is_lease_expired: true,
            };
            shard.mutate::<Attributes>(change).unwrap();
        }
        shard.restore_from_snapshot();
        let actual = [1, 2].map(|data_version| {
            let mut update = shard.build_update(inode, build_extent(SegmentId(1), 0, 0, 1), true);
            update.preconditions = vec![Precondition::RangesUnchanged(data_version)];
            let mut request = CommitWrites {
                shard: ShardId::ROOT,
                leases: Vec::new(),
                updates: vec![update],
            };
            !(shard.state.check_changed_ranges(SessionId(0), &mut request)).is_empty()
        });
        assert_eq!(actual, [expected, false], "size_bytes={size_bytes}");
    }
}

#[test]
fn forgotten_truncation_keeps_its_version_and_time() {
    for (first_version, last_size_bytes) in [(0, 0), (0, 3), (1 << 40, 0), (1 << 40, 3)] {
        let mut shard = TestShard::new(ShardId::ROOT);
        let inode = shard.create_file("file");
        shard.state.inodes.get_mut(&inode).unwrap().data_version = first_version;
        for (seconds, size_bytes) in (1..).zip([5, 4, last_size_bytes, 9]) {
            shard.term_time = Some(TermTime {
                term: 1,
                elapsed: Duration::from_secs(seconds),
            });
            let change = Change::SetAttributes {
                request: SetAttributes {
                    inode,
                    size_bytes: Some(size_bytes),
                    ..SetAttributes::default()
                },
                is_lease_expired: true,
            };
            shard.mutate::<Attributes>(change).unwrap();
        }
        shard.restore_from_snapshot();
        let actual = [1, 2, 3].map(|change_count| {
            let changes = shard.state.list_data_changes(&ListDataChanges {
                inode,
                data_version: first_version + change_count,
                mount_id: 2,
            });
            Vec::from_iter(
                (changes.iter())
                    .filter(|change| change.range.contains(&APPEND_RANGE.start))
                    .map(|change| change.proposal_time.map(|time| time.elapsed.as_secs())),
            )
        });
        assert_eq!(actual, [vec![Some(3)], vec![Some(3)], vec![]]);
    }
}

#[test]
fn snapshot_of_a_small_shard_keeps_few_changes() {
    let mut shard = TestShard::new(ShardId::ROOT);
    let inode = shard.create_file("file");
    let mut update = shard.build_update(inode, build_extent(SegmentId(1), 0, 0, 9), false);
    update.preconditions = vec![Precondition::DataVersion(0)];
    shard.state.rules_version = RulesVersion::V6;
    for data_version in 1..=5000 {
        shard.state.inodes.get_mut(&inode).unwrap().data_version = data_version;
        shard.state.record_update(&update, 0);
    }
    let rows = shard.state.list_snapshot_changes();
    assert_eq!(rows.len(), MIN_SNAPSHOT_ITEM_COUNT / 2);
    assert_eq!(rows.last().unwrap().0, (inode, 5000));
}
