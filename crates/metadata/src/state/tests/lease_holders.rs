use std::ops::Range;

use shinglefs_protocol::file::{ChangeRange, FileLock, LockMode, SetAttributes, SetLock};
use shinglefs_protocol::range_lease::{
    ChangedRanges, FindChangedRanges, LeaseMode, ListNewerRanges,
};

use super::*;

/// Returns a file with 100 bytes, and an expired session that was its holder.
fn expire_holder(shard: &mut TestShard) -> (InodeId, SessionId) {
    let (inode, holder) = (shard.create_file("file"), shard.open_session());
    let (added, removed) = (vec![(inode, holder)], Vec::new());
    (shard.apply(Action::ChangeLeaseHolders(HolderChanges { added, removed }))).unwrap();
    write_range(shard, inode, 0..100);
    punch_hole(shard, inode, 90..95);
    shard.apply(Action::EndSessions(vec![holder])).unwrap();
    (inode, holder)
}

fn write_range(shard: &mut TestShard, inode: InodeId, range: Range<u64>) {
    let lease = shard.create_segment();
    let extent = build_extent(
        lease.segment,
        0,
        range.start,
        (range.end - range.start) as u32,
    );
    shard.commit_extent(lease, inode, extent, false).unwrap();
}

fn punch_hole(shard: &mut TestShard, inode: InodeId, range: Range<u64>) {
    let request = ChangeRange {
        inode,
        offset: range.start,
        length_bytes: range.end - range.start,
        is_hole_punched: true,
        is_size_extended: false,
        is_privilege_cleared: false,
        is_reserved: false,
    };
    shard
        .mutate::<Attributes>(Change::ChangeRange(request))
        .unwrap();
}

fn find_changes(shard: &TestShard, (inode, session): (InodeId, SessionId)) -> ChangedRanges {
    let request = FindChangedRanges {
        inode,
        session,
        mode: LeaseMode::Write,
        ranges: vec![5..45, 60..10_000],
    };
    shard
        .state
        .lease_holders
        .find_changed_ranges(&shard.state.inodes, &shard.state.extents, &request)
        .unwrap()
}

#[test]
fn expired_holder_learns_exactly_the_later_changes_after_a_snapshot() {
    let mut shard = TestShard::new(ShardId::ROOT);
    let holder @ (inode, _) = expire_holder(&mut shard);
    assert_eq!(find_changes(&shard, holder).ranges, []);
    write_range(&mut shard, inode, 0..10);
    punch_hole(&mut shard, inode, 40..50);
    punch_hole(&mut shard, inode, 200..300);
    shard.restore_from_snapshot();
    let actual = find_changes(&shard, holder);
    assert_eq!(
        (actual.ranges, actual.is_exact),
        (vec![5..10, 40..45, 200..300], true)
    );
}

#[test]
fn later_write_is_not_joined_with_an_extent_from_before_the_expiry() {
    let mut shard = TestShard::new(ShardId::ROOT);
    let holder @ (inode, _) = expire_holder(&mut shard);
    write_range(&mut shard, inode, 100..110);
    write_range(&mut shard, inode, 110..120);
    let segment = shard.create_segment().segment;
    for source in Vec::from_iter(shard.state.extents.list_extents(inode, 95..120)) {
        let mut copy = build_extent(segment, 0, source.file_offset, source.length_bytes);
        copy.stripe_offset = source.file_offset as u32;
        let origin = shard.state.extents.get_origin(inode, &source);
        shard
            .state
            .edit_extents()
            .map_extent_with_origin(inode, copy, origin);
    }
    assert_eq!(
        find_changes(&shard, holder).ranges,
        Vec::from_iter(Some(100..120))
    );
    assert_eq!(shard.state.extents.list_extents(inode, 95..120).count(), 2);
}

#[test]
fn many_holes_widen_the_changes_of_an_expired_holder_without_hiding_one() {
    let mut shard = TestShard::new(ShardId::ROOT);
    let holder @ (inode, _) = expire_holder(&mut shard);
    let offsets = (1000..5400).step_by(4);
    (offsets.clone()).for_each(|offset| punch_hole(&mut shard, inode, offset..offset + 1));
    let actual = find_changes(&shard, holder);
    assert!(
        offsets
            .into_iter()
            .all(|offset| actual.ranges.iter().any(|range| range.contains(&offset)))
    );
    assert_eq!((actual.ranges.len(), actual.is_exact), (1024, false));
}

#[test]
fn record_of_expired_holder_ends_with_the_next_close_of_its_mount() {
    let mut shard = TestShard::new(ShardId::ROOT);
    let holder @ (inode, _) = expire_holder(&mut shard);
    let (added, removed) = (Vec::new(), vec![(inode, shard.session)]);
    (shard.apply(Action::ChangeLeaseHolders(HolderChanges { added, removed }))).unwrap();
    let actual = find_changes(&shard, holder);
    assert_eq!(
        (actual.ranges, actual.is_exact),
        (vec![5..45, 60..10_000], false)
    );
    assert_eq!(shard.state.lease_holders.count_rows(), 0);
}

#[test]
fn truncation_is_listed_also_for_versions_above_32_bits() {
    let mut shard = TestShard::new(ShardId::ROOT);
    let inode = shard.create_file("file");
    let data_version = (1 << 40) + 5;
    shard
        .state
        .inodes
        .find_inode_mut(inode)
        .unwrap()
        .data_version = data_version;
    let request = SetAttributes {
        inode,
        size_bytes: Some(0),
        ..SetAttributes::default()
    };
    let is_lease_expired = true;
    (shard.mutate::<Attributes>(Change::SetAttributes {
        request,
        is_lease_expired,
    }))
    .unwrap();
    write_range(&mut shard, inode, 0..10);
    let actual = [data_version, data_version + 1].map(|data_version| {
        let request = ListNewerRanges {
            inode,
            data_version,
            offset: 0,
        };
        let reply = list_newer_ranges(&shard.state.inodes, &shard.state.extents, &request).unwrap();
        (reply.ranges.len(), reply.truncated_size_bytes)
    });
    assert_eq!(actual, [(1, Some(10)), (1, None)]);
}

#[test]
fn replacement_moves_the_locks_once_and_refuses_the_old_session() {
    let mut shard = TestShard::new(ShardId(0));
    let (inode, old_session) = (shard.create_file("file"), shard.session);
    let lock = FileLock::for_whole_file(true, 5, LockMode::Exclusive);
    let set_lock = |shard: &mut TestShard| {
        let change = Change::SetLock(SetLock { inode, lock });
        let id = shard.create_request_id();
        shard.apply(Action::Mutate(id, change))
    };
    set_lock(&mut shard).unwrap();
    let mut replace_sessions = || {
        let action = Action::ReplaceSessions {
            mount_id: 2,
            predecessor_ids: vec![1],
            hash_seed: 7,
        };
        match shard.apply(action) {
            Ok(Applied::SessionsReplaced { session, ended }) => (session, ended),
            response => panic!("unexpected response {response:?}"),
        }
    };
    let (session, ended) = replace_sessions();
    assert_eq!(ended, [old_session]);
    assert_eq!(replace_sessions(), (session, Vec::new()));
    let locks = Vec::from_iter(shard.state.locks.list_held_locks(None));
    assert_eq!(locks, [(inode, (session, lock))]);
    assert!(set_lock(&mut shard).is_err());
}
