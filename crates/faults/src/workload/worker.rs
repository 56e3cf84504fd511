//! The operations that each thread of the workload chooses.

use std::ops::Range;
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Result, ensure};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rustix::fs::OFlags;

use super::WorkloadOptions;
use super::recorder::{Mount, Recorder};
use crate::content::WORD_BYTES;
use crate::history::{
    Action, FileAction, HistoryWriter, NameAction, Outcome, RenameMode, SyncMode, WriteRequest,
    get_time,
};

/// Directories `0` to `DIRECTORY_COUNT - 1` hold all files. They are spread over the shards.
pub const DIRECTORY_COUNT: u64 = 4;
const CHECKPOINT_COUNT: u64 = 4;
const CHECKPOINT_BYTES: Range<u64> = 256 << 10..2 << 20;
const CHURN_BYTES: Range<u64> = 8..512 << 10;
const SMALL_FILE_BYTES: Range<u64> = 8..16 << 10;
const HAND_OFF_BYTES: Range<u64> = 8..300 << 10;
const RECORD_BYTES: Range<u64> = 8..10 << 10;
const OVERWRITE_PATH: &str = "1/overwritten";
const COUNTER_PATH: &str = "2/counter";
/// Not a multiple of the page size, so writers on different mounts share pages.
const REGION_BYTES: u64 = 5000;
const REGION_COUNT: u64 = 32;
/// Each directory of a pair is moved into the other one and back.
const DIRECTORY_PAIR: [(&str, &str); 2] = [("0/left", "1/right/left"), ("1/right", "0/left/right")];
const DIRECTORY_PAIR_GROUP: &str = "directory-pair";
/// Contended names and logs change at this interval, which bounds the checker's search.
const ROUND_MICROSECONDS: i64 = 4_000_000;
const SEQUENCE_BITS: u32 = 24;

type Step = fn(&mut Worker) -> Result<()>;

/// The name, step and longest delay between steps in milliseconds of each thread of a mount.
pub const ROLES: [(&str, Step, u64); 10] = [
    ("checkpoint", Worker::save_checkpoint, 600),
    ("churn", Worker::replace_random_churn_file, 60),
    ("reader", Worker::read_replaced_file, 100),
    ("small", Worker::write_small_file, 100),
    ("handoff", Worker::hand_off_file, 200),
    ("overwrite", Worker::access_regions, 100),
    ("append", Worker::access_log, 100),
    ("lock", Worker::increment_counter, 300),
    ("names", Worker::change_names, 20),
    ("directories", Worker::change_directories, 200),
];

pub struct Worker {
    recorder: Recorder,
    mounts: Vec<Mount>,
    mount: Mount,
    random: ChaCha8Rng,
    churn_file_count: u64,
    /// The client id and thread index, above a sequence number.
    last_content: u64,
    /// Changes after an unknown outcome, so that later hand-offs are checked exactly.
    hand_off_path: Option<String>,
}

fn get_churn_path(index: u64) -> String {
    format!("{}/churn-{index}", index % DIRECTORY_COUNT)
}

fn get_round() -> i64 {
    get_time() / ROUND_MICROSECONDS
}

impl Worker {
    /// `thread_index` must be unique among all workers of `options.client_id`.
    pub fn new(
        options: &WorkloadOptions,
        role: &str,
        mount_index: usize,
        thread_index: u8,
    ) -> Result<Self> {
        let mounts = options.client.list_mounts();
        let mount = mounts[mount_index].clone();
        let name = format!("{role}-{}-{thread_index}", mount.name);
        let writer_id = u64::from(options.client.client_id) << 8 | u64::from(thread_index);
        let mut random = ChaCha8Rng::seed_from_u64(options.seed);
        random.set_stream(writer_id);
        Ok(Self {
            recorder: Recorder::new(HistoryWriter::create(&options.client.history, &name)?),
            mounts,
            mount,
            random,
            churn_file_count: options.churn_file_count,
            last_content: writer_id << SEQUENCE_BITS,
            hand_off_path: None,
        })
    }

    pub fn sleep_random_duration(&mut self, max_delay_ms: u64) {
        sleep(Duration::from_millis(
            self.random.random_range(0..=max_delay_ms),
        ));
    }

    fn choose_write(&mut self, lengths: Range<u64>) -> WriteRequest {
        self.last_content += 1;
        let modes = [SyncMode::Fsync, SyncMode::Fdatasync, SyncMode::CloseOnly];
        WriteRequest {
            content: self.last_content,
            offset_bytes: 0,
            length_bytes: self.random.random_range(lengths) / WORD_BYTES * WORD_BYTES,
            sync_mode: modes[self.random.random_range(0..modes.len())],
        }
    }

    fn choose_directory(&mut self) -> u64 {
        self.random.random_range(0..DIRECTORY_COUNT)
    }

    /// Returns the worker's own mount only if the host has no other.
    fn choose_other_mount(&mut self) -> Mount {
        let others: Vec<_> = (self.mounts.iter())
            .filter(|mount| mount.name != self.mount.name)
            .collect();
        (*others.choose(&mut self.random).unwrap_or(&&self.mount)).clone()
    }

    fn run_file_action(&mut self, path: &str, action: FileAction) -> Result<Outcome> {
        (self.recorder).run_operation(&self.mount, path, Action::File(action))
    }

    fn run_name_action(&mut self, group: &str, path: &str, action: NameAction) -> Result<Outcome> {
        let group = group.to_owned();
        (self.recorder).run_operation(&self.mount, path, Action::Name { group, action })
    }

    fn run_on_other_mount(&mut self, path: &str, action: FileAction) -> Result<Outcome> {
        let mount = self.choose_other_mount();
        (self.recorder).run_operation(&mount, path, Action::File(action))
    }

    pub fn create_shared_files(&mut self) -> Result<()> {
        let size_bytes = REGION_BYTES * REGION_COUNT;
        let write = self.choose_write(size_bytes..size_bytes + 1);
        let mut outcomes = vec![self.run_file_action(OVERWRITE_PATH, FileAction::Rewrite(write))?];
        for (path, _) in DIRECTORY_PAIR {
            let action = NameAction::MakeDirectory;
            outcomes.push(self.run_name_action(DIRECTORY_PAIR_GROUP, path, action)?);
        }
        ensure!(
            outcomes.iter().all(|outcome| *outcome == Outcome::Done),
            "cannot create the shared files: {outcomes:?}"
        );
        Ok(())
    }

    /// The temporary file is in a random directory, so most renames span shards.
    fn replace_file(&mut self, path: &str, lengths: Range<u64>) -> Result<()> {
        let write = self.choose_write(lengths);
        let temporary_path = format!("{}/temporary-{}", self.choose_directory(), write.content);
        let action = FileAction::Replace {
            write,
            temporary_path,
        };
        self.run_file_action(path, action).map(drop)
    }

    fn choose_checkpoint_path(&mut self) -> String {
        let index = self.random.random_range(0..CHECKPOINT_COUNT);
        format!("{}/checkpoint-{index}", index % DIRECTORY_COUNT)
    }

    fn save_checkpoint(&mut self) -> Result<()> {
        let path = self.choose_checkpoint_path();
        self.replace_file(&path, CHECKPOINT_BYTES)
    }

    pub fn replace_churn_file(&mut self, index: u64) -> Result<()> {
        self.replace_file(&get_churn_path(index), CHURN_BYTES)
    }

    pub fn replace_random_churn_file(&mut self) -> Result<()> {
        let index = self.random.random_range(0..self.churn_file_count);
        self.replace_churn_file(index)
    }

    fn read_replaced_file(&mut self) -> Result<()> {
        let path = if self.random.random_bool(0.3) {
            self.choose_checkpoint_path()
        } else {
            get_churn_path(self.random.random_range(0..self.churn_file_count))
        };
        self.run_file_action(&path, FileAction::Read).map(drop)
    }

    fn write_small_file(&mut self) -> Result<()> {
        let write = self.choose_write(SMALL_FILE_BYTES);
        let path = format!("{}/small-{}", self.choose_directory(), write.content);
        if self.run_file_action(&path, FileAction::Rewrite(write))? != Outcome::Done {
            return Ok(());
        }
        match self.random.random_range(0..20) {
            0 => self.read_removed_file(&path),
            1..10 => self.run_file_action(&path, FileAction::Remove).map(drop),
            _ => self.run_on_other_mount(&path, FileAction::Read).map(drop),
        }
    }

    /// Opens the file on another mount, removes it, and reads it through the open descriptor.
    fn read_removed_file(&mut self, path: &str) -> Result<()> {
        let mount = self.choose_other_mount();
        let mut read =
            (self.recorder).begin_operation(&mount, path, Action::File(FileAction::Read))?;
        let file = read.open_file(path, OFlags::RDONLY);
        self.run_file_action(path, FileAction::Remove)?;
        self.sleep_random_duration(2000);
        let result = file.and_then(|file| read.read_file(file));
        self.recorder.finish_operation(read, result).map(drop)
    }

    /// Rewrites one file repeatedly, so that the reading mounts have cached its older content.
    fn hand_off_file(&mut self) -> Result<()> {
        let lengths = if self.random.random() {
            HAND_OFF_BYTES
        } else {
            // An unchanged size gives the kernel no reason to invalidate its page cache.
            REGION_BYTES..REGION_BYTES + 1
        };
        let write = self.choose_write(lengths);
        let path = (self.hand_off_path.take())
            .unwrap_or_else(|| format!("{}/handoff-{}", self.choose_directory(), write.content));
        if self.run_file_action(&path, FileAction::Rewrite(write))? == Outcome::Done {
            self.run_on_other_mount(&path, FileAction::Read)?;
            self.hand_off_path = Some(path);
        }
        Ok(())
    }

    fn access_regions(&mut self) -> Result<()> {
        let action = if self.random.random() {
            let first = self.random.random_range(0..REGION_COUNT);
            let count = self.random.random_range(1..=4.min(REGION_COUNT - first));
            FileAction::Overwrite(WriteRequest {
                offset_bytes: first * REGION_BYTES,
                ..self.choose_write(count * REGION_BYTES..count * REGION_BYTES + 1)
            })
        } else {
            FileAction::Read
        };
        self.run_file_action(OVERWRITE_PATH, action).map(drop)
    }

    fn access_log(&mut self) -> Result<()> {
        let round = get_round() as u64;
        let path = format!("{}/log-{round}", round % DIRECTORY_COUNT);
        let action = if self.random.random_bool(0.8) {
            FileAction::Append(self.choose_write(RECORD_BYTES))
        } else {
            FileAction::Read
        };
        self.run_file_action(&path, action).map(drop)
    }

    fn increment_counter(&mut self) -> Result<()> {
        (self.run_file_action(COUNTER_PATH, FileAction::AddToCounter(1))).map(drop)
    }

    fn change_names(&mut self) -> Result<()> {
        let group = format!("names-{}", get_round());
        let names = [(0, 'a'), (0, 'b'), (1, 'a'), (2, 'a'), (3, 'a')];
        let paths: Vec<_> = (names.choose_multiple(&mut self.random, 2))
            .map(|(directory, suffix)| format!("{directory}/{group}-{suffix}"))
            .collect();
        let create_rename = |mode| NameAction::Rename {
            target: paths[1].clone(),
            mode,
        };
        let action = match self.random.random_range(0..13) {
            0..3 => NameAction::Create,
            3..5 => NameAction::Unlink,
            5..7 => NameAction::Open,
            7..9 => create_rename(RenameMode::Replace),
            9 => create_rename(RenameMode::NoReplace),
            10 => create_rename(RenameMode::Exchange),
            _ => return self.link_file(&group, &paths[0], &paths[1]),
        };
        self.run_name_action(&group, &paths[0], action).map(drop)
    }

    /// Linux resolves the source of `link` before it links, so the two are separate operations.
    fn link_file(&mut self, group: &str, source: &str, target: &str) -> Result<()> {
        let create_action = |action| Action::Name {
            group: group.to_owned(),
            action,
        };
        let mut open = (self.recorder).begin_operation(
            &self.mount,
            source,
            create_action(NameAction::Open),
        )?;
        let result = (open.open_file(source, OFlags::RDONLY))
            .and_then(|file| Ok((open.get_inode(&file)?, file)));
        let (inode, file) = match result {
            Ok(opened) => opened,
            Err(error) => return self.recorder.finish_operation(open, Err(error)).map(drop),
        };
        (self.recorder).finish_operation(open, Ok(Outcome::Number(inode)))?;
        let action = create_action(NameAction::Link(inode));
        let mut link = self.recorder.begin_operation(&self.mount, target, action)?;
        let result = link.link_file(&file, target).map(|()| Outcome::Done);
        self.recorder.finish_operation(link, result).map(drop)
    }

    fn change_directories(&mut self) -> Result<()> {
        let (outer, inner) = DIRECTORY_PAIR[self.random.random_range(0..DIRECTORY_PAIR.len())];
        let create_rename = |target: &str| NameAction::Rename {
            target: target.to_owned(),
            mode: RenameMode::NoReplace,
        };
        let path = format!("{}/directory", self.choose_directory());
        let (group, path, action) = match self.random.random_range(0..7) {
            0..2 => (DIRECTORY_PAIR_GROUP, outer, create_rename(inner)),
            2..4 => (DIRECTORY_PAIR_GROUP, inner, create_rename(outer)),
            4 => (DIRECTORY_PAIR_GROUP, inner, NameAction::Open),
            5 => (&*path, &*path, NameAction::MakeDirectory),
            _ => (&*path, &*path, NameAction::RemoveDirectory),
        };
        self.run_name_action(group, path, action).map(drop)
    }
}
