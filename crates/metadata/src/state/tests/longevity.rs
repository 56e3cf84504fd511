//! The prediction of long-lived extents from the age of the data that they replace.

use shinglefs_protocol::file::{RenameEntry, RenameMode, SetAttributes};
use shinglefs_protocol::maintenance::ListLiveExtents;

use super::*;

/// Writes 1,000 bytes to a segment of their own.
fn write_data(shard: &mut TestShard, inode: InodeId) -> SegmentId {
    let lease = shard.create_segment();
    let extent = build_extent(lease.segment, 0, 0, 1000);
    shard.commit_extent(lease, inode, extent, false).unwrap();
    lease.segment
}

fn replace_file(shard: &mut TestShard, name: &'static str) -> (InodeId, SegmentId) {
    let inode = shard.create_file("temporary");
    let segment = write_data(shard, inode);
    let request = RenameEntry {
        source_parent: InodeId::ROOT,
        source_name: "temporary".into(),
        target_parent: InodeId::ROOT,
        target_name: name.into(),
        mode: RenameMode::Replace,
    };
    (shard.run_operation::<Attributes>(Operation::Rename(request))).unwrap();
    shard.delete_orphans();
    (inode, segment)
}

fn is_long_lived(shard: &TestShard, segment: SegmentId) -> bool {
    let request = ListLiveExtents {
        segment,
        after: None,
    };
    shard.state.list_live_extents(&request)[0].is_long_lived
}

/// Returns a shard of four files, and the inode and segment of the oldest, which is named "a".
fn create_shard() -> (TestShard, InodeId, SegmentId) {
    let mut shard = TestShard::new(ShardId::ROOT);
    let [(inode, segment), ..] = ["a", "b", "c", "d"].map(|name| replace_file(&mut shard, name));
    (shard, inode, segment)
}

#[test]
fn renamed_file_is_long_lived_only_if_it_replaces_old_data() {
    let (mut shard, old_inode, old_segment) = create_shard();
    let mode = shard.state.inodes.get_attributes(old_inode).unwrap().mode;
    assert!(is_long_lived(&shard, old_segment));
    let (inode, segment) = replace_file(&mut shard, "a");
    shard.restore_from_snapshot();
    assert!(is_long_lived(&shard, segment));
    assert_eq!(shard.state.inodes.get_attributes(inode).unwrap().mode, mode);
    for name in ["a", "new"] {
        let (_, segment) = replace_file(&mut shard, name);
        assert!(!is_long_lived(&shard, segment), "name={name}");
    }
}

#[test]
fn rewritten_file_is_long_lived_only_if_truncation_drops_old_data() {
    let (mut shard, inode, _) = create_shard();
    for is_expected in [true, false] {
        let request = SetAttributes {
            inode,
            size_bytes: Some(0),
            mode: Some(0o600),
            ..SetAttributes::default()
        };
        let change = Change::SetAttributes {
            request,
            is_lease_expired: true,
        };
        assert_eq!(shard.mutate::<Attributes>(change).unwrap().mode, 0o600);
        let segment = write_data(&mut shard, inode);
        assert_eq!(is_long_lived(&shard, segment), is_expected);
    }
}
