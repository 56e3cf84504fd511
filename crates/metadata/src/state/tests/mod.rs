//! The fixture and the invariant checker that the state machine's tests share.

mod clones;
mod data;
mod lease_holders;
mod lifetimes;
mod limits;
mod longevity;
mod namespace_model;
mod preconditions;
mod quotas;
mod restores;
mod retained_requests;
mod stored_logs;
mod transactions;

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use shinglefs_protocol::drive::ColumnLocation;
use shinglefs_protocol::file::{
    Attributes, CommitWrites, CreateInode, CreatedEntry, FileKind, FileUpdate, RemoveEntry,
};
use shinglefs_protocol::segment::{
    Extent, SegmentLayout, SegmentLease, SegmentState, Stream, StripeAddress,
};
use shinglefs_protocol::session::RequestId;
use shinglefs_protocol::{
    AllocationId, DriveId, FileError, SegmentId, SessionId, TreeId, ZoneId, codec,
};

use super::*;
use crate::transaction::TransactionId;

const COLUMN_BLOCK_COUNT: u32 = 255;

/// One shard with one session.
struct TestShard {
    state: ShardState,
    term: u64,
    time: Timestamp,
    term_time: Option<shinglefs_protocol::session::TermTime>,
    memory_cap_bytes: u64,
    rules_version: RulesVersion,
    max_removed_extent_count: Option<u32>,
    session: SessionId,
    last_sequence: u64,
}

fn decode_result<T: DeserializeOwned>(result: RequestResult) -> Result<T> {
    codec::decode(&result.response.map_err(|error| *error)?)
}

fn build_create(parent: InodeId, name: &str, kind: FileKind) -> CreateInode {
    CreateInode {
        parent,
        name: Bytes::copy_from_slice(name.as_bytes()),
        kind,
        mode: 0o755,
        uid: 1,
        gid: 1,
        device_number: 0,
        symlink_target: if kind == FileKind::Symlink {
            "target".into()
        } else {
            Bytes::new()
        },
        handle_sequence: None,
        inode_shard: None,
        umask: None,
    }
}

fn build_extent(
    segment: SegmentId,
    first_block: u32,
    file_offset: u64,
    length_bytes: u32,
) -> Extent {
    let stripe = StripeAddress {
        segment,
        first_block,
        cell_block_count: 1,
    };
    Extent {
        file_offset,
        length_bytes,
        stripe,
        stripe_offset: 0,
    }
}

impl TestShard {
    fn new(shard: ShardId) -> Self {
        let mut test_shard = Self {
            state: ShardState::new(GroupId::Shard(shard)),
            term: 1,
            time: Timestamp {
                seconds: 1_800_000_000,
                nanoseconds: 0,
            },
            term_time: None,
            memory_cap_bytes: u64::MAX,
            max_removed_extent_count: None,
            rules_version: RulesVersion::default(),
            session: SessionId(0),
            last_sequence: 0,
        };
        test_shard.session = test_shard.open_session();
        test_shard
    }

    fn open_session(&mut self) -> SessionId {
        match self.apply(Action::OpenSession {
            mount_id: 1,
            hash_seed: 7,
        }) {
            Ok(Applied::SessionOpened(session)) => session,
            response => panic!("unexpected response {response:?}"),
        }
    }

    /// Applies `action` after a round trip through the log's encoding.
    fn apply(&mut self, action: Action) -> Result<Applied, Refusal> {
        let command = Command {
            term: self.term,
            time: self.time,
            memory_cap_bytes: self.memory_cap_bytes,
            max_removed_extent_count: self.max_removed_extent_count,
            rules_version: Some(self.rules_version),
            is_usage_unconfirmed: false,
            term_time: self.term_time,
            action,
        };
        self.state
            .apply(self.term, codec::decode(&codec::encode(&command)).unwrap())
    }

    fn create_request_id(&mut self) -> RequestId {
        self.last_sequence += 1;
        let completed_below = self.last_sequence.saturating_sub(500);
        RequestId {
            session: self.session,
            sequence: self.last_sequence,
            completed_below,
        }
    }

    /// Applies `change` twice under one request id, and expects one result.
    fn mutate<T: DeserializeOwned>(&mut self, change: Change) -> Result<T> {
        let mut id = self.create_request_id();
        id.completed_below = id.sequence;
        let response = self.apply(Action::Mutate(id, change.clone()));
        assert_eq!(self.apply(Action::Mutate(id, change)), response);
        match response {
            Ok(Applied::Recorded(result)) => decode_result(result),
            Err(Refusal::Failed(error)) => Err(error),
            response => panic!("unexpected response {response:?}"),
        }
    }

    fn build_change(&self, operation: Operation) -> Box<NamespaceChange> {
        Box::new(NamespaceChange {
            operation,
            creation_time: self.time,
            hash_seed: self.last_sequence,
            observed_entries: None,
            expired_leases: Vec::new(),
            transaction: TransactionId::default(),
            participants: Vec::new(),
            has_trash: true,
            is_placed_below_cap: false,
            last_scanned_tree: None,
            expected_entries: Vec::new(),
            reserved_inode: None,
            writer: None,
        })
    }

    fn run_operation<T: DeserializeOwned>(&mut self, operation: Operation) -> Result<T> {
        let mut change = self.build_change(operation);
        change.expired_leases = self
            .state
            .plan_operation(&change)
            .map_or(Vec::new(), |plan| plan.lease_keys);
        self.mutate(Change::Namespace(change))
    }

    fn create_inode(
        &mut self,
        parent: InodeId,
        name: &str,
        kind: FileKind,
    ) -> Result<CreatedEntry> {
        self.run_operation(Operation::Create(build_create(parent, name, kind)))
    }

    fn create_file(&mut self, name: &str) -> InodeId {
        self.create_inode(InodeId::ROOT, name, FileKind::Regular)
            .unwrap()
            .attributes
            .inode
    }

    fn remove_entry(&mut self, parent: InodeId, name: &str, is_directory: bool) {
        let name = Bytes::copy_from_slice(name.as_bytes());
        self.run_operation::<Attributes>(Operation::Remove(RemoveEntry {
            parent,
            name,
            is_directory,
        }))
        .unwrap();
    }

    fn delete_orphans(&mut self) {
        let orphans = self.state.orphans().iter().copied().collect();
        self.apply(Action::CollectGarbage(Garbage {
            orphans,
            ..Garbage::default()
        }))
        .unwrap();
    }

    fn create_layout(&mut self) -> SegmentLayout {
        self.last_sequence += 1;
        let allocation = AllocationId::new(self.state.shard, self.term, self.last_sequence);
        let columns = (0..3).map(|drive| ColumnLocation {
            drive: DriveId(drive),
            zone: ZoneId(1),
            allocation,
        });
        SegmentLayout {
            id: SegmentId(allocation.0),
            columns: columns.collect(),
        }
    }

    /// Opens a 1+2 segment.
    fn create_segment(&mut self) -> SegmentLease {
        let layout = self.create_layout();
        let (segment, stream, column_block_count) =
            (layout.id, Stream::Staging, COLUMN_BLOCK_COUNT);
        self.apply(Action::OpenSegment {
            layout,
            stream,
            column_block_count,
        })
        .unwrap();
        SegmentLease {
            segment,
            epoch: self.state.segments.rows()[&segment].epoch,
            session: Some(self.session),
        }
    }

    /// Leases a new 1+2 segment as 8881a29 did.
    fn create_exclusive_segment(&mut self) -> SegmentLease {
        let layout = self.create_layout();
        let change = Change::CreateSegment {
            layout,
            stream: Stream::Staging,
            column_block_count: COLUMN_BLOCK_COUNT,
        };
        let acquired: AcquiredSegment = self.mutate(change).unwrap();
        SegmentLease {
            segment: acquired.layout.id,
            epoch: acquired.epoch,
            session: None,
        }
    }

    fn build_update(&self, inode: InodeId, extent: Extent, is_append: bool) -> FileUpdate {
        FileUpdate {
            inode,
            extents: vec![extent],
            is_append,
            is_exclusive: false,
            preconditions: Vec::new(),
            is_privilege_cleared: false,
            change_time: None,
            is_time_implicit: false,
            write_times: Vec::new(),
            min_size_bytes: 0,
            stored_ranges: Vec::new(),
            write_age: None,
            is_time_superseded: false,
            local_versions: Vec::new(),
            send_times: Vec::new(),
            min_write_time: None,
            modification_time: self.time,
        }
    }

    fn commit_extent(
        &mut self,
        lease: SegmentLease,
        inode: InodeId,
        extent: Extent,
        is_append: bool,
    ) -> Result<Attributes> {
        let update = self.build_update(inode, extent, is_append);
        let request = CommitWrites {
            shard: self.state.shard,
            leases: vec![lease],
            updates: vec![update],
        };
        Ok(self.mutate::<Vec<Result<Attributes, FileError>>>(Change::CommitWrites(request))?[0]?)
    }

    /// Replaces the state with its snapshot, and checks that nothing changes, derived fields included.
    fn restore_from_snapshot(&mut self) {
        let chunks: Vec<_> = self.state.clone().encode_snapshot().collect();
        let mut restored = ShardState::new(GroupId::Shard(self.state.shard));
        for chunk in &chunks {
            assert!(chunk.len() <= 1 << 20);
            restored.restore_chunk(chunk).unwrap();
        }
        let state = &self.state;
        assert!(restored.clone().encode_snapshot().eq(chunks));
        let rows = state.extents.clone().into_rows();
        let extents = rows.extents.iter_from(Default::default());
        let mut expected_index: Vec<_> = extents
            .map(|((inode, offset), location)| ((location.stripe.segment, inode, offset), ()))
            .collect();
        expected_index.sort();
        let restored_rows = restored.extents.clone().into_rows();
        let index = restored_rows.segment_index.iter_from(Default::default());
        assert!(index.eq(expected_index));
        restored.intents.assert_same_derived_fields(&state.intents);
        restored
            .segments
            .assert_same_derived_fields(&state.segments);
        assert_eq!(restored.quota_table(), state.quota_table());
        assert_eq!(restored.orphans(), state.orphans());

        assert_eq!(
            restored.extents.many_extent_inodes(),
            state.extents.many_extent_inodes()
        );
        assert_eq!(restored.get_report(), state.get_report());
        self.state = restored;
    }

    /// Recomputes the counts that the state maintains incrementally.
    fn check_invariants(&self) {
        let state = &self.state;
        let mut live_bytes = BTreeMap::<SegmentId, u64>::new();
        let (mut extent_count, mut entry_count) = (0, 0);
        let rows = state.extents.clone().into_rows();
        for ((inode, offset), location) in rows.extents.iter_from(Default::default()) {
            if let Some(range) = rows.discarded_ranges.find_range(inode, offset) {
                let end_offset = location.to_extent(offset).end_offset();
                assert!(end_offset <= range.end || state.rules_version >= RulesVersion::V8);
                *live_bytes.entry(location.stripe.segment).or_default() +=
                    u64::from(location.length_bytes);
                extent_count += 1;
            }
        }
        for (id, inode) in state.inodes.list_records().cloned() {
            let extents: Vec<_> = state.extents.list_extents(id, 0..u64::MAX).collect();
            assert!(
                extents
                    .windows(2)
                    .all(|pair| pair[0].end_offset() <= pair[1].file_offset)
            );
            assert_eq!(extents.len(), inode.extent_count as usize);
            assert_eq!(
                extents
                    .iter()
                    .map(|extent| u64::from(extent.length_bytes))
                    .sum::<u64>(),
                inode.allocated_bytes
            );
            for extent in &extents {
                assert!(extent.end_offset() <= inode.size_bytes);
                assert!(
                    extent.stripe.end_block()
                        <= state.segments.rows()[&extent.stripe.segment].committed_block_count
                );
                *live_bytes.entry(extent.stripe.segment).or_default() +=
                    u64::from(extent.length_bytes);
            }
            extent_count += extents.len();
            assert_eq!(
                state.directories.has_directory(id),
                inode.kind == FileKind::Directory
            );
            if let Some(directory) = state.directories.directories().get(&id) {
                let entries = state
                    .directories
                    .entries()
                    .iter_from((id, 0))
                    .take_while(|((parent, _), _)| *parent == id);
                let kinds: Vec<_> = entries.map(|(_, entry)| entry.target().kind).collect();
                assert_eq!(kinds.len() as u64, directory.entry_count);
                let subdirectory_count = kinds
                    .iter()
                    .filter(|kind| **kind == FileKind::Directory)
                    .count();
                let is_removed = inode.link_count == 0 && kinds.is_empty();
                assert!(is_removed || inode.link_count as usize == 2 + subdirectory_count);
                entry_count += kinds.len();
            }
        }
        assert_eq!(
            (extent_count, entry_count),
            (
                state.extents.count_extents(),
                state.directories.entries().len()
            )
        );
        for (id, segment) in state.segments.rows() {
            assert_eq!(segment.live_bytes, live_bytes.get(id).copied().unwrap_or(0));
            assert!(segment.state != SegmentState::Sealed || segment.live_bytes > 0);
        }
    }
}
