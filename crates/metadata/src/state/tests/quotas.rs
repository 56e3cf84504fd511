//! The scan of a new quota tree beside transactions.

use shinglefs_protocol::file::{CreateLink, EntryTarget};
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

#[test]
fn logged_link_above_an_inode_quota_keeps_the_result_of_its_release() {
    for (rules_version, expected) in [
        (RulesVersion::V1, None),
        (RulesVersion::V2, None),
        (RulesVersion::V3, Some(FileError::QuotaExceeded.into())),
    ] {
        let mut shard = TestShard::new(ShardId::ROOT);
        shard.rules_version = rules_version;
        let request = CreateInode {
            handle_sequence: Some(1),
            ..build_create(InodeId::ROOT, "", FileKind::Regular)
        };
        let created: CreatedEntry = shard.run_operation(Operation::Create(request)).unwrap();
        let change = ChangeQuota {
            subject: QuotaSubject::User(created.attributes.uid),
            change: QuotaChange::Set {
                bytes: None,
                inode_count: Some(0),
            },
        };
        shard
            .apply(Action::Quota(QuotaAction::Change(change)))
            .unwrap();
        let link = Operation::Link(CreateLink {
            parent: InodeId::ROOT,
            name: "file".into(),
            inode: created.attributes.inode,
        });
        let actual = shard.run_operation::<CreatedEntry>(link).err();
        assert_eq!(actual, expected, "{rules_version:?}");
    }
}
