//! Random clones, changes, relocations and restores, against a model of every byte.

use std::collections::BTreeSet;
use std::ops::Range;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use shinglefs_protocol::clone::{CloneFile, CloneRange, ClonedRange, CopySource};
use shinglefs_protocol::file::ChangeRange;
use shinglefs_protocol::maintenance::{ExtentMove, RelocateExtents};

use super::*;

const FILE_BYTES: u64 = 200;

type Address = (SegmentId, u64);

struct Model {
    shard: TestShard,
    generator: ChaCha8Rng,
    /// The value of each stored byte.
    values: BTreeMap<Address, u64>,
    /// The values of each file's bytes, by offset.
    files: BTreeMap<InodeId, BTreeMap<u64, u64>>,
    /// The file and offset of each byte that `fallocate` has reserved.
    reserved_offsets: BTreeSet<(InodeId, u64)>,
    lease: SegmentLease,
    block_count: u32,
}

fn list_addresses(extent: Extent) -> impl Iterator<Item = (u64, Address)> {
    let addresses = extent.get_addresses();
    (extent.file_offset..).zip(addresses.map(move |address| (extent.stripe.segment, address)))
}

fn describe_clone(shard: &TestShard, inode: InodeId, name: &str) -> CloneFile {
    let attributes = shard.state.inodes.get_attributes(inode).unwrap();
    CloneFile {
        parent: InodeId::ROOT,
        name: name.to_owned().into(),
        source: CopySource {
            attributes,
            permissions: attributes.permissions(),
            has_trusted_xattrs: false,
        },
    }
}

impl Model {
    fn choose_file(&mut self) -> InodeId {
        let index = self.generator.random_range(0..self.files.len());
        *self.files.keys().nth(index).unwrap()
    }

    fn write_range(&mut self, inode: InodeId, offset: u64, length_bytes: u64) {
        self.block_count += 1;
        let (segment, block) = (self.lease.segment, self.block_count);
        let extent = build_extent(segment, block, offset, length_bytes as u32);
        (self.shard.commit_extent(self.lease, inode, extent, false)).unwrap();
        for (offset, address) in list_addresses(extent) {
            let value = self.generator.random();
            self.values.insert(address, value);
            self.reserved_offsets.remove(&(inode, offset));
            self.files.get_mut(&inode).unwrap().insert(offset, value);
        }
    }

    /// Copies whole stripes to a new segment, and moves most extents there.
    fn relocate_segment(&mut self) {
        let (victim, lease) = (self.lease.segment, self.shard.create_segment());
        let extents = Vec::from_iter(self.shard.state.extents.list_segment_extents(victim, None));
        for (inode, source) in extents {
            let mut destination = source;
            destination.stripe.segment = lease.segment;
            for ((_, old), (_, new)) in list_addresses(source).zip(list_addresses(destination)) {
                self.values.insert(new, self.values[&old]);
            }
            let request = RelocateExtents {
                shard: ShardId::ROOT,
                leases: vec![lease],
                moves: vec![ExtentMove {
                    inode,
                    source,
                    destination,
                }],
                skips_shared_bytes: None,
            };
            if self.generator.random_bool(0.9) {
                (self.shard.mutate::<u64>(Change::RelocateExtents(request))).unwrap();
            }
        }
        (self.shard.apply(Action::SealSegments(vec![victim]))).unwrap();
        self.lease = lease;
    }

    /// Reserves the holes of `range`, and the bytes whose address another extent has too.
    fn reserve_range(&mut self, inode: InodeId, range: Range<u64>) {
        let extents = &self.shard.state.extents;
        let mut reference_counts = BTreeMap::<Address, u32>::new();
        // Discarded extents keep their references.
        for ((_, offset), row) in
            (extents.clone().into_rows().extents).iter_from(Default::default())
        {
            for (_, address) in list_addresses(row.to_extent(offset)) {
                *reference_counts.entry(address).or_default() += 1;
            }
        }
        let addresses = BTreeMap::from_iter(
            (extents.list_extents(inode, range.clone())).flat_map(list_addresses),
        );
        let offsets = range.clone().filter(|offset| {
            (addresses.get(offset)).is_none_or(|address| reference_counts[address] > 1)
        });
        (self.reserved_offsets).extend(offsets.map(|offset| (inode, offset)));
        let state = &self.shard.state;
        let expected_bytes = state.get_report().fallocated_bytes
            + state.extents.count_hole_bytes(inode, range.clone())
            + state.count_shared_bytes(inode, range.clone());
        assert_eq!(self.reserved_offsets.len() as u64, expected_bytes);
        let request = ChangeRange {
            inode,
            offset: range.start,
            length_bytes: range.end - range.start,
            is_hole_punched: false,
            is_size_extended: false,
            is_privilege_cleared: false,
            is_reserved: true,
        };
        (self
            .shard
            .mutate::<Attributes>(Change::ChangeRange(request)))
        .unwrap();
    }

    fn apply_random_change(&mut self, step: usize) {
        let (inode, source) = (self.choose_file(), self.choose_file());
        let [offset, source_offset] = [(); 2].map(|()| self.generator.random_range(0..FILE_BYTES));
        let length_bytes = self.generator.random_range(1..=FILE_BYTES - offset);
        let range = offset..offset + length_bytes;
        match self.generator.random_range(0..13) {
            0 if self.files.len() < 6 => {
                let request = describe_clone(&self.shard, source, &step.to_string());
                let name = request.name.clone();
                (self
                    .shard
                    .run_operation::<Attributes>(Operation::Clone(request)))
                .unwrap();
                let entry = self.shard.state.read_entry(InodeId::ROOT, &name);
                (self.files).insert(entry.unwrap().unwrap().inode, self.files[&source].clone());
            }
            1 => self.relocate_segment(),
            2 => self.shard.restore_from_snapshot(),
            3..=4 => {
                let request = ChangeRange {
                    inode,
                    offset,
                    length_bytes,
                    is_hole_punched: true,
                    is_size_extended: false,
                    is_privilege_cleared: false,
                    is_reserved: false,
                };
                (self
                    .shard
                    .mutate::<Attributes>(Change::ChangeRange(request)))
                .unwrap();
                (self.files.get_mut(&inode).unwrap()).retain(|key, _| !range.contains(key));
                (self.reserved_offsets).retain(|key| key.0 != inode || !range.contains(&key.1));
            }
            12 => self.reserve_range(inode, range),
            5..=7 => {
                let mut request = CloneRange {
                    source,
                    source_offset,
                    inode,
                    offset,
                    length_bytes: length_bytes.min(20),
                    is_privilege_cleared: false,
                    max_data_bytes: None,
                };
                let source_range = source_offset..source_offset + request.length_bytes;
                let data_bytes = self.files[&source].range(source_range).count() as u64;
                assert_eq!(self.shard.state.count_cloned_bytes(&request), data_bytes);
                if data_bytes > 0 {
                    request.max_data_bytes = Some(data_bytes - 1);
                    let result =
                        (self.shard).mutate::<ClonedRange>(Change::CloneRange(request.clone()));
                    assert_eq!(result.err(), Some(FileError::WriteConflict.into()));
                }
                request.max_data_bytes = step.is_multiple_of(2).then_some(data_bytes);
                match self
                    .shard
                    .mutate::<ClonedRange>(Change::CloneRange(request))
                {
                    Ok(cloned) => {
                        let mut bytes = self.files[&source].clone().split_off(&source_offset);
                        bytes.retain(|key, _| *key < source_offset + cloned.length_bytes);
                        let file = self.files.get_mut(&inode).unwrap();
                        for (key, value) in bytes {
                            assert_eq!(file.insert(key - source_offset + offset, value), None);
                            (self.reserved_offsets).remove(&(inode, key - source_offset + offset));
                        }
                    }
                    Err(error) => {
                        assert_eq!(error, FileError::WriteConflict.into());
                        assert!(self.files[&inode].range(range).next().is_some());
                    }
                }
            }
            _ => {
                for offset in range.step_by(3).take(20) {
                    self.write_range(inode, offset, 2);
                    if self.block_count + 1 == COLUMN_BLOCK_COUNT {
                        (self.lease, self.block_count) = (self.shard.create_segment(), 0);
                    }
                }
            }
        }
    }

    fn verify_state(&self) {
        let state = &self.shard.state;
        for (&inode, expected) in &self.files {
            let addresses = state
                .extents
                .list_extents(inode, 0..u64::MAX)
                .flat_map(list_addresses);
            let actual = addresses.map(|(offset, address)| (offset, self.values[&address]));
            assert_eq!(BTreeMap::from_iter(actual), *expected);
            let attributes = state.inodes.get_attributes(inode).unwrap();
            let reserved_holes = (self.reserved_offsets.range((inode, 0)..(inode, u64::MAX)))
                .filter(|(_, offset)| !expected.contains_key(offset));
            let expected_bytes = expected.len() + reserved_holes.count();
            assert_eq!(attributes.allocated_bytes, expected_bytes as u64);
        }
        let fallocated_bytes = state.get_report().fallocated_bytes;
        assert_eq!(fallocated_bytes, self.reserved_offsets.len() as u64);
        let rows = state.extents.clone().into_rows();
        let extents = rows.extents.iter_from(Default::default());
        let addresses =
            extents.flat_map(|((_, offset), row)| list_addresses(row.to_extent(offset)));
        let addresses = BTreeSet::from_iter(addresses.map(|(_, address)| address));
        assert!((addresses.iter()).all(|(segment, _)| state.segments.rows().contains_key(segment)));
        for (&id, segment) in state.segments.rows() {
            let live_bytes = addresses.range((id, 0)..(id, u64::MAX)).count();
            assert_eq!(segment.live_bytes, live_bytes as u64);
        }
    }
}

#[test]
fn segments_count_each_shared_byte_once() {
    for seed in 0..30 {
        println!("seed {seed}");
        let mut shard = TestShard::new(ShardId::ROOT);
        shard.rules_version = RulesVersion::V8;
        shard.max_removed_extent_count = (seed % 2 == 0).then_some(4);
        if seed % 4 == 0 {
            shard.rules_version = RulesVersion::V8;
        }
        let mut model = Model {
            reserved_offsets: BTreeSet::new(),
            lease: shard.create_segment(),
            files: [(shard.create_file("source"), BTreeMap::new())].into(),
            shard,
            generator: ChaCha8Rng::seed_from_u64(seed),
            values: BTreeMap::new(),
            block_count: 0,
        };
        model.write_range(*model.files.keys().next().unwrap(), 0, FILE_BYTES);
        for step in 0..120 {
            model.apply_random_change(step);
            model.verify_state();
        }
        let (mut shard, state) = (model.shard, |shard: &TestShard| shard.state.clone());
        let page = state(&shard).directories.into_rows().1;
        for (_, entry) in page.iter_from(Default::default()) {
            shard.remove_entry(InodeId::ROOT, str::from_utf8(entry.name()).unwrap(), false);
        }
        shard.max_removed_extent_count = None;
        shard.delete_orphans();
        assert_eq!(shard.state.get_report().fallocated_bytes, 0);
        let segments = shard
            .state
            .segments
            .list_open_segments()
            .map(|row| row.layout.id)
            .collect();
        shard.apply(Action::SealSegments(segments)).unwrap();
        assert!(shard.state.segments.rows().is_empty());
        assert_eq!(
            shard.state.segments.shared_ranges.estimate_memory_bytes(),
            0
        );
    }
}

#[test]
fn clone_is_refused_after_a_change_of_its_source() {
    let mut shard = TestShard::new(ShardId::ROOT);
    let (inode, lease) = (shard.create_file("source"), shard.create_segment());
    let request = describe_clone(&shard, inode, "clone");
    let extent = build_extent(lease.segment, 0, 0, 10);
    shard.commit_extent(lease, inode, extent, false).unwrap();
    let result = shard.run_operation::<Attributes>(Operation::Clone(request));
    assert_eq!(result, Err(FileError::PreconditionFailed.into()));
}

/// T8: files that were written together take two rows, however many they are.
#[test]
fn clones_of_neighbors_add_no_memory_for_each_file() {
    let mut shard = TestShard::new(ShardId::ROOT);
    let (lease, mut memory_sizes) = (shard.create_segment(), BTreeSet::new());
    for index in 0..100 {
        let inode = shard.create_file(&index.to_string());
        let extent = Extent {
            stripe_offset: 10 * index,
            ..build_extent(lease.segment, 0, 0, 10)
        };
        shard.commit_extent(lease, inode, extent, false).unwrap();
        let request = describe_clone(&shard, inode, &format!("clone-{index}"));
        (shard.run_operation::<Attributes>(Operation::Clone(request))).unwrap();
        memory_sizes.insert(shard.state.segments.shared_ranges.estimate_memory_bytes());
    }
    assert_eq!(memory_sizes.len(), 1);
}
