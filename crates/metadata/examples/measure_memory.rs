//! Measures the resident memory per small file, and the speed of the state machine and its snapshots.
//!
//! Usage: `measure_memory [FILE_COUNT [FILES_PER_DIRECTORY]]`. Each file has a 20-byte name and one
//! extent. After the first measurement, as many random files are replaced as there are files.

use std::error::Error;
use std::time::Instant;

use rand::{Rng, SeedableRng};
use serde::de::DeserializeOwned;
use shinglefs_metadata::state::{
    AcquiredSegment, Action, Applied, Change, Command, Garbage, NamespaceChange, Operation,
    ShardState,
};
use shinglefs_protocol::drive::ColumnLocation;
use shinglefs_protocol::file::{
    Attributes, CommitWrites, CreateInode, CreatedEntry, FileKind, FileUpdate, RemoveEntry,
};
use shinglefs_protocol::segment::{Extent, SegmentLayout, SegmentLease, Stream, StripeAddress};
use shinglefs_protocol::session::RequestId;
use shinglefs_protocol::{
    AllocationId, DriveId, FileError, GroupId, InodeId, SegmentId, SessionId, ShardId, ZoneId,
    codec,
};
use shinglefs_replication::StateMachine;

const GROUP: GroupId = GroupId::Shard(ShardId::ROOT);
const TERM: u64 = 1;
const FILES_PER_SEGMENT: u32 = 20_000;

struct Loader {
    state: ShardState,
    session: SessionId,
    last_sequence: u64,
    lease: Option<SegmentLease>,
    written_file_count: u32,
}

fn apply_action(state: &mut ShardState, action: Action) -> Applied {
    let command = Command {
        term: TERM,
        time: Default::default(),
        memory_cap_bytes: u64::MAX,
        max_removed_extent_count: None,
        rules_version: Some(Default::default()),
        is_usage_unconfirmed: false,
        term_time: None,
        action,
    };
    state.apply(TERM, command).expect("the action is valid")
}

impl Loader {
    fn apply_change<T: DeserializeOwned>(&mut self, change: Change) -> T {
        self.last_sequence += 1;
        let id = RequestId {
            session: self.session,
            sequence: self.last_sequence,
            completed_below: self.last_sequence,
        };
        let Applied::Recorded(result) = apply_action(&mut self.state, Action::Mutate(id, change))
        else {
            unreachable!("a change yields a result");
        };
        codec::decode(&result.response.expect("the change succeeds")).expect("the type matches")
    }

    fn apply_operation<T: DeserializeOwned>(&mut self, operation: Operation) -> T {
        self.apply_change(Change::Namespace(Box::new(NamespaceChange {
            operation,
            creation_time: Default::default(),
            hash_seed: self.last_sequence,
            observed_entries: None,
            expired_leases: Vec::new(),
            transaction: Default::default(),
            participants: Vec::new(),
            is_placed_below_cap: false,
            last_scanned_tree: None,
            has_trash: false,
            expected_entries: Vec::new(),
            reserved_inode: None,
            writer: None,
        })))
    }

    fn create_inode(&mut self, parent: InodeId, index: usize, kind: FileKind) -> InodeId {
        let entry: CreatedEntry = self.apply_operation(Operation::Create(CreateInode {
            parent,
            name: format!("{index:020}").into(),
            kind,
            mode: 0o644,
            uid: 0,
            gid: 0,
            device_number: 0,
            symlink_target: Default::default(),
            handle_sequence: None,
            inode_shard: None,
            umask: None,
        }));
        entry.attributes.inode
    }

    fn create_segment(&mut self) -> SegmentLease {
        let allocation = AllocationId::new(ShardId::ROOT, TERM, self.last_sequence);
        let columns = (0..10).map(|drive| ColumnLocation {
            drive: DriveId(drive),
            zone: ZoneId(1),
            allocation,
        });
        let layout = SegmentLayout {
            id: SegmentId(allocation.0),
            columns: columns.collect(),
        };
        let change = Change::CreateSegment {
            layout,
            stream: Stream::Survivor(0),
            column_block_count: 65_535,
        };
        let AcquiredSegment { layout, epoch, .. } = self.apply_change(change);
        SegmentLease {
            segment: layout.id,
            epoch,
            session: None,
        }
    }

    fn write_file(&mut self, parent: InodeId, index: usize) {
        let inode = self.create_inode(parent, index, FileKind::Regular);
        let first_block = self.written_file_count % FILES_PER_SEGMENT;
        self.written_file_count += 1;
        let lease = self
            .lease
            .filter(|_| first_block > 0)
            .unwrap_or_else(|| self.create_segment());
        self.lease = Some(lease);
        let stripe = StripeAddress {
            segment: lease.segment,
            first_block,
            cell_block_count: 1,
        };
        let extents = vec![Extent {
            file_offset: 0,
            length_bytes: 100,
            stripe,
            stripe_offset: 0,
        }];
        let updates = vec![FileUpdate {
            inode,
            extents,
            is_append: false,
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
            modification_time: Default::default(),
        }];
        let request = CommitWrites {
            shard: ShardId::ROOT,
            leases: vec![lease],
            updates,
        };
        let _: Vec<Result<Attributes, FileError>> =
            self.apply_change(Change::CommitWrites(request));
    }

    fn delete_file(&mut self, parent: InodeId, index: usize) {
        let request = RemoveEntry {
            parent,
            name: format!("{index:020}").into(),
            is_directory: false,
        };
        let _: Attributes = self.apply_operation(Operation::Remove(request));
        let orphans = self.state.orphans().iter().copied().collect();
        apply_action(
            &mut self.state,
            Action::CollectGarbage(Garbage {
                orphans,
                ..Garbage::default()
            }),
        );
    }
}

fn read_resident_bytes() -> Result<usize, Box<dyn Error>> {
    let page_count = procfs::process::Process::myself()?.statm()?.resident;
    Ok((page_count * procfs::page_size()) as usize)
}

fn main() -> Result<(), Box<dyn Error>> {
    let parse_argument = |index, default| {
        std::env::args()
            .nth(index)
            .map_or(Ok(default), |value| value.parse())
    };
    let (file_count, files_per_directory): (usize, usize) =
        (parse_argument(1, 1_600_000)?, parse_argument(2, 1000)?);
    let initial_bytes = read_resident_bytes()?;
    let print_phase =
        |phase: &str, start: Instant, state: &ShardState| -> Result<(), Box<dyn Error>> {
            println!(
                "{phase}: {:.1} s, {} resident and {} estimated bytes per file",
                start.elapsed().as_secs_f64(),
                (read_resident_bytes()? - initial_bytes) / file_count,
                state.estimate_memory_bytes() / file_count as u64,
            );
            Ok(())
        };
    let mut state = ShardState::new(GROUP);
    let Applied::SessionOpened(session) = apply_action(
        &mut state,
        Action::OpenSession {
            mount_id: 1,
            hash_seed: 1,
        },
    ) else {
        unreachable!("opening a session yields its id");
    };
    let mut loader = Loader {
        state,
        session,
        last_sequence: 0,
        lease: None,
        written_file_count: 0,
    };
    let directories: Vec<_> = (0..file_count.div_ceil(files_per_directory))
        .map(|index| loader.create_inode(InodeId::ROOT, index, FileKind::Directory))
        .collect();

    let start = Instant::now();
    for index in 0..file_count {
        loader.write_file(directories[index / files_per_directory], index);
    }
    print_phase("create and commit", start, &loader.state)?;

    let start = Instant::now();
    let mut generator = rand_chacha::ChaCha8Rng::seed_from_u64(1);
    for _ in 0..file_count {
        let index = generator.random_range(0..file_count);
        loader.delete_file(directories[index / files_per_directory], index);
        loader.write_file(directories[index / files_per_directory], index);
    }
    print_phase("replace at random", start, &loader.state)?;

    let start = Instant::now();
    let chunks: Vec<_> = loader.state.clone().encode_snapshot().collect();
    let snapshot_bytes: usize = chunks.iter().map(Vec::len).sum();
    println!(
        "encode snapshot: {:.1} s, {} bytes per file",
        start.elapsed().as_secs_f64(),
        snapshot_bytes / file_count
    );
    let start = Instant::now();
    let mut restored = ShardState::new(GROUP);
    chunks
        .iter()
        .try_for_each(|chunk| restored.restore_chunk(chunk))?;
    println!("restore snapshot: {:.1} s", start.elapsed().as_secs_f64());
    assert_eq!(restored.get_report(), loader.state.get_report());
    Ok(())
}
