//! Holds the data of writes that cannot enter the write buffer at once.
//!
//! The kernel hands over a write with its data, and a FUSE thread that stopped reading would delay all
//! other requests. So data above the memory limit waits in encrypted temporary files.

use std::io;
use std::path::PathBuf;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use fuser::Errno;
use parking_lot::Mutex;
use shinglefs_client::{RecordSeal, SpillFile};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::convert::{MAX_REQUEST_BYTES, RequestResult, run_blocking};

/// A file is deleted with its last write, so this bounds the space that finished writes occupy.
const MAX_SPILL_FILE_BYTES: u64 = 64 << 20;

pub struct StalledWrites {
    copy_budget: Arc<Semaphore>,
    /// Separate from `copy_budget`, whose holders may be waiting for a spilled predecessor.
    load_budget: Arc<Semaphore>,
    spill_directory: PathBuf,
    /// The newest file, and its length.
    spill_file: Mutex<(Weak<SpillFile>, u64)>,
}

pub enum StalledData {
    Copied(Bytes, OwnedSemaphorePermit),
    Spilled {
        file: Arc<SpillFile>,
        offset: u64,
        seal: RecordSeal,
        length_bytes: usize,
        budget: Arc<Semaphore>,
    },
}

impl StalledWrites {
    pub fn new(memory_bytes: usize, spill_directory: PathBuf) -> Self {
        let load_bytes = (memory_bytes / 8).max(MAX_REQUEST_BYTES as usize);
        Self {
            copy_budget: Arc::new(Semaphore::new(memory_bytes.saturating_sub(load_bytes))),
            load_budget: Arc::new(Semaphore::new(load_bytes)),
            spill_directory,
            spill_file: Mutex::default(),
        }
    }

    /// Fails with `ENOMEM` if `data` fits neither in memory nor in a temporary file.
    pub fn hold_data(&self, data: &[u8]) -> RequestResult<StalledData> {
        match self.copy_budget.clone().try_acquire_many_owned(data.len() as u32) {
            Ok(permit) => Ok(StalledData::Copied(Bytes::copy_from_slice(data), permit)),
            Err(_) => self.spill_data(data).map_err(|error| {
                let directory = self.spill_directory.display();
                tracing::error!(%error, "a stalled write failed with ENOMEM: cannot write to {directory}");
                Errno::ENOMEM.into()
            }),
        }
    }

    fn spill_data(&self, data: &[u8]) -> io::Result<StalledData> {
        let mut newest = self.spill_file.lock();
        let (file, offset) = match newest.0.upgrade() {
            Some(file) if newest.1 < MAX_SPILL_FILE_BYTES => (file, newest.1),
            _ => (Arc::new(SpillFile::create(&self.spill_directory)?), 0),
        };
        *newest = (Arc::downgrade(&file), offset + data.len() as u64);
        drop(newest);
        let seal = file.write_records(offset, data, data.len())?.remove(0);
        Ok(StalledData::Spilled {
            file,
            offset,
            seal,
            length_bytes: data.len(),
            budget: self.load_budget.clone(),
        })
    }
}

impl StalledData {
    /// Keep the permit until the data is in the write buffer.
    pub async fn load_data(self) -> RequestResult<(Bytes, OwnedSemaphorePermit)> {
        match self {
            Self::Copied(data, permit) => Ok((data, permit)),
            Self::Spilled {
                file,
                offset,
                seal,
                length_bytes,
                budget,
            } => {
                let permit = budget.acquire_many_owned(length_bytes as u32).await;
                run_blocking(move || {
                    let mut data = vec![0; length_bytes];
                    file.read_record(offset, &seal, &mut data)?;
                    Ok((data.into(), permit.expect("the semaphore is never closed")))
                })
                .await
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const REQUEST_BYTES: usize = MAX_REQUEST_BYTES as usize;

    #[tokio::test]
    async fn data_above_memory_limit_returns_intact_and_leaves_no_file() {
        let writes = StalledWrites::new(3 * REQUEST_BYTES, std::env::temp_dir());
        let held = Vec::from_iter(
            (0..70).map(|byte| writes.hold_data(&vec![byte; REQUEST_BYTES]).unwrap()),
        );
        assert_eq!(
            held.iter()
                .filter(|data| matches!(data, StalledData::Copied(..)))
                .count(),
            2
        );
        for (byte, data) in (0..70).zip(held).rev() {
            assert!(data.load_data().await.unwrap().0 == vec![byte; REQUEST_BYTES]);
        }
        assert!(writes.spill_file.lock().0.upgrade().is_none());
    }

    #[test]
    fn write_fails_if_it_cannot_be_spilled() {
        let writes = StalledWrites::new(0, "/dev/null".into());
        assert_eq!(
            writes.hold_data(b"x").err().map(|error| error.0),
            Some(Errno::ENOMEM)
        );
    }
}
