//! What a restore from the trash returns.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use shinglefs_protocol::file::ChangeRange;
use shinglefs_protocol::trash::{ListTrash, RestoreEntry, RestoreOptions};

use super::*;

fn collect_garbage(shard: &mut TestShard, horizon_ns: u64) {
    let garbage = Garbage {
        orphans: shard.state.orphans().iter().copied().collect(),
        trash_horizon_ns: Some(horizon_ns),
        ..Garbage::default()
    };
    shard.apply(Action::CollectGarbage(garbage)).unwrap();
    shard.restore_from_snapshot();
}

/// Restores the first entry of `parent`.
fn restore_entry(shard: &mut TestShard, parent: InodeId, options: RestoreOptions) {
    let entries = shard.state.list_trash(ListTrash {
        after: (parent, 0),
        is_one_directory: true,
    });
    let request = RestoreEntry {
        parent,
        time_ns: entries[0].time_ns,
        name: entries[0].name.clone(),
        options: (shard.rules_version >= RulesVersion::V8).then_some(options),
    };
    shard.time.seconds += 1;
    (shard.run_operation::<()>(Operation::Restore(request))).unwrap();
    shard.restore_from_snapshot();
}

#[test]
fn restore_returns_random_reservations_from_v8_unless_it_drops_them() {
    for seed in 0..24 {
        let mut generator = ChaCha8Rng::seed_from_u64(seed);
        let mut shard = TestShard::new(ShardId::ROOT);
        shard.rules_version = [RulesVersion::V7, RulesVersion::V8][usize::from(seed % 3 > 0)];
        let (inode, lease) = (shard.create_file("file"), shard.create_segment());
        for first_block in 0..30 {
            let (offset, length) = (
                generator.random_range(0..2000),
                generator.random_range(1..99),
            );
            if generator.random_bool(0.3) {
                let extent = build_extent(lease.segment, first_block, offset, length);
                shard.commit_extent(lease, inode, extent, false).unwrap();
                continue;
            }
            let is_reserved = generator.random_bool(0.8);
            let request = ChangeRange {
                inode,
                offset,
                length_bytes: length.into(),
                is_hole_punched: !is_reserved,
                is_size_extended: false,
                is_privilege_cleared: false,
                is_reserved,
            };
            (shard.mutate::<Attributes>(Change::ChangeRange(request))).unwrap();
        }
        let describe_file = |state: &ShardState| {
            let reservations = state.extents.reservations();
            let gaps = (0..2100).filter(|&at| reservations.count_bytes(inode, at..at + 1) == 0);
            let allocated_bytes = state.inodes.get_inode(inode).unwrap().allocated_bytes;
            (Vec::from_iter(gaps), allocated_bytes)
        };
        let mut expected = describe_file(&shard.state);
        if seed % 3 < 2 {
            let reserved_bytes = shard.state.extents.reservations().total_bytes();
            expected = (Vec::from_iter(0..2100), expected.1 - reserved_bytes);
        }
        shard.remove_entry(InodeId::ROOT, "file", false);
        collect_garbage(&mut shard, 0);
        assert_eq!(shard.state.extents.reservations().total_bytes(), 0);
        let options = RestoreOptions {
            drops_reservation: seed % 3 == 1,
            ..RestoreOptions::default()
        };
        restore_entry(&mut shard, InodeId::ROOT, options);
        assert_eq!(describe_file(&shard.state), expected, "seed={seed}");
        shard.remove_entry(InodeId::ROOT, "file", false);
        collect_garbage(&mut shard, 0);
        collect_garbage(&mut shard, i64::MAX as u64);
        assert_eq!(shard.state.trash.reservations.count_rows(), 0);
    }
}

#[test]
fn restored_directory_keeps_its_time_until_another_change() {
    let mut shard = TestShard::new(ShardId::ROOT);
    shard.rules_version = RulesVersion::V8;
    let entry = shard.create_inode(InodeId::ROOT, "directory", FileKind::Directory);
    let (directory, time) = (entry.unwrap().attributes.inode, shard.time);
    shard.time.seconds += 1;
    for name in ["a", "b"] {
        (shard.create_inode(directory, name, FileKind::Regular)).unwrap();
        shard.remove_entry(directory, name, false);
    }
    shard.remove_entry(InodeId::ROOT, "directory", true);
    collect_garbage(&mut shard, 0);
    let get_time = |shard: &TestShard, inode| {
        let attributes = shard.state.inodes.get_attributes(inode);
        attributes.unwrap().modification_time
    };
    let options = RestoreOptions {
        directory_time: Some(time),
        ..RestoreOptions::default()
    };
    restore_entry(&mut shard, InodeId::ROOT, options);
    assert_eq!(get_time(&shard, InodeId::ROOT), shard.time);
    restore_entry(&mut shard, directory, RestoreOptions::default());
    assert_eq!(get_time(&shard, directory), time);
    (shard.create_inode(directory, "c", FileKind::Regular)).unwrap();
    restore_entry(&mut shard, directory, RestoreOptions::default());
    assert_eq!(get_time(&shard, directory), shard.time);
}

#[test]
fn restore_returns_the_reservation_of_shared_bytes() {
    let mut shard = TestShard::new(ShardId::ROOT);
    shard.rules_version = RulesVersion::V8;
    let [source, inode] = ["source", "clone"].map(|name| shard.create_file(name));
    let lease = shard.create_segment();
    let extent = build_extent(lease.segment, 0, 0, 100);
    shard.commit_extent(lease, source, extent, false).unwrap();
    (shard.state.edit_extents()).share_extents(inode, vec![extent], 100);
    shard.state.edit_extents().reserve_range(inode, 40..150);
    shard.remove_entry(InodeId::ROOT, "clone", false);
    collect_garbage(&mut shard, 0);
    restore_entry(&mut shard, InodeId::ROOT, RestoreOptions::default());
    let extents = &shard.state.extents;
    let tables = [extents.overwrite_reservations(), extents.reservations()];
    assert_eq!(tables.map(|table| table.get_inode_bytes(inode)), [60, 50]);
}
