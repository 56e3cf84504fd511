//! Values in shared memory, which outlive the process that has written them.
//!
//! Invariants:
//! - The process can be killed between any two stores. A block is published by its last store, and a new
//!   version of a record before the old one is freed. So a reader finds one whole version of each record.
//! - A file is read only for its first unit while its writer lives.
//! - A released kind keeps its form, because a rollback reads it. New facts get a new kind, which an earlier
//!   release omits from its own file. So the absence of such a record means that the fact is unknown.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Relaxed, Release};
use std::sync::{Arc, OnceLock};

use memmap2::MmapOptions;
use parking_lot::Mutex;
use rustix::fs::{MemfdFlags, memfd_create};
use serde::Serialize;
use serde::de::DeserializeOwned;
use shinglefs_protocol::{ClusterId, codec};

/// Raise it for a change of a record that the previous release cannot read; see `docs/internals/format.md`.
const FORMAT_VERSION: u64 = 1;
const WORD_BYTES: usize = size_of::<u64>();
/// A block has a power of two of these units. The file's first unit has its version and its cluster.
const UNIT_WORD_COUNT: usize = 8;
/// A multiple of each page size.
const GROWTH_BYTES: usize = 1 << 20;
pub const COUNTER_COUNT: usize = 3;

// The indexes of a block's words. The first has the bytes of [`BlockHeader`].
const ID_INDEX: usize = 1;
const SEQUENCE_INDEX: usize = 2;
const COUNTER_INDEX: usize = 3;
const VALUE_INDEX: usize = COUNTER_INDEX + COUNTER_COUNT;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RecordKind {
    UncommittedWrites = 1,
    Locks = 2,
    Root = 3,
    Node = 4,
    DirectoryNode = 5,
    FileHandle = 6,
    DirectoryHandle = 7,
    LockHolder = 8,
    WritableFile = 9,
    DropDetails = 10,
    RequiredLocks = 11,
    DroppedPages = 12,
    LoopbackDirectory = 13,
    Ttl = 21,
    EarlyCreate = 20,
}

pub trait RecordValue: Serialize + DeserializeOwned {
    const KIND: RecordKind;
}

type Block = &'static [AtomicU64];

/// All zeros describe a unit that has never been allocated.
#[derive(Clone, Copy)]
struct BlockHeader {
    /// The logarithm of the block's unit count.
    size_class: u8,
    /// 0 in a free block.
    kind: u8,
    value_bytes: u32,
}

impl BlockHeader {
    fn encode(self) -> u64 {
        u64::from(self.size_class) | u64::from(self.kind) << 8 | u64::from(self.value_bytes) << 32
    }

    fn decode(word: u64) -> Self {
        Self {
            size_class: word as u8,
            kind: (word >> 8) as u8,
            value_bytes: (word >> 32) as u32,
        }
    }
}

struct Allocator {
    file: File,
    file_bytes: u64,
    unallocated_words: Block,
    free_blocks: BTreeMap<u8, Vec<Block>>,
    last_sequence: u64,
}

impl Allocator {
    /// Its blocks follow the present content of `file`.
    fn new(file: &File, last_sequence: u64) -> io::Result<Self> {
        Ok(Self {
            file: file.try_clone()?,
            file_bytes: file.metadata()?.len(),
            unallocated_words: &[],
            free_blocks: BTreeMap::new(),
            last_sequence,
        })
    }

    fn allocate_block(&mut self, size_class: u8) -> io::Result<Block> {
        if let Some(block) = self.free_blocks.entry(size_class).or_default().pop() {
            return Ok(block);
        }
        let word_count = UNIT_WORD_COUNT << size_class;
        if self.unallocated_words.len() < word_count {
            let length_bytes = GROWTH_BYTES.max(word_count * WORD_BYTES);
            self.file.set_len(self.file_bytes + length_bytes as u64)?;
            let mut options = MmapOptions::new();
            let mapping =
                (options.offset(self.file_bytes).len(length_bytes)).map_raw(&self.file)?;
            let mapping = Box::leak(Box::new(mapping));
            // SAFETY: the mapping is aligned, is never unmapped, and has no other writer.
            self.unallocated_words = unsafe {
                std::slice::from_raw_parts(mapping.as_mut_ptr().cast(), length_bytes / WORD_BYTES)
            };
            self.file_bytes += length_bytes as u64;
        }
        let block;
        (block, self.unallocated_words) = self.unallocated_words.split_at(word_count);
        clear_block(block);
        Ok(block)
    }
}

/// Marks `block` as free, and returns its size class.
fn clear_block(block: Block) -> u8 {
    let header = BlockHeader {
        size_class: (block.len() / UNIT_WORD_COUNT).ilog2() as u8,
        kind: 0,
        value_bytes: 0,
    };
    block[0].store(header.encode(), Release);
    header.size_class
}

/// It records nothing until [`RecordStore::create_file`], which a process without a successor never calls.
#[derive(Clone, Default)]
pub struct RecordStore(Arc<OnceLock<Arc<Mutex<Allocator>>>>);

impl RecordStore {
    /// Returns the file for [`InheritedRecords::read_file`]. Call it once, before the first record.
    pub fn create_file(&self, cluster: ClusterId) -> io::Result<File> {
        let file = File::from(memfd_create("shinglefs-records", MemfdFlags::CLOEXEC)?);
        let mut allocator = Allocator::new(&file, 0)?;
        let first_unit = allocator.allocate_block(0)?;
        first_unit[0].store(FORMAT_VERSION, Release);
        first_unit[1].store(cluster.0, Release);
        assert!(
            self.0.set(Arc::new(allocator.into())).is_ok(),
            "a store has one file"
        );
        Ok(file)
    }

    pub fn is_enabled(&self) -> bool {
        self.0.get().is_some()
    }

    pub fn add_record<T: RecordValue>(&self, value: &T, counters: [u64; COUNTER_COUNT]) -> Record {
        Record(self.0.get().map(|allocator| {
            let block = write_block(allocator, None, value, counters);
            (allocator.clone(), block)
        }))
    }

    /// Replaces the value of `record`, and adds it if it is absent.
    pub fn set_value<T: RecordValue>(&self, record: &mut Record, value: &T) {
        match record.is_present() {
            true => record.replace_value(value),
            false => *record = self.add_record(value, [0; COUNTER_COUNT]),
        }
    }
}

fn write_block<T: RecordValue>(
    allocator: &Mutex<Allocator>,
    id: Option<u64>,
    value: &T,
    counters: [u64; COUNTER_COUNT],
) -> Block {
    let mut bytes = codec::encode(value);
    let value_bytes = bytes.len();
    bytes.resize(value_bytes.next_multiple_of(WORD_BYTES), 0);
    let unit_count = (VALUE_INDEX + bytes.len() / WORD_BYTES).div_ceil(UNIT_WORD_COUNT);
    let header = BlockHeader {
        size_class: unit_count.next_power_of_two().ilog2() as u8,
        kind: T::KIND as u8,
        value_bytes: value_bytes as u32,
    };
    let (block, sequence) = {
        let mut allocator = allocator.lock();
        allocator.last_sequence += 1;
        let block = allocator.allocate_block(header.size_class);
        // As for any other allocation.
        let block = block.expect("the records of the mount can grow");
        (block, allocator.last_sequence)
    };
    let value_words = bytes.as_chunks().0.iter().copied().map(u64::from_ne_bytes);
    let words = [id.unwrap_or(sequence), sequence].into_iter();
    for (target, word) in block[ID_INDEX..]
        .iter()
        .zip(words.chain(counters).chain(value_words))
    {
        target.store(word, Relaxed);
    }
    block[0].store(header.encode(), Release);
    block
}

/// Dropping it removes the record. The default one is absent, and ignores changes.
#[derive(Default)]
pub struct Record(Option<(Arc<Mutex<Allocator>>, Block)>);

impl Record {
    pub fn is_present(&self) -> bool {
        self.0.is_some()
    }

    pub fn set_counter(&self, index: usize, value: u64) {
        if let Some((_, block)) = &self.0 {
            block[COUNTER_INDEX..VALUE_INDEX][index].store(value, Release);
        }
    }

    /// The counters stay.
    pub fn replace_value<T: RecordValue>(&mut self, value: &T) {
        if let Some((allocator, block)) = &self.0 {
            let counters = std::array::from_fn(|index| block[COUNTER_INDEX + index].load(Relaxed));
            let id = block[ID_INDEX].load(Relaxed);
            let block = write_block(allocator, Some(id), value, counters);
            *self = Self(Some((allocator.clone(), block)));
        }
    }
}

impl Drop for Record {
    fn drop(&mut self) {
        if let Some((allocator, block)) = &self.0 {
            let (size_class, mut allocator) = (clear_block(block), allocator.lock());
            (allocator.free_blocks.entry(size_class).or_default()).push(block);
        }
    }
}

struct InheritedRecord {
    kind: u8,
    sequence: u64,
    counters: [u64; COUNTER_COUNT],
    value: Vec<u8>,
}

/// What a predecessor has left.
pub struct InheritedRecords {
    /// By record id.
    records: BTreeMap<u64, InheritedRecord>,
    allocator: Mutex<Allocator>,
}

fn read_word(file: &File, index: usize) -> io::Result<u64> {
    let mut bytes = [0; WORD_BYTES];
    file.read_exact_at(&mut bytes, (index * WORD_BYTES) as u64)?;
    Ok(u64::from_ne_bytes(bytes))
}

impl InheritedRecords {
    /// Fails if this binary cannot read `file`.
    pub fn check_version(file: &File) -> io::Result<()> {
        match read_word(file, 0)? {
            FORMAT_VERSION => Ok(()),
            version => Err(io::Error::other(format!(
                "the mount's records have version {version}, and this binary reads version {FORMAT_VERSION}"
            ))),
        }
    }

    /// Returns `None` if the writer of `file` is a release that records no cluster.
    pub fn read_cluster(file: &File) -> io::Result<Option<ClusterId>> {
        Ok(Some(ClusterId(read_word(file, 1)?)).filter(|cluster| cluster.0 != 0))
    }

    pub fn read_file(file: &File) -> io::Result<Self> {
        Self::check_version(file)?;
        let mut bytes = vec![0; file.metadata()?.len() as usize];
        file.read_exact_at(&mut bytes, 0)?;
        let mut records = BTreeMap::<u64, InheritedRecord>::new();
        let mut words = &bytes.as_chunks::<WORD_BYTES>().0[UNIT_WORD_COUNT..];
        while let Some(first_word) = words.first() {
            let header = BlockHeader::decode(u64::from_ne_bytes(*first_word));
            let create_error = || io::Error::other("a record of the mount exceeds its file");
            let word_count = UNIT_WORD_COUNT << header.size_class.min(32);
            let block;
            (block, words) = words
                .split_at_checked(word_count)
                .ok_or_else(create_error)?;
            let get_word = |index: usize| u64::from_ne_bytes(block[index]);
            let (id, sequence) = (get_word(ID_INDEX), get_word(SEQUENCE_INDEX));
            if header.kind != 0 && records.get(&id).is_none_or(|old| old.sequence < sequence) {
                let value =
                    (block[VALUE_INDEX..].as_flattened()).get(..header.value_bytes as usize);
                let record = InheritedRecord {
                    kind: header.kind,
                    sequence,
                    counters: std::array::from_fn(|index| get_word(COUNTER_INDEX + index)),
                    value: value.ok_or_else(create_error)?.to_vec(),
                };
                records.insert(id, record);
            }
        }
        let last_sequence = records.values().map(|record| record.sequence).max();
        let allocator = Allocator::new(file, last_sequence.unwrap_or(0))?.into();
        Ok(Self { records, allocator })
    }

    /// Adds a record to the predecessor's file, which the next worker reads if this one ends before it serves.
    pub fn add_record<T: RecordValue>(&mut self, value: &T, counters: [u64; COUNTER_COUNT]) {
        let block = write_block(&self.allocator, None, value, counters);
        let sequence = block[SEQUENCE_INDEX].load(Relaxed);
        let record = InheritedRecord {
            kind: T::KIND as u8,
            sequence,
            counters,
            value: codec::encode(value),
        };
        self.records.insert(sequence, record);
    }

    /// Returns the values of one kind and their counters, in the order of their creation.
    pub fn list_values<T: RecordValue>(&self) -> io::Result<Vec<(T, [u64; COUNTER_COUNT])>> {
        let records = (self.records.values()).filter(|record| record.kind == T::KIND as u8);
        records
            .map(|record| {
                let value = codec::decode(&record.value).map_err(io::Error::other)?;
                Ok((value, record.counters))
            })
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use serde::Deserialize;

    use super::*;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Text(String);

    impl RecordValue for Text {
        const KIND: RecordKind = RecordKind::Node;
    }

    fn create_store() -> (RecordStore, File) {
        let store = RecordStore::default();
        let file = store.create_file(ClusterId(5)).unwrap();
        (store, file)
    }

    fn create_text(length_bytes: usize) -> Text {
        Text("x".repeat(length_bytes))
    }

    fn read_texts(file: &File) -> Vec<(Text, [u64; COUNTER_COUNT])> {
        let records = InheritedRecords::read_file(file).unwrap();
        records.list_values().unwrap()
    }

    #[test]
    fn reader_finds_the_latest_value_of_each_record_that_exists() {
        let (store, file) = create_store();
        let mut records = Vec::from_iter(
            [1, 100, 3 * GROWTH_BYTES, 100]
                .map(|length| store.add_record(&create_text(length), [7; 3])),
        );
        records[0].set_counter(1, 8);
        records[0].replace_value(&create_text(500));
        records.remove(1);
        let _record = store.add_record(&create_text(90), [9; 3]);
        let expected = [
            (500, [7, 8, 7]),
            (3 * GROWTH_BYTES, [7; 3]),
            (100, [7; 3]),
            (90, [9; 3]),
        ];
        assert!(
            read_texts(&file) == expected.map(|(length, counters)| (create_text(length), counters))
        );
    }

    #[test]
    fn kill_during_a_replacement_leaves_only_the_new_value() {
        let (store, file) = create_store();
        let lower_record = store.add_record(&create_text(1), [0; 3]);
        let record = store.add_record(&create_text(2), [0; 3]);
        drop(lower_record);
        let (allocator, block) = record.0.as_ref().unwrap();
        write_block(
            allocator,
            Some(block[ID_INDEX].load(Relaxed)),
            &create_text(3),
            [0; 3],
        );
        assert_eq!(read_texts(&file), [(create_text(3), [0; 3])]);
    }

    #[test]
    fn record_added_by_a_successor_reaches_the_next_reader() {
        let (store, file) = create_store();
        let _record = store.add_record(&create_text(1), [1; 3]);
        for length_bytes in [2, 3] {
            let mut records = InheritedRecords::read_file(&file).unwrap();
            records.add_record(&create_text(length_bytes), [2; 3]);
            assert_eq!(records.list_values().unwrap(), read_texts(&file));
        }
        let expected = [(1, [1; 3]), (2, [2; 3]), (3, [2; 3])];
        assert_eq!(
            read_texts(&file),
            expected.map(|(length, counters)| (create_text(length), counters))
        );
    }

    #[test]
    fn freed_blocks_are_reused() {
        let (store, file) = create_store();
        (0..100_000).for_each(|_| drop(store.add_record(&create_text(100), [0; 3])));
        assert_eq!(file.metadata().unwrap().len(), GROWTH_BYTES as u64);
    }

    #[test]
    fn file_of_another_version_is_refused() {
        let (_store, file) = create_store();
        file.write_all_at(&99_u64.to_ne_bytes(), 0).unwrap();
        let error = InheritedRecords::check_version(&file).unwrap_err();
        assert!(error.to_string().contains("version 99"), "{error}");
    }
}
