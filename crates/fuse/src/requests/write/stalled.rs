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
    load_budgets: [Arc<Semaphore>; 2],
    /// The size of each of `load_budgets`.
    load_bytes: usize,
    spill_directory: PathBuf,
    /// The newest file, and its length.
    spill_file: Mutex<(Weak<SpillFile>, u64)>,
}

pub enum StalledData {
    Copied {
        data: Bytes,
        _permit: Option<OwnedSemaphorePermit>,
    },
    Spilled {
        file: Arc<SpillFile>,
        offset: u64,
        seal: Arc<RecordSeal>,
        length_bytes: usize,
        budgets: [Arc<Semaphore>; 2],
        /// A record that exceeds its budget takes all of it.
        permit_count: u32,
    },
}

/// What the holder of loaded data may wait for. Each has its own budget.
#[derive(Clone, Copy)]
pub enum LoadPurpose {
    /// Only for the write buffer, so that a file without credit delays no write to another one.
    Buffering,
    /// Also for other requests, but never for credit.
    Inspection,
}

impl StalledWrites {
    pub fn new(memory_bytes: usize, spill_directory: PathBuf) -> Self {
        let load_bytes = (memory_bytes / 16).max(MAX_REQUEST_BYTES as usize);
        Self {
            copy_budget: Arc::new(Semaphore::new(memory_bytes.saturating_sub(2 * load_bytes))),
            load_budgets: [(); 2].map(|()| Arc::new(Semaphore::new(load_bytes))),
            load_bytes,
            spill_directory,
            spill_file: Mutex::default(),
        }
    }

    /// Fails with `ENOMEM` if `data` fits neither in memory nor in a temporary file.
    pub fn hold_data(&self, data: &[u8]) -> RequestResult<StalledData> {
        self.hold_within_limit(data).map_err(|error| {
            let directory = self.spill_directory.display();
            tracing::error!(%error, "a stalled write failed with ENOMEM: cannot write to {directory}");
            Errno::ENOMEM.into()
        })
    }

    /// Keeps `pages` in memory in that case, because the kernel takes the pages of a failed write-back for
    /// clean. Its limit of dirty pages includes those under write-back, and so bounds that memory.
    pub fn hold_pages(&self, pages: &[u8]) -> StalledData {
        self.hold_within_limit(pages).unwrap_or_else(|error| {
            tracing::debug!(%error, "cannot spill a stalled write-back");
            StalledData::Copied {
                data: Bytes::copy_from_slice(pages),
                _permit: None,
            }
        })
    }

    pub fn hold_within_limit(&self, data: &[u8]) -> io::Result<StalledData> {
        match self
            .copy_budget
            .clone()
            .try_acquire_many_owned(data.len() as u32)
        {
            Ok(permit) => Ok(StalledData::Copied {
                data: Bytes::copy_from_slice(data),
                _permit: Some(permit),
            }),
            Err(_) => self.spill_data(data),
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
            seal: Arc::new(seal),
            length_bytes: data.len(),
            budgets: self.load_budgets.clone(),
            permit_count: data.len().min(self.load_bytes) as u32,
        })
    }
}

impl StalledData {
    pub fn count_bytes(&self) -> usize {
        match self {
            Self::Copied { data, .. } => data.len(),
            Self::Spilled { length_bytes, .. } => *length_bytes,
        }
    }

    /// Keep `self` and the permit for as long as the bytes.
    pub async fn load_data(
        &self, purpose: LoadPurpose,
    ) -> RequestResult<(Bytes, Option<OwnedSemaphorePermit>)> {
        match self {
            Self::Copied { data, .. } => Ok((data.clone(), None)),
            &Self::Spilled {
                ref file,
                offset,
                ref seal,
                length_bytes,
                ref budgets,
                permit_count,
            } => {
                let (file, seal) = (file.clone(), seal.clone());
                let budget = budgets[purpose as usize].clone();
                let permit = budget.acquire_many_owned(permit_count).await;
                run_blocking(move || {
                    let mut data = vec![0; length_bytes];
                    file.read_record(offset, &seal, &mut data)?;
                    Ok((data.into(), permit.ok()))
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
        let writes = StalledWrites::new(4 * REQUEST_BYTES, std::env::temp_dir());
        let held = Vec::from_iter(
            (0..70).map(|byte| writes.hold_data(&vec![byte; REQUEST_BYTES]).unwrap()),
        );
        assert_eq!(
            held.iter()
                .filter(|data| matches!(data, StalledData::Copied { .. }))
                .count(),
            2
        );
        for (byte, data) in (0..70).zip(held).rev() {
            assert!(
                data.load_data(LoadPurpose::Buffering).await.unwrap().0
                    == vec![byte; REQUEST_BYTES]
            );
        }
        assert!(writes.spill_file.lock().0.upgrade().is_none());
    }

    #[tokio::test]
    async fn pages_stay_in_memory_if_they_cannot_be_spilled() {
        let pages = StalledWrites::new(0, "/dev/null".into()).hold_pages(b"x");
        assert_eq!(
            pages.load_data(LoadPurpose::Inspection).await.unwrap().0,
            "x"
        );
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
