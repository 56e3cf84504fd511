//! The changes of file data that a replica remembers.

use std::time::Duration;

use shinglefs_protocol::data_changes::{DataChangeKind, ListDataChanges};
use shinglefs_protocol::file::SetAttributes;

use super::*;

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
