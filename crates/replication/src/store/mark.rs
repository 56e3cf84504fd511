//! The log mark: the end of the log, kept in host memory, by which a restarted process recognizes an
//! old copy of its drive.
//!
//! Invariant: the mark is written after each frame and before that frame is acknowledged. So the log
//! of a current drive ends at the mark or one frame later.

use std::collections::BTreeMap;
use std::fs::{DirBuilder, File};
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt};
use std::path::Path;
use std::{fmt, io};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use shinglefs_protocol::codec;
use twox_hash::XxHash3_64;

use super::{Generations, Store, StoreError, StoreState};
use crate::lost_state::Freshness;
use crate::types::ReplicaId;

/// Memory that outlives the process. It must never return to an earlier content, but may be erased.
pub trait MarkStorage: fmt::Debug + Send + Sync {
    fn read_mark(&self) -> Vec<u8>;
    fn write_mark(&self, bytes: &[u8]);
}

/// The memory of a simulated host.
#[derive(Debug, Default)]
pub struct MarkBuffer(Mutex<Vec<u8>>);

impl MarkStorage for MarkBuffer {
    fn read_mark(&self) -> Vec<u8> {
        self.0.lock().clone()
    }

    fn write_mark(&self, bytes: &[u8]) {
        bytes.clone_into(&mut self.0.lock());
    }
}

#[derive(Debug)]
pub struct MarkFile(File);

impl MarkFile {
    /// Opens or creates the file `name` in this user's private directory below `tmpfs_directory`.
    pub fn open(tmpfs_directory: &Path, name: &str) -> io::Result<Self> {
        let uid = rustix::process::geteuid().as_raw();
        let directory = tmpfs_directory.join(format!("shinglefs-log-marks-{uid}"));
        (DirBuilder::new().recursive(true).mode(0o700)).create(&directory)?;
        let metadata = directory.symlink_metadata()?;
        if metadata.uid() != uid || metadata.mode() & 0o022 != 0 {
            let reason = format!("other users can write to {}", directory.display());
            return Err(io::Error::other(reason));
        }
        let mut options = File::options();
        options.read(true).write(true).create(true).truncate(false);
        options.open(directory.join(name)).map(Self)
    }
}

impl MarkStorage for MarkFile {
    fn read_mark(&self) -> Vec<u8> {
        let mut bytes = vec![0; self.0.metadata().map_or(0, |file| file.len()) as usize];
        let result = self.0.read_exact_at(&mut bytes, 0);
        result.map(|()| bytes).unwrap_or_default()
    }

    fn write_mark(&self, bytes: &[u8]) {
        // A full tmpfs must not leave the previous mark in place.
        let length = self.0.write_all_at(bytes, 0).map_or(0, |()| bytes.len());
        if let Err(error) = self.0.set_len(length as u64) {
            tracing::error!(%error, length, "cannot set the length of the log mark");
        }
    }
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct LogMark {
    next_sequence: u64,
    replicas: BTreeMap<ReplicaId, Freshness>,
    /// The generations of each replica's peers that may not be durable yet.
    #[serde(default)]
    pub queued_generations: BTreeMap<ReplicaId, Generations>,
}

impl LogMark {
    fn decode(bytes: &[u8]) -> Option<Self> {
        let (body, hash) = bytes.split_last_chunk()?;
        (XxHash3_64::oneshot(body).to_le_bytes() == *hash).then(|| codec::decode(body).ok())?
    }

    /// A replica that is not listed was created by this process.
    fn get_freshness(&self, replica: ReplicaId) -> Freshness {
        *self.replicas.get(&replica).unwrap_or(&Freshness::Current)
    }
}

impl Store {
    /// Compares the replayed log, which ends before `next_sequence`, with the previous process's mark.
    pub(super) fn load_mark(&self, next_sequence: u64) {
        let previous = (self.mark_storage.as_ref())
            .and_then(|storage| LogMark::decode(&storage.read_mark()))
            .unwrap_or_default();
        let extra_frame_count = next_sequence.checked_sub(previous.next_sequence);
        let get_freshness = |replica| match (previous.replicas.get(&replica), extra_frame_count) {
            (Some(_), None) => Freshness::Old,
            (Some(&freshness), Some(0 | 1)) => freshness,
            _ => Freshness::Unknown,
        };
        let mut state = self.state.lock();
        let replicas = state.logs.keys();
        state.mark.replicas = replicas.map(|&id| (id, get_freshness(id))).collect();
        for (replica, generations) in previous.queued_generations {
            // This fails only if the log no longer has `replica`.
            drop(state.queue_generations(replica, generations));
        }
        self.save_mark(&mut state, next_sequence);
    }

    pub(super) fn save_mark(&self, state: &mut StoreState, next_sequence: u64) {
        let replicas = (state.logs.keys()).map(|&id| (id, state.mark.get_freshness(id)));
        state.mark.replicas = replicas.collect();
        state.mark.next_sequence = next_sequence;
        if state.are_generations_durable() {
            state.mark.queued_generations.clear();
        }
        if let Some(storage) = &self.mark_storage {
            let mut bytes = codec::encode(&state.mark);
            bytes.extend(XxHash3_64::oneshot(&bytes).to_le_bytes());
            storage.write_mark(&bytes);
        }
    }

    pub fn get_freshness(&self, replica: ReplicaId) -> Freshness {
        self.state.lock().mark.get_freshness(replica)
    }

    /// Records that `replica` has caught up, once its queued entries are durable.
    pub async fn mark_as_current(&self, replica: ReplicaId) -> Result<(), StoreError> {
        if self.get_freshness(replica) != Freshness::Current {
            self.commit_update(|state| state.update_header(replica, |_| ()))
                .await?;
            self.set_freshness(replica, Freshness::Current);
        }
        Ok(())
    }

    /// Records that the mark which matches the log of `replica` is outdated.
    pub fn mark_as_old(&self, replica: ReplicaId) {
        self.set_freshness(replica, Freshness::Old);
    }

    fn set_freshness(&self, replica: ReplicaId, freshness: Freshness) {
        let mut state = self.state.lock();
        state.mark.replicas.insert(replica, freshness);
        self.rewrite_mark(&mut state);
    }

    pub(super) fn rewrite_mark(&self, state: &mut StoreState) {
        self.save_mark(state, state.mark.next_sequence);
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    use super::*;

    #[test]
    fn mark_file_keeps_the_last_mark_and_needs_a_private_directory() {
        let parent = tempfile::tempdir().unwrap();
        let open_file = || MarkFile::open(parent.path(), "node");
        let file = open_file().unwrap();
        file.write_mark(b"a longer mark");
        file.write_mark(b"last");
        assert_eq!(open_file().unwrap().read_mark(), b"last");
        let directory = parent.path().read_dir().unwrap().next().unwrap().unwrap();
        std::fs::set_permissions(directory.path(), PermissionsExt::from_mode(0o777)).unwrap();
        assert!(open_file().is_err());
    }
}
