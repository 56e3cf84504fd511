//! The scan of a new quota tree beside transactions.

use shinglefs_protocol::file::EntryTarget;
use shinglefs_protocol::quota::{ChangeQuota, QuotaChange, QuotaSubject};

use super::*;
use crate::transaction::{FinishTransaction, PrepareTransaction, Step};

#[test]
fn scan_includes_a_prepared_entry_of_an_empty_directory() {
    let mut root = TestShard::new(ShardId::ROOT);
    let (shard, inode) = (ShardId::ROOT, InodeId::new(ShardId(1), 7));
    let transaction = TransactionId {
        coordinator: ShardId(1),
        term: 1,
        sequence: 1,
    };
    let steps = vec![Step::SetEntry {
        parent: InodeId::ROOT,
        name: "moved".into(),
        expected: None,
        target: Some(EntryTarget {
            inode,
            kind: FileKind::Regular,
        }),
    }];
    let prepare = PrepareTransaction {
        shard,
        transaction,
        mount_id: 1,
        steps,
    };
    let Ok(Applied::Prepared(vote)) = root.apply(Action::Prepare(prepare)) else {
        panic!("a prepare must yield a vote");
    };
    let change = ChangeQuota {
        subject: QuotaSubject::Directory(InodeId::ROOT),
        change: QuotaChange::Set {
            bytes: Some(1000),
            inode_count: None,
        },
    };
    root.apply(Action::Quota(QuotaAction::Change(change)))
        .unwrap();
    assert!(root.state.list_unassigned_inodes(10).is_empty());

    let finish = FinishTransaction {
        shard,
        transaction,
        committed_sequence: Some(vote.intent_sequence),
    };
    root.apply(Action::Finish(finish)).unwrap();
    let scans = root.state.list_unassigned_inodes(10).into_iter();
    assert_eq!(
        Vec::from_iter(scans.flat_map(|(_, inodes)| inodes)),
        [inode]
    );
}
