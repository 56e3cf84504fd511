//! Extents, segments and locks.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use shinglefs_allocation::get_next_epoch;
use shinglefs_protocol::LeaseEpoch;
use shinglefs_protocol::file::{ChangeRange, FileLock, LockMode, SetAttributes, SetLock};
use shinglefs_protocol::maintenance::{ExtentMove, ListLiveExtents, RelocateExtents};

use super::*;

/// The stripe and stripe offset of each byte of a file; `None` in a hole.
type ByteMap = Vec<Option<(StripeAddress, u32)>>;

fn list_bytes(extent: Extent) -> impl Iterator<Item = (usize, Option<(StripeAddress, u32)>)> {
    (0..extent.length_bytes).map(move |index| {
        (
            extent.file_offset as usize + index as usize,
            Some((extent.stripe, extent.stripe_offset + index)),
        )
    })
}

fn write_bytes(bytes: &mut ByteMap, extent: Extent) {
    bytes.resize(bytes.len().max(extent.end_offset() as usize), None);
    list_bytes(extent).for_each(|(offset, location)| bytes[offset] = location);
}

fn read_byte_map(state: &ShardState, inode: InodeId) -> ByteMap {
    let page = state.read_extent_page(inode, 0).unwrap();
    let mut bytes = vec![None; page.attributes.size_bytes as usize];
    page.extents
        .into_iter()
        .for_each(|extent| write_bytes(&mut bytes, extent));
    bytes
}

fn release_segment(shard: &mut TestShard, lease: SegmentLease, flushed_block_count: Option<u32>) {
    shard
        .mutate::<()>(Change::ReleaseSegment(ReleaseSegment {
            lease,
            flushed_block_count,
        }))
        .unwrap();
}

#[test]
fn writes_holes_and_stale_relocations_match_byte_model() {
    for seed in 0..60 {
        println!("seed {seed}");
        let mut generator = ChaCha8Rng::seed_from_u64(seed);
        let mut shard = TestShard::new(ShardId::ROOT);
        shard.rules_version =
            [RulesVersion::V7, RulesVersion::V8][usize::from(seed % 2 == 1 || seed >= 40)];
        shard.max_removed_extent_count =
            (seed >= 20).then_some(1 + seed as u32 % if seed < 50 { 3 } else { 30 });
        let mut files =
            BTreeMap::from(["a", "b"].map(|name| (shard.create_file(name), ByteMap::new())));
        let mut lease = shard.create_segment();
        let mut listed_extents = Vec::new();
        for step in 0..500 {
            let inode = *files.keys().nth(generator.random_range(0..2)).unwrap();
            let bytes = files.get_mut(&inode).unwrap();
            let max_length = if seed >= 40 && step % 8 == 0 { 400 } else { 30 };
            let (offset, length) = (
                generator.random_range(0..1000),
                generator.random_range(1..max_length),
            );
            let mut extent = build_extent(lease.segment, step % 2, offset, length);
            extent.stripe_offset = offset as u32;
            match generator.random_range(0..60) {
                0 => {
                    let request = SetAttributes {
                        inode,
                        size_bytes: Some(offset),
                        ..SetAttributes::default()
                    };
                    shard
                        .mutate::<Attributes>(Change::SetAttributes {
                            request,
                            is_lease_expired: false,
                        })
                        .unwrap();
                    bytes.resize(offset as usize, None);
                }
                1..4 => {
                    let request = ChangeRange {
                        is_reserved: false,
                        inode,
                        offset,
                        length_bytes: length.into(),
                        is_hole_punched: true,
                        is_size_extended: false,
                        is_privilege_cleared: false,
                    };
                    shard
                        .mutate::<Attributes>(Change::ChangeRange(request))
                        .unwrap();
                    bytes
                        .iter_mut()
                        .skip(offset as usize)
                        .take(length as usize)
                        .for_each(|byte| *byte = None);
                }
                4..6 => {
                    listed_extents = shard.state.list_live_extents(&ListLiveExtents {
                        segment: lease.segment,
                        after: None,
                    });
                    shard
                        .apply(Action::SealSegments(vec![lease.segment]))
                        .unwrap();
                    lease = shard.create_segment();
                    shard.restore_from_snapshot();
                }
                6..20 if !listed_extents.is_empty() => {
                    let live = listed_extents.swap_remove(0);
                    let (inode, source) = (live.inode, live.extent);
                    let destination =
                        build_extent(lease.segment, 2, source.file_offset, source.length_bytes);
                    let request = RelocateExtents {
                        shard: ShardId::ROOT,
                        leases: vec![lease],
                        moves: vec![ExtentMove {
                            inode,
                            source,
                            destination,
                        }],
                        skips_shared_bytes: None,
                    };
                    let bytes = files.get_mut(&inode).unwrap();
                    let mut expected_bytes = 0;
                    for ((offset, old), (_, new)) in list_bytes(source).zip(list_bytes(destination))
                    {
                        if bytes.get(offset) == Some(&old) {
                            bytes[offset] = new;
                            expected_bytes += 1;
                        }
                    }
                    assert_eq!(
                        shard.mutate::<u64>(Change::RelocateExtents(request)),
                        Ok(expected_bytes)
                    );
                }
                20..24 => {
                    shard
                        .commit_extent(
                            lease,
                            inode,
                            Extent {
                                file_offset: 0,
                                ..extent
                            },
                            true,
                        )
                        .unwrap();
                    write_bytes(
                        bytes,
                        Extent {
                            file_offset: bytes.len() as u64,
                            ..extent
                        },
                    );
                }
                _ => {
                    shard.commit_extent(lease, inode, extent, false).unwrap();
                    write_bytes(bytes, extent);
                }
            }
            if step % 16 == 0 {
                shard.delete_orphans();
            }
            shard.check_invariants();
            for (inode, bytes) in &files {
                assert_eq!(read_byte_map(&shard.state, *inode), *bytes);
            }
        }
        shard
            .apply(Action::SealSegments(vec![lease.segment]))
            .unwrap();
        for name in ["a", "b"] {
            shard.remove_entry(InodeId::ROOT, name, false);
        }
        while !shard.state.orphans().is_empty() || shard.state.extents.has_discarded_extents() {
            let extent_count = shard.state.extents.count_extents();
            shard.delete_orphans();
            shard.check_invariants();
            let removed_count = (extent_count - shard.state.extents.count_extents()) as u32;
            // A discard also clips the first extent of each file.
            assert!(
                shard
                    .max_removed_extent_count
                    .is_none_or(|count| removed_count <= count + 2)
            );
            assert!(shard.state.orphans().is_empty());
        }
        assert!(shard.state.segments.rows().is_empty());
        assert!(
            shard
                .state
                .segments
                .zone_tasks()
                .values()
                .all(|task| *task == ZoneTask::Reset)
        );
    }
}

#[test]
fn shared_segment_takes_commits_of_each_grantee_until_it_is_sealed() {
    let mut shard = TestShard::new(ShardId::ROOT);
    let inode = shard.create_file("file");
    let first_lease = shard.create_segment();
    let segments = vec![first_lease.segment];
    let extent = build_extent(first_lease.segment, 0, 0, 10);
    let lease_lost = Err(Error::LeaseLost {
        segments: segments.clone(),
    });
    shard
        .commit_extent(first_lease, inode, extent, false)
        .unwrap();
    shard
        .apply(Action::EndSessions(vec![shard.session]))
        .unwrap();
    shard.session = shard.open_session();
    assert_eq!(
        shard.commit_extent(first_lease, inode, extent, false),
        lease_lost
    );
    let lease = SegmentLease {
        session: Some(shard.session),
        ..first_lease
    };
    shard.commit_extent(lease, inode, extent, false).unwrap();
    shard.apply(Action::SealSegments(segments)).unwrap();
    assert_eq!(shard.commit_extent(lease, inode, extent, false), lease_lost);
}

#[test]
fn commit_fails_after_lease_transfer_or_session_end() {
    let mut shard = TestShard::new(ShardId::ROOT);
    let inode = shard.create_file("file");
    let old_lease = shard.create_exclusive_segment();
    let extent = build_extent(old_lease.segment, 0, 0, 10);
    shard
        .commit_extent(old_lease, inode, extent, false)
        .unwrap();
    release_segment(&mut shard, old_lease, Some(2));
    let lease = SegmentLease {
        epoch: get_next_epoch(old_lease.epoch, shard.term).unwrap(),
        ..old_lease
    };
    let acquired: AcquiredSegment = shard.mutate(Change::ResumeSegment(lease)).unwrap();
    assert_eq!(acquired.committed_block_count, 2);
    let expected = Err(Error::LeaseLost {
        segments: vec![lease.segment],
    });
    assert_eq!(
        shard.commit_extent(old_lease, inode, extent, false),
        expected
    );

    let holder = std::mem::replace(&mut shard.session, SessionId(0));
    shard.session = shard.open_session();
    assert_eq!(shard.commit_extent(lease, inode, extent, false), expected);
    shard.apply(Action::EndSessions(vec![holder])).unwrap();
    assert_eq!(
        shard.state.segments.rows()[&lease.segment].state,
        SegmentState::Sealed
    );
    assert!(
        shard
            .state
            .segments
            .zone_tasks()
            .values()
            .eq(&[ZoneTask::Finish; 3])
    );
}

#[test]
fn dead_pooled_segment_is_freed_only_if_mostly_written() {
    let mut shard = TestShard::new(ShardId::ROOT);
    for (flushed_block_count, is_kept) in [(10, true), (200, false)] {
        let lease = shard.create_exclusive_segment();
        release_segment(&mut shard, lease, Some(flushed_block_count));
        assert_eq!(
            shard.state.segments.rows().contains_key(&lease.segment),
            is_kept
        );
    }
}

#[test]
fn epochs_of_different_terms_never_coincide() {
    let list_epochs = |term| {
        std::iter::successors(get_next_epoch(LeaseEpoch(0), term), move |epoch| {
            get_next_epoch(*epoch, term)
        })
    };
    assert_eq!(list_epochs(1).count(), 1024);
    assert!(list_epochs(1).last() < list_epochs(2).next());
}

#[test]
fn command_has_no_effect_in_another_term() {
    let mut shard = TestShard::new(ShardId::ROOT);
    let action = Action::EndSessions(vec![shard.session]);
    let command = Command {
        term: 1,
        time: shard.time,
        memory_cap_bytes: u64::MAX,
        max_removed_extent_count: None,
        rules_version: Some(Default::default()),
        is_usage_unconfirmed: false,
        term_time: None,
        action,
    };
    assert!(matches!(
        shard.state.apply(2, command),
        Err(Refusal::Failed(Error::Unavailable { .. }))
    ));
    assert_eq!(shard.state.sessions.list_sessions(), [shard.session]);
}

#[test]
fn random_locks_match_byte_model_and_end_with_their_session() {
    let mut generator = ChaCha8Rng::seed_from_u64(1);
    let mut shard = TestShard::new(ShardId::ROOT);
    let inode = shard.create_file("file");
    let sessions = [shard.session, shard.open_session(), shard.open_session()];
    let mut modes = [[LockMode::Unlocked; 24]; 3];
    for _ in 0..5000 {
        let index = generator.random_range(0..3);
        let first = generator.random_range(0..20);
        let last = first + generator.random_range(0..5);
        let mode = [
            LockMode::Shared,
            LockMode::Exclusive,
            LockMode::Unlocked,
            LockMode::Unlocked,
        ][generator.random_range(0..4)];
        let mut others = (0..3)
            .filter(|other| *other != index)
            .flat_map(|other| &modes[other][first..=last]);
        let is_conflict = others.any(|held| {
            ![*held, mode].contains(&LockMode::Unlocked)
                && [*held, mode].contains(&LockMode::Exclusive)
        });
        let lock = FileLock {
            is_flock: false,
            owner: 1,
            pid: 1,
            mode,
            first_offset: first as u64,
            last_offset: last as u64,
        };
        shard.session = sessions[index];
        let result = shard
            .mutate::<Option<Attributes>>(Change::SetLock(SetLock { inode, lock }))
            .map(drop);
        assert_eq!(
            result.err(),
            is_conflict.then_some(FileError::LockConflict.into())
        );
        if !is_conflict {
            modes[index][first..=last].fill(mode);
        }
        assert_eq!(
            shard.state.locks.find_lock_conflict(
                SessionId(0),
                inode,
                FileLock {
                    is_flock: true,
                    ..lock
                }
            ),
            None
        );
    }
    shard.restore_from_snapshot();
    assert!(shard.state.locks.list_held_locks(None).next().is_some());
    shard.apply(Action::EndSessions(sessions.to_vec())).unwrap();
    assert!(shard.state.sessions.clone().into_rows().results.is_empty());
    assert_eq!(shard.state.locks.estimate_memory_bytes(), 0);
}

/// The shortest of several runs excludes preemptions.
fn measure_duration(run: &dyn Fn()) -> std::time::Duration {
    let durations = (0..20).map(|_| {
        let start_time = std::time::Instant::now();
        run();
        start_time.elapsed()
    });
    durations.min().unwrap()
}

#[test]
fn partial_truncation_takes_less_time_than_listing_its_extents() {
    const EXTENT_COUNT: u64 = 1_000_000;
    let mut shard = TestShard::new(ShardId::ROOT);
    let (inode, lease) = (shard.create_file("file"), shard.create_segment());
    let state = &mut shard.state;
    for index in 0..EXTENT_COUNT {
        let length_bytes = 1 + index as u32 % 3;
        state.edit_extents().map_extent(
            inode,
            build_extent(lease.segment, 0, 4 * index, length_bytes),
        );
    }
    state.removal_budget = 0;
    state.edit_extents().unmap_range(inode, 1001..9001);
    let listing =
        measure_duration(&|| assert!(state.extents.list_extents(inode, 0..u64::MAX).count() > 0));
    let truncation = measure_duration(&|| {
        let mut state = state.clone();
        state.edit_extents().unmap_range(inode, 5..u64::MAX);
        let file = state.inodes.get_inode(inode).unwrap();
        assert_eq!((file.extent_count, file.allocated_bytes), (2, 2));
    });
    assert!(
        truncation * 2 < listing,
        "{truncation:?} against {listing:?}"
    );
}

#[test]
fn overwrite_of_many_extents_equals_their_single_removals_and_takes_less_time() {
    const SIZE_BYTES: u64 = 200_000;
    let mut generator = ChaCha8Rng::seed_from_u64(1);
    let mut shard = TestShard::new(ShardId::ROOT);
    let inodes = ["a", "b", "c"].map(|name| shard.create_file(name));
    let segments = [(); 3].map(|()| shard.create_segment().segment);
    for inode in inodes {
        for offset in (0..SIZE_BYTES).step_by(4) {
            let segment = match offset % 1000 {
                0 => SegmentId::for_lost_bytes(ShardId::ROOT),
                _ => segments[generator.random_range(0..3)],
            };
            shard
                .state
                .edit_extents()
                .map_extent(inode, build_extent(segment, 0, offset, 3));
        }
    }
    shard.state.removal_budget = 0;
    shard
        .state
        .edit_extents()
        .unmap_range(inodes[1], 1001..9001);
    let overwrite_range = |rules_version, offset, length_bytes| {
        let mut state = ShardState {
            rules_version,
            ..shard.state.clone()
        };
        state.edit_extents().map_extent(
            inodes[1],
            build_extent(segments[0], 1, offset, length_bytes),
        );
        state
    };
    let describe_state = |state: ShardState| {
        (
            inodes.map(|inode| Vec::from_iter(state.extents.list_extents(inode, 0..u64::MAX))),
            Vec::from_iter(
                state
                    .extents
                    .clone()
                    .into_rows()
                    .segment_index
                    .iter_from(Default::default()),
            ),
            (
                state.extents.count_extents(),
                state.extents.clone().into_rows().segment_index.len(),
            ),
            state.inodes.get_inode(inodes[1]).cloned(),
            segments.map(|segment| state.segments.rows()[&segment].live_bytes),
            state.segments.counters(),
        )
    };
    for _ in 0..20 {
        let (offset, length_bytes) = (
            generator.random_range(0..10_000),
            generator.random_range(1..3000),
        );
        let [expected, actual] = [RulesVersion::V3, RulesVersion::V4]
            .map(|version| describe_state(overwrite_range(version, offset, length_bytes)));
        assert!(
            actual == expected,
            "offset={offset} length_bytes={length_bytes}"
        );
    }
    let [single, bulk] = [RulesVersion::V3, RulesVersion::V4].map(|version| {
        measure_duration(&|| drop(overwrite_range(version, 1, SIZE_BYTES as u32 / 2)))
    });
    println!("{bulk:?} against {single:?}");
    assert!(bulk * 2 < single);
}

/// K24.
#[test]
fn overwrite_removes_no_more_extents_than_its_budget() {
    const REMOVAL_BUDGET: usize = 100;
    let mut shard = TestShard::new(ShardId::ROOT);
    let (inode, segment) = (shard.create_file("a"), shard.create_segment().segment);
    for offset in (0..4000).step_by(4) {
        shard
            .state
            .edit_extents()
            .map_extent(inode, build_extent(segment, 0, offset, 3));
    }
    let old_count = shard.state.extents.count_extents();
    (shard.state.rules_version, shard.state.removal_budget) = (RulesVersion::V8, REMOVAL_BUDGET);
    shard
        .state
        .edit_extents()
        .map_extent(inode, build_extent(segment, 1, 0, 4000));
    let removed_count = old_count + 1 - shard.state.extents.count_extents();
    assert!(
        removed_count <= REMOVAL_BUDGET,
        "removed_count={removed_count} exceeds removal_budget={REMOVAL_BUDGET}"
    );
}

/// K24.
#[test]
fn overwrite_of_a_whole_file_keeps_the_earlier_extents_of_its_commit() {
    let mut shard = TestShard::new(ShardId::ROOT);
    (shard.rules_version, shard.max_removed_extent_count) = (RulesVersion::V8, Some(3));
    let (inode, lease) = (shard.create_file("a"), shard.create_segment());
    for offset in (0..40).step_by(4) {
        let extent = build_extent(lease.segment, 0, offset, 3);
        shard.commit_extent(lease, inode, extent, false).unwrap();
    }
    let [tail, head] =
        [(1, 50), (2, 0)].map(|(block, offset)| build_extent(lease.segment, block, offset, 40));
    let mut update = shard.build_update(inode, tail, false);
    update.extents.push(head);
    let request = CommitWrites {
        shard: ShardId::ROOT,
        leases: vec![lease],
        updates: vec![update],
    };
    let results = shard.mutate::<Vec<Result<Attributes, FileError>>>(Change::CommitWrites(request));
    assert_eq!(results.unwrap()[0].unwrap().allocated_bytes, 80);
    while shard.state.extents.has_discarded_extents() {
        shard.check_invariants();
        let extents = Vec::from_iter(shard.state.extents.list_extents(inode, 20..60));
        assert_eq!(extents, [head, tail]);
        shard.delete_orphans();
    }
    assert_eq!(shard.state.extents.count_extents(), 2);
}
