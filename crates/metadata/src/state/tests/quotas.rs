//! The scan of a new quota tree beside transactions.

use shinglefs_protocol::file::{CreateLink, EntryTarget, RenameEntry, RenameMode};
use shinglefs_protocol::quota::{ChangeQuota, QuotaChange, QuotaSubject};
use shinglefs_protocol::trash::RestoreEntry;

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

/// Returns a file that has lost its link in a quota tree, and has another in the root.
fn unlink_file_from_tree(shard: &mut TestShard) -> InodeId {
    let inode = shard.create_file("file");
    let created = shard.create_inode(InodeId::ROOT, "tree", FileKind::Directory);
    let (parent, name) = (created.unwrap().attributes.inode, "link".into());
    let link = Operation::Link(CreateLink {
        parent,
        name,
        inode,
    });
    shard.run_operation::<CreatedEntry>(link).unwrap();
    let change = ChangeQuota {
        subject: QuotaSubject::Directory(parent),
        change: QuotaChange::Set {
            bytes: None,
            inode_count: None,
        },
    };
    for action in [
        QuotaAction::Change(change),
        QuotaAction::AssignTree(TreeId(1), vec![inode]),
    ] {
        shard.apply(Action::Quota(action)).unwrap();
    }
    shard.remove_entry(parent, "link", false);
    inode
}

#[test]
fn link_search_survives_a_snapshot_and_is_repeated_after_a_rename() {
    let mut shard = TestShard::new(ShardId::ROOT);
    let inode = unlink_file_from_tree(&mut shard);
    shard.restore_from_snapshot();
    for (is_renamed, expected) in [(true, TreeId(1)), (false, TreeId::NONE)] {
        let mut searches = shard.state.tree_scans.list_link_searches(1);
        let links = find_links(
            &shard.state.directories,
            &shard.state.inodes.usage,
            &[inode],
            Default::default(),
        )
        .links;
        searches[0].trees = links.into_iter().map(|(_, tree)| tree).collect();
        if is_renamed {
            let rename = RenameEntry {
                source_parent: InodeId::ROOT,
                source_name: "file".into(),
                target_parent: InodeId::ROOT,
                target_name: "renamed".into(),
                mode: RenameMode::Replace,
            };
            shard
                .run_operation::<Attributes>(Operation::Rename(rename))
                .unwrap();
        }
        let action = QuotaAction::FinishLinkSearches {
            started_scan_count: shard.state.tree_scans.started_scan_count(),
            searches,
        };
        shard.apply(Action::Quota(action)).unwrap();
        assert_eq!(shard.state.inodes.usage.get_tree(inode), expected);
        assert_eq!(shard.state.tree_scans.has_link_search(inode), is_renamed);
    }
    shard.restore_from_snapshot();
}

#[test]
fn unlink_and_restore_correct_the_tree_only_from_v4() {
    for (rules_version, expected) in [
        (RulesVersion::V3, (false, TreeId(1))),
        (RulesVersion::V4, (true, TreeId::NONE)),
    ] {
        let mut shard = TestShard::new(ShardId::ROOT);
        shard.rules_version = rules_version;
        let inode = unlink_file_from_tree(&mut shard);
        shard.time.seconds += 1;
        shard.remove_entry(InodeId::ROOT, "file", false);
        let request = RestoreEntry {
            parent: InodeId::ROOT,
            name: "file".into(),
            time_ns: shard.time.to_nanoseconds() as u64,
            options: None,
        };
        shard
            .run_operation::<()>(Operation::Restore(request))
            .unwrap();
        let state = &shard.state;
        assert_eq!(
            (
                state.tree_scans.has_link_search(inode),
                state.inodes.usage.get_tree(inode)
            ),
            expected
        );
        shard.restore_from_snapshot();
    }
}
