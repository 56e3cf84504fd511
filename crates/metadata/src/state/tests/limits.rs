//! Malformed requests, limits, inheritance and paging.

use std::collections::BTreeSet;

use shinglefs_protocol::file::{
    CreateLink, MAX_FILE_SIZE_BYTES, MAX_LINK_COUNT, MAX_XATTR_BYTES, ReadDirectory, SetAttributes,
    SetXattr, XattrPrecondition,
};

use super::*;
use crate::state::tables::directories::Entry;

#[test]
fn create_rejects_invalid_names_and_parents() {
    let mut shard = TestShard::new(ShardId::ROOT);
    let file = shard.create_file("file");
    let long_name = "x".repeat(256);
    for (parent, name, expected) in [
        (InodeId::ROOT, "", FileError::InvalidArgument),
        (InodeId::ROOT, "..", FileError::InvalidArgument),
        (InodeId::ROOT, "a/b", FileError::InvalidArgument),
        (InodeId::ROOT, &long_name, FileError::NameTooLong),
        (file, "a", FileError::NotDirectory),
        (InodeId(99), "a", FileError::StaleInode),
    ] {
        assert_eq!(
            shard.create_inode(parent, name, FileKind::Regular),
            Err(expected.into())
        );
    }
}

#[test]
fn commit_rejects_extents_outside_their_segment_or_the_size_limit() {
    let mut shard = TestShard::new(ShardId::ROOT);
    let inode = shard.create_file("file");
    let (lease, unlisted_lease) = (shard.create_segment(), shard.create_segment());
    let valid = build_extent(lease.segment, 0, 0, 4080);
    let stripe = valid.stripe;
    for extent in [
        Extent {
            length_bytes: 0,
            ..valid
        },
        Extent {
            stripe_offset: 1,
            ..valid
        },
        Extent {
            stripe_offset: u32::MAX,
            ..valid
        },
        Extent {
            stripe: StripeAddress {
                first_block: COLUMN_BLOCK_COUNT,
                ..stripe
            },
            ..valid
        },
        Extent {
            stripe: StripeAddress {
                first_block: u32::MAX,
                cell_block_count: u32::MAX,
                ..stripe
            },
            ..valid
        },
        Extent {
            stripe: StripeAddress {
                segment: unlisted_lease.segment,
                ..stripe
            },
            ..valid
        },
    ] {
        let result = shard.commit_extent(lease, inode, extent, false);
        assert!(
            matches!(result, Err(Error::InvalidRequest { .. })),
            "{extent:?}: {result:?}"
        );
    }
    for file_offset in [MAX_FILE_SIZE_BYTES, u64::MAX] {
        let result = shard.commit_extent(
            lease,
            inode,
            Extent {
                file_offset,
                ..valid
            },
            false,
        );
        assert_eq!(result, Err(FileError::FileTooLarge.into()));
    }
    assert_eq!(
        shard.commit_extent(lease, InodeId::ROOT, valid, false),
        Err(FileError::IsDirectory.into())
    );
    assert_eq!(shard.state.get_report().live_bytes, 0);
}

#[test]
fn request_below_completed_sequence_is_refused() {
    let mut shard = TestShard::new(ShardId::ROOT);
    let id = shard.create_request_id();
    let change = shard.build_change(Operation::Create(build_create(
        InodeId::ROOT,
        "late",
        FileKind::Regular,
    )));
    shard.create_file("file");
    let response = shard.apply(Action::Mutate(id, Change::Namespace(change)));
    assert!(matches!(
        response,
        Err(Refusal::Failed(Error::InvalidRequest { .. }))
    ));
    assert_eq!(shard.state.find_entry(InodeId::ROOT, b"late"), Ok(None));
}

#[test]
fn memory_cap_refuses_creation_until_files_are_deleted() {
    let mut shard = TestShard::new(ShardId::ROOT);
    shard.memory_cap_bytes = 50_000;
    let file_count = (0..).find(|index| {
        shard
            .create_inode(InodeId::ROOT, &index.to_string(), FileKind::Regular)
            .is_err()
    });
    assert!((250..400).contains(&file_count.unwrap()));
    assert_eq!(
        shard.create_inode(InodeId::ROOT, "new", FileKind::Fifo),
        Err(FileError::NoSpace.into())
    );
    (0..10).for_each(|index| shard.remove_entry(InodeId::ROOT, &index.to_string(), false));
    shard.delete_orphans();
    shard.create_file("new");
}

#[test]
fn set_xattr_enforces_preconditions_and_size_limit() {
    use XattrPrecondition::{Absent, Present};
    let mut shard = TestShard::new(ShardId::ROOT);
    let inode = shard.create_file("file");
    for (name, length, precondition, expected) in [
        ("user.a", Some(1), Present, Some(FileError::NoAttribute)),
        ("user.a", Some(1), Absent, None),
        ("user.a", Some(2), Absent, Some(FileError::AlreadyExists)),
        (
            "user.a",
            Some(MAX_XATTR_BYTES),
            Present,
            Some(FileError::AttributeTooLarge),
        ),
        (
            "user.b",
            None,
            XattrPrecondition::None,
            Some(FileError::NoAttribute),
        ),
        (
            "user.shinglefs.lifetime",
            Some(3),
            Absent,
            Some(FileError::InvalidArgument),
        ),
    ] {
        let request = SetXattr {
            inode,
            name: name.into(),
            value: length.map(|length| vec![7; length].into()),
            precondition,
        };
        assert_eq!(
            shard.mutate::<()>(Change::SetXattr(request)).err(),
            expected.map(Error::File)
        );
    }
    shard.restore_from_snapshot();
    assert_eq!(
        shard.state.inodes.get_xattrs(inode),
        Ok(vec![("user.a".into(), vec![7].into())])
    );
}

#[test]
fn setgid_directory_passes_on_its_group_and_its_bit() {
    let mut shard = TestShard::new(ShardId::ROOT);
    let request = SetAttributes {
        inode: InodeId::ROOT,
        mode: Some(0o2775),
        gid: Some(42),
        ..SetAttributes::default()
    };
    let id = shard.create_request_id();
    let early_change = Change::SetAttributes {
        request: request.clone(),
        is_lease_expired: false,
    };
    assert_eq!(
        shard.apply(Action::Mutate(id, early_change)),
        Err(Refusal::Outdated)
    );
    shard
        .mutate::<Attributes>(Change::SetAttributes {
            request,
            is_lease_expired: true,
        })
        .unwrap();
    for (name, kind, expected_mode) in [
        ("file", FileKind::Regular, 0o755),
        ("directory", FileKind::Directory, 0o2755),
    ] {
        let attributes = shard
            .create_inode(InodeId::ROOT, name, kind)
            .unwrap()
            .attributes;
        assert_eq!((attributes.gid, attributes.mode), (42, expected_mode));
    }
}

#[test]
fn listing_returns_each_surviving_entry_once_across_changes_and_snapshots() {
    let mut shard = TestShard::new(ShardId::ROOT);
    for index in 0..12_000 {
        shard.create_file(&format!("{}-{index}", ["kept", "removed"][index % 2]));
    }
    assert!(shard.state.clone().encode_snapshot().count() > 1);
    let mut request = ReadDirectory {
        directory: InodeId::ROOT,
        after_cookie: 0,
    };
    let mut names = BTreeSet::new();
    for page_index in 0.. {
        let page = shard.state.read_directory(&request).unwrap();
        for entry in page.entries {
            assert!(entry.cookie > request.after_cookie.max(2) && entry.cookie < 1 << 63);
            request.after_cookie = entry.cookie;
            assert!(names.insert(entry.name));
        }
        if page.is_last {
            break;
        }
        for index in page_index * 100..(page_index + 1) * 100 {
            shard.remove_entry(InodeId::ROOT, &format!("removed-{}", 2 * index + 1), false);
            shard.create_file(&format!("added-{index}"));
        }
        shard.restore_from_snapshot();
    }
    assert_eq!(
        names
            .iter()
            .filter(|name| name.starts_with(b"kept"))
            .count(),
        6000
    );
}

#[test]
fn names_with_equal_hashes_get_distinct_cookies() {
    let mut shard = TestShard::new(ShardId::ROOT);
    let inode = shard.create_file("name");
    // Replace the entry with another name under the same cookie, as a collision would.
    let ((_, cookie), entry) = shard
        .state
        .directories
        .entries()
        .iter_from(Default::default())
        .next()
        .cloned()
        .unwrap();
    shard.state.directories.insert_entry(
        InodeId::ROOT,
        cookie,
        Entry::new(b"collision", entry.target()),
    );
    assert_ne!(shard.create_file("name"), inode);
    let page = shard
        .state
        .read_directory(&ReadDirectory {
            directory: InodeId::ROOT,
            after_cookie: 0,
        })
        .unwrap();
    let entries = page
        .entries
        .into_iter()
        .map(|entry| (entry.cookie, entry.name));
    assert!(entries.eq([(cookie, "collision".into()), (cookie + 1, "name".into())]));
}

#[test]
fn link_fails_at_link_limit() {
    let mut shard = TestShard::new(ShardId::ROOT);
    let inode = shard.create_file("file");
    shard.state.inodes.find_inode_mut(inode).unwrap().link_count = MAX_LINK_COUNT - 1;
    let actual = ["last", "excess"].map(|name| {
        let request = CreateLink {
            parent: InodeId::ROOT,
            name: name.into(),
            inode,
        };
        shard
            .run_operation::<CreatedEntry>(Operation::Link(request))
            .err()
    });
    assert_eq!(actual, [None, Some(FileError::TooManyLinks.into())]);
}

#[test]
fn change_time_of_a_directory_rises_while_the_clock_steps_back() {
    let mut shard = TestShard::new(ShardId::ROOT);
    let earlier = shard.state.inodes.get_attributes(InodeId::ROOT).unwrap();
    shard.time.seconds -= 60;
    shard.create_file("file");
    let later = shard.state.inodes.get_attributes(InodeId::ROOT).unwrap();
    assert!(later.change_time > earlier.change_time);
    assert_eq!(later.modification_time, shard.time);

    // The trash can restore a removed directory.
    let created = shard.create_inode(InodeId::ROOT, "directory", FileKind::Directory);
    let earlier = created.unwrap().attributes;
    shard.time.seconds -= 60;
    shard.remove_entry(InodeId::ROOT, "directory", true);
    let later = shard.state.inodes.get_attributes(earlier.inode).unwrap();
    assert!(later.change_time > earlier.change_time);
}
