//! Files that clients overwrite, truncate and punch in turn, under an exclusive lock.
//!
//! Each holder must find the previous holder's flushed changes, then some prefix of its other
//! changes (I4), and nothing from a holder whose session has expired.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use rand::Rng;
use shinglefs_client::{Access, File, WritePosition};
use shinglefs_protocol::file::{FileLock, LockMode, SetAttributes};
use shinglefs_protocol::{InodeId, Result};
use tokio::time::{Instant, sleep};

use super::Application;
use crate::files::{generate_content, read_to_end, verify_credit};
use crate::profile::choose_value;

const MAX_OFFSET: usize = 100_000;
const MAX_CHANGE_BYTES: usize = 40_000;

#[derive(Clone, Copy, Debug)]
enum Change {
    Write {
        offset: usize,
        length_bytes: usize,
        id: u64,
    },
    PunchHole {
        offset: usize,
        length_bytes: usize,
    },
    Truncate {
        size_bytes: usize,
    },
}

fn write_bytes(content: &mut Vec<u8>, offset: usize, data: &[u8]) {
    content.resize(content.len().max(offset + data.len()), 0);
    content[offset..][..data.len()].copy_from_slice(data);
}

impl Change {
    fn apply(self, content: &mut Vec<u8>) {
        match self {
            Self::Write {
                offset,
                length_bytes,
                id,
            } => write_bytes(content, offset, &generate_content(id, length_bytes)),
            Self::PunchHole {
                offset,
                length_bytes,
            } => content
                .iter_mut()
                .skip(offset)
                .take(length_bytes)
                .for_each(|byte| *byte = 0),
            Self::Truncate { size_bytes } => content.resize(size_bytes, 0),
        }
    }

    fn get_range(self) -> Range<usize> {
        match self {
            Self::Write {
                offset,
                length_bytes,
                ..
            }
            | Self::PunchHole {
                offset,
                length_bytes,
            } => offset..offset + length_bytes,
            Self::Truncate { size_bytes } => size_bytes..usize::MAX,
        }
    }

    /// Whether a leading part of this write turns `content` into `observed`, after `later_changes`.
    fn is_partly_applied(self, content: &[u8], later_changes: &[Self], observed: &[u8]) -> bool {
        let Self::Write {
            offset,
            length_bytes,
            id,
        } = self
        else {
            return false;
        };
        let data = generate_content(id, length_bytes);
        let complete_content = apply_changes(content, &[&[self], later_changes].concat());
        let pairs = (complete_content.iter().zip(observed))
            .skip(offset)
            .take(length_bytes);
        let common_bytes = pairs
            .take_while(|(expected, actual)| expected == actual)
            .count();
        let mut content = content.to_vec();
        write_bytes(&mut content, offset, &data[..common_bytes]);
        apply_changes(&content, later_changes) == observed
    }
}

fn apply_changes(content: &[u8], changes: &[Change]) -> Vec<u8> {
    let mut content = content.to_vec();
    changes.iter().for_each(|change| change.apply(&mut content));
    content
}

#[derive(Default)]
struct FileState {
    flushed_content: Vec<u8>,
    pending_changes: Vec<Change>,
    /// The host of the latest holder. It dangles once that holder unlocks, fails or crashes.
    holder: Weak<usize>,
    lock_time_ms: u64,
}

impl FileState {
    /// If `may_lack_space`, truncations and holes can succeed after earlier writes were dropped.
    fn is_possible(&self, observed: &[u8], may_lack_space: bool) -> bool {
        let mut content = self.flushed_content.clone();
        for (index, change) in self.pending_changes.iter().enumerate() {
            let mut removals = self.pending_changes[index..].to_vec();
            removals.retain(|change| !matches!(change, Change::Write { .. }));
            let is_result = |later_changes| {
                apply_changes(&content, later_changes) == observed
                    || change.is_partly_applied(&content, later_changes, observed)
            };
            if is_result(&[]) || (may_lack_space && is_result(&removals)) {
                return true;
            }
            change.apply(&mut content);
        }
        content == observed
    }
}

/// The hosts that may get `WriteConflict`: another host has changed bytes that they had not flushed.
#[derive(Default)]
struct Conflicts {
    /// By host index.
    unflushed_ranges: BTreeMap<usize, Vec<Range<usize>>>,
    /// The time of the latest such change, by the index of the host that it affects.
    times_ms: BTreeMap<usize, u64>,
}

impl Conflicts {
    fn record_change(&mut self, host_index: usize, change: Change, time_ms: u64) {
        let range = change.get_range();
        let overlaps = |other: &Range<usize>| other.start < range.end && range.start < other.end;
        for (&other_index, ranges) in &self.unflushed_ranges {
            if other_index != host_index && ranges.iter().any(overlaps) {
                self.times_ms.insert(other_index, time_ms);
            }
        }
        if matches!(change, Change::Write { .. }) {
            let ranges = self.unflushed_ranges.entry(host_index).or_default();
            ranges.push(range);
        }
    }
}

pub struct LockedFile {
    inode: InodeId,
    is_flock: bool,
    conflicts: Mutex<Conflicts>,
    state: Mutex<FileState>,
}

impl LockedFile {
    pub fn new(inode: InodeId, is_flock: bool) -> Self {
        Self {
            inode,
            is_flock,
            conflicts: Mutex::default(),
            state: Mutex::default(),
        }
    }

    /// Whether another host has changed unflushed bytes of `host_index` since `start_ms`.
    pub fn has_conflict(&self, host_index: usize, start_ms: u64) -> bool {
        (self.conflicts.lock().times_ms.get(&host_index)).is_some_and(|&ms| ms >= start_ms)
    }

    /// Calls `update` unless a later holder has taken over. Returns whether it did.
    fn update_state(&self, holder: &Arc<usize>, update: impl FnOnce(&mut FileState)) -> bool {
        let mut state = self.state.lock();
        let is_holder = state.holder.ptr_eq(&Arc::downgrade(holder));
        if is_holder {
            update(&mut state);
        }
        is_holder
    }
}

/// Returns at a moment when the client is certain that it still holds its lock.
async fn confirm_lock(file: &File) -> Result<()> {
    loop {
        let start_time = Instant::now();
        verify_credit(file.flush().await)?;
        if start_time.elapsed().is_zero() {
            return Ok(());
        }
        sleep(Duration::from_millis(100)).await;
    }
}

impl Application {
    pub(super) async fn run_locked_file(&mut self) -> Result<()> {
        let model = self.model.clone();
        let (file, change_count) = (
            self.choose_item(&model.locked_files),
            choose_value(&mut self.generator, &[1, 2, 3, 4, 6, 100]),
        );
        self.modify_locked_file(file, change_count).await
    }

    pub(super) async fn modify_locked_file(
        &mut self,
        model: &LockedFile,
        change_count: usize,
    ) -> Result<()> {
        let file = self
            .client
            .open_file(model.inode, Access::ReadWrite)
            .await?;
        let result = self.modify_open_file(model, &file, change_count).await;
        result.and(verify_credit(file.close().await))
    }

    async fn modify_open_file(
        &mut self,
        model: &LockedFile,
        file: &File,
        change_count: usize,
    ) -> Result<()> {
        let inode = model.inode;
        let lock = FileLock::for_whole_file(model.is_flock, file.id(), LockMode::Exclusive);
        file.set_lock(lock, std::future::pending()).await?;
        let mut content = read_to_end(file, 1 << 20).await?;
        confirm_lock(file).await?;
        let holder = Arc::new(self.host_index);
        {
            let mut state = model.state.lock();
            if let Some(other_host) = state.holder.upgrade() {
                let is_silenced = (self.model.conditions.lock())
                    .may_have_expired(*other_host, state.lock_time_ms);
                assert!(
                    is_silenced,
                    "hosts {other_host} and {holder} both hold the exclusive lock of {inode}"
                );
            }
            let may_lack_space = self
                .model
                .conditions
                .lock()
                .may_lack_space(state.lock_time_ms);
            assert!(
                state.is_possible(&content, may_lack_space),
                "P1, P3 or I4: {inode} is not its flushed content with a prefix of {:?}",
                state.pending_changes
            );
            *state = FileState {
                flushed_content: content.clone(),
                pending_changes: Vec::new(),
                holder: Arc::downgrade(&holder),
                lock_time_ms: self.get_time_ms(),
            };
        }
        // Many changes are small and mostly buffered, which fragments the file.
        let is_fragmenting = change_count > 10;
        let (max_bytes, flush_probability) = if is_fragmenting {
            (40, 0.02)
        } else {
            (MAX_CHANGE_BYTES, 0.3)
        };
        for remaining_count in (0..change_count).rev() {
            if self.generator.random_bool(flush_probability / 10.0) {
                sleep(self.generate_delay(4000)).await;
            }
            let change = self.generate_change(max_bytes, flush_probability);
            tracing::debug!(%inode, ?change, "changing a locked file");
            let is_recorded =
                model.update_state(&holder, |state| state.pending_changes.push(change));
            change.apply(&mut content);
            (model.conflicts.lock()).record_change(self.host_index, change, self.get_time_ms());
            self.send_change(inode, file, change).await?;
            if self.generator.random_bool(flush_probability) {
                let observed = read_to_end(file, 1 << 20).await?;
                confirm_lock(file).await?;
                assert!(
                    observed == content,
                    "P5: {inode} differs from what its lock holder wrote"
                );
            }
            if remaining_count == 0 || self.generator.random_bool(flush_probability) {
                verify_credit(file.flush().await)?;
                (model.conflicts.lock().unflushed_ranges).remove(&self.host_index);
                assert!(
                    is_recorded,
                    "{inode} accepted {change:?} after its lock was lost"
                );
                model.update_state(&holder, |state| {
                    state.flushed_content = content.clone();
                    state.pending_changes.clear();
                });
            }
        }
        Ok(())
    }

    fn generate_change(&mut self, max_bytes: usize, flush_probability: f64) -> Change {
        let offset = self.generator.random_range(0..MAX_OFFSET);
        let length_bytes = self.generate_length(max_bytes);
        match (
            self.generator.random_bool(flush_probability),
            self.generator.random(),
        ) {
            (true, true) => Change::Truncate { size_bytes: offset },
            (true, false) => Change::PunchHole {
                offset,
                length_bytes,
            },
            _ => Change::Write {
                offset,
                length_bytes,
                id: self.generate_id(),
            },
        }
    }

    async fn send_change(&self, inode: InodeId, file: &File, change: Change) -> Result<()> {
        match change {
            Change::Write {
                offset,
                length_bytes,
                id,
            } => {
                file.write(
                    WritePosition::At(offset as u64),
                    &generate_content(id, length_bytes),
                )
                .await
            }
            Change::PunchHole {
                offset,
                length_bytes,
            } => {
                file.change_range(offset as u64, length_bytes as u64, true, false)
                    .await
            }
            Change::Truncate { size_bytes } => {
                let size_bytes = Some(size_bytes as u64);
                let changes = SetAttributes {
                    inode,
                    size_bytes,
                    ..SetAttributes::default()
                };
                self.client.set_attributes(changes).await.map(drop)
            }
        }
    }
}
