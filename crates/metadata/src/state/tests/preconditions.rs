//! Changes that depend on what their mount has checked.

use shinglefs_protocol::file::{ExpectedEntry, RenameEntry, RenameMode, SetAttributes};

use super::*;

#[test]
fn rename_replaces_only_expected_target() {
    let mut shard = TestShard::new(ShardId::ROOT);
    let [source, target] = ["source", "target"].map(|name| shard.create_file(name));
    let failure = Err(FileError::PreconditionFailed.into());
    for (inode, expected) in [
        (None, failure.clone()),
        (Some(source), failure),
        (Some(target), Ok(())),
    ] {
        let mut change = shard.build_change(Operation::Rename(RenameEntry {
            source_parent: InodeId::ROOT,
            source_name: "source".into(),
            target_parent: InodeId::ROOT,
            target_name: "target".into(),
            mode: RenameMode::Replace,
        }));
        let (parent, name) = (InodeId::ROOT, "target".into());
        change.expected_entries = vec![ExpectedEntry {
            parent,
            name,
            inode,
        }];
        let actual = shard.mutate::<Attributes>(Change::Namespace(change));
        assert_eq!(actual.map(drop), expected);
    }
}

#[test]
fn change_of_mode_fails_after_change_of_group() {
    let mut shard = TestShard::new(ShardId::ROOT);
    let inode = shard.create_file("program");
    let checked = shard
        .state
        .inodes
        .get_attributes(inode)
        .unwrap()
        .permissions();
    let results = [(Some(0), None), (None, Some(0o2755))].map(|(gid, mode)| {
        let request = SetAttributes {
            inode,
            gid,
            mode,
            expected_permissions: Some(checked),
            ..SetAttributes::default()
        };
        let is_lease_expired = true;
        (shard.mutate::<Attributes>(Change::SetAttributes {
            request,
            is_lease_expired,
        }))
        .map(drop)
    });
    assert_eq!(results, [Ok(()), Err(FileError::PreconditionFailed.into())]);
}
