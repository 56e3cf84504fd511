//! Files that are replaced by write, fsync and rename, from any client (P1, P2, P3, P5).
//!
//! Each name is checked as an atomic register whose values are whole files.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use rand::Rng;
use shinglefs_client::{Access, File, WritePosition};
use shinglefs_protocol::file::{RenameEntry, RenameMode};
use shinglefs_protocol::{Error, FileError, Result};
use tokio::time::sleep;

use super::Application;
use crate::files::{
    Path, describe_inode, generate_content, get_content_id, list_directory, open_path, read_file,
    read_to_end, remove_path, verify_credit, write_file,
};
use crate::profile::choose_value;

/// A rename onto the name, or its removal. Times are ids of the observer.
#[derive(Debug)]
struct Version {
    /// The content id and the length. `None` for a removal.
    content: Option<(u64, usize)>,
    /// A time by which it is known to have taken effect.
    end_time: Option<u64>,
}

#[derive(Default)]
struct Register {
    /// By start time.
    versions: BTreeMap<u64, Version>,
    /// The latest start of a version that has taken effect. It replaced all that ended earlier.
    latest_start_time: u64,
}

impl Register {
    fn mark_effective(&mut self, start_time: u64, now: u64) {
        let version = self
            .versions
            .get_mut(&start_time)
            .expect("the version has started");
        version.end_time.get_or_insert(now);
        self.latest_start_time = self.latest_start_time.max(start_time);
    }
}

pub struct Slot {
    path: Path,
    register: Mutex<Register>,
}

impl Slot {
    pub fn new(path: Path) -> Self {
        let mut register = Register::default();
        register.versions.insert(
            0,
            Version {
                content: None,
                end_time: Some(1),
            },
        );
        Self {
            path,
            register: Mutex::new(register),
        }
    }
}

impl Application {
    pub(super) async fn run_checkpoint(&mut self) -> Result<()> {
        let model = self.model.clone();
        // The first slots change often and the last ones rarely, so segments become partly dead.
        let slot_count = self.generator.random_range(1..=model.slots.len());
        let slot = self.choose_item(&model.slots[..slot_count]);
        match self.generator.random_range(0..10) {
            0 => self.remove_slot(slot).await,
            1..=3 => self.verify_slot(slot, Duration::ZERO).await,
            _ => self.replace_slot(slot).await,
        }
    }

    /// Reads long after opening, when the file may have been unlinked or moved by the cleaner.
    pub(super) async fn run_slow_reader(&mut self) -> Result<()> {
        let model = self.model.clone();
        let (slot, delay) = (self.choose_item(&model.slots), self.generate_delay(6000));
        self.verify_slot(slot, delay).await
    }

    async fn record_version(
        &self,
        slot: &Slot,
        content: Option<(u64, usize)>,
        change: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        let start_time = self.generate_id();
        slot.register.lock().versions.insert(
            start_time,
            Version {
                content,
                end_time: None,
            },
        );
        change.await.inspect_err(|error| {
            if matches!(error, Error::File(_)) {
                let version = slot.register.lock().versions.remove(&start_time);
                assert!(
                    version.is_some_and(|version| version.end_time.is_none()),
                    "P2: a change of {:?} took effect, but failed with {error}",
                    slot.path
                );
            }
        })?;
        slot.register
            .lock()
            .mark_effective(start_time, self.generate_id());
        Ok(())
    }

    async fn remove_slot(&self, slot: &Slot) -> Result<()> {
        self.record_version(slot, None, self.remove_if_present(&slot.path))
            .await
    }

    async fn remove_if_present(&self, path: &Path) -> Result<()> {
        match remove_path(&self.client, path, false).await {
            Err(Error::File(FileError::NotFound)) => Ok(()),
            result => result,
        }
    }

    async fn replace_slot(&mut self, slot: &Slot) -> Result<()> {
        let (id, length_bytes) = (
            self.generate_id(),
            self.generate_length(self.model.profile.max_file_bytes),
        );
        let mut path = self.generate_path("temporary");
        if self.generator.random_bool(0.7) {
            path.0 = slot.path.0;
        }
        let file = self
            .client
            .create_file(describe_inode(&path), Access::ReadWrite)
            .await?;
        let request_bytes = choose_value(&mut self.generator, &[1000, 4096, 20_000, 1 << 20]);
        let reread_offset = request_bytes
            * self
                .generator
                .random_range(0..4 * length_bytes.div_ceil(request_bytes));
        // A rename flushes the file by itself.
        let is_synced = self.generator.random_bool(0.8);
        let replace = async {
            let content = generate_content(id, length_bytes);
            for (offset, data) in (0..)
                .step_by(request_bytes)
                .zip(content.chunks(request_bytes))
            {
                file.write(WritePosition::At(offset as u64), data).await?;
                if offset == reread_offset {
                    self.verify_buffered_file(&file, &content[..offset + data.len()])
                        .await?;
                }
            }
            if is_synced {
                verify_credit(file.flush().await)?;
            }
            let rename = self.client.rename_entry(RenameEntry {
                source_parent: path.0,
                source_name: path.1.clone(),
                target_parent: slot.path.0,
                target_name: slot.path.1.clone(),
                mode: RenameMode::Replace,
            });
            self.record_version(slot, Some((id, length_bytes)), rename)
                .await
        };
        let result = replace.await;
        if result == Err(FileError::NoSpace.into()) {
            remove_path(&self.client, &path, false).await?;
        }
        result.and(verify_credit(file.close().await))
    }

    /// Opens and reads the file on its writer's client, repeatedly, while its writes commit.
    async fn verify_buffered_file(&self, file: &File, expected: &[u8]) -> Result<()> {
        let inode = file.get_cached_attributes().inode;
        let verify = async {
            for _ in 0..3 {
                let size_bytes = self.client.get_attributes(inode).await?.size_bytes;
                let reader = self.client.open_file(inode, Access::ReadOnly).await?;
                let content = read_to_end(&reader, 50_000).await?;
                // Bytes may be missing only together with a sticky error.
                if size_bytes != expected.len() as u64 || content != expected {
                    verify_credit(file.flush().await)?;
                    panic!(
                        "P5: the writer's client reads {} bytes of {inode} with size_bytes={size_bytes}, expected {} written bytes",
                        content.len(),
                        expected.len()
                    );
                }
            }
            Ok(())
        };
        tokio::try_join!(verify, async { verify_credit(file.flush().await) }).map(drop)
    }

    pub(super) async fn verify_slot(&mut self, slot: &Slot, read_delay: Duration) -> Result<()> {
        let replacement_time = slot.register.lock().latest_start_time;
        let file = open_path(&self.client, &slot.path).await?;
        let open_time = self.generate_id();
        let mut observed = None;
        if let Some(file) = file {
            sleep(read_delay).await;
            let request_bytes = choose_value(&mut self.generator, &[8192, 50_000, 1 << 20]);
            let content = read_to_end(&file, request_bytes).await?;
            let id = get_content_id(&content).unwrap_or_default();
            assert!(
                content == generate_content(id, content.len()),
                "P5: {:?} has wrong bytes",
                slot.path
            );
            observed = Some((id, content.len()));
        }
        let mut register = slot.register.lock();
        let is_possible = |version: &Version| {
            version.content == observed
                && version.end_time.is_none_or(|time| time > replacement_time)
        };
        let mut versions = register.versions.range(..open_time);
        let Some((&start_time, _)) = versions.rfind(|(_, version)| is_possible(version)) else {
            let latest: Vec<_> = register.versions.range(replacement_time..).collect();
            panic!(
                "P1, P2 or P3: {:?} has content id and length {observed:?}, expected one of {latest:?}",
                slot.path
            );
        };
        // All removals look alike, so a missing name does not show which one took effect.
        if observed.is_some() {
            register.mark_effective(start_time, open_time);
        }
        Ok(())
    }

    /// Writes files until the cluster is full, and then verifies and deletes them.
    pub(super) async fn run_fill(&mut self) -> Result<()> {
        let max_bytes = self.model.profile.get_max_write_bytes() as usize;
        // The files of a crashed predecessor would keep the cluster full.
        for &directory in &self.model.directories {
            for entry in list_directory(&self.client, directory).await? {
                if entry.name.starts_with(b"fill") {
                    self.remove_if_present(&(directory, entry.name)).await?;
                }
            }
        }
        let mut files = Vec::new();
        let mut is_written = true;
        while is_written && !self.model.conditions.lock().is_stopping {
            let (path, id) = (self.generate_path("fill"), self.generate_id());
            let length_bytes = self.generate_length(max_bytes);
            let start_ms = self.get_time_ms();
            let result = write_file(&self.client, &path, &generate_content(id, length_bytes)).await;
            is_written = result.is_ok();
            if let Err(error) = result {
                self.check_error("a fill", start_ms, &error).await;
            }
            files.push((path, is_written.then_some((id, length_bytes))));
        }
        sleep(self.generate_delay(10_000)).await;
        for (path, content) in files {
            let start_ms = self.get_time_ms();
            if let Some((id, length_bytes)) = content.filter(|_| self.generator.random_bool(0.3)) {
                match read_file(&self.client, &path).await {
                    Ok(content) => assert!(
                        content == generate_content(id, length_bytes),
                        "P5: {path:?} has wrong bytes"
                    ),
                    Err(error) => self.check_error("a read", start_ms, &error).await,
                }
            }
            match remove_path(&self.client, &path, false).await {
                Err(Error::File(FileError::NotFound)) if content.is_none() => {}
                Err(Error::File(FileError::NoSpace)) => panic!("unlink needs space"),
                Err(error) => self.check_error("an unlink", start_ms, &error).await,
                Ok(()) => {}
            }
        }
        sleep(self.generate_delay(20_000)).await;
        Ok(())
    }
}
