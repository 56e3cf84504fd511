//! Holds the copy of a whole append until its file admits it.
//!
//! Invariant: an append that waits for credit or for a rate limit leaves the memory for such copies to
//! other files (K75). It waits like any stalled write, in memory or in a temporary file.

use std::pin::pin;
use std::time::Duration;

use bytes::Bytes;
use tokio::sync::{OwnedSemaphorePermit, SemaphorePermit};
use tokio::time::timeout;

use crate::convert::RequestResult;
use crate::requests::open_file::OpenFile;
use crate::requests::write::stalled::{LoadPurpose, StalledData, StalledWrites};

/// A shard that has the credit grants it within this time, which is about that of spilling the longest record.
const ADMISSION_TIMEOUT: Duration = Duration::from_millis(100);

pub struct RecordCopy {
    /// The result of `WholeAppends::select_data`, unless that equals the request's data.
    record: Option<Bytes>,
    permit: Option<SemaphorePermit<'static>>,
    /// Replaces the other fields while it waits.
    stalled_record: Option<StalledData>,
}

impl RecordCopy {
    pub fn new(record: Option<Bytes>, permit: Option<SemaphorePermit<'static>>) -> Self {
        Self {
            record,
            permit,
            stalled_record: None,
        }
    }

    /// The copy keeps its memory if it cannot be spilled.
    pub async fn wait_for_admission<T>(
        &mut self, admission: impl Future<Output = T>, open: &OpenFile, writes: &StalledWrites,
    ) -> T {
        let mut admission = pin!(admission);
        if let Some(record) = self.record.as_ref().filter(|record| !record.is_empty()) {
            if let Ok(result) = timeout(ADMISSION_TIMEOUT, &mut admission).await {
                return result;
            }
            match writes.hold_within_limit(record) {
                Ok(data) => {
                    open.whole_appends.replace_remainder(Bytes::new());
                    (self.record, self.permit, self.stalled_record) = (None, None, Some(data));
                }
                Err(error) => tracing::debug!(%error, "cannot spill a stalled append"),
            }
        }
        admission.await
    }

    /// Loads `request_data` for the write buffer, together with a stalled record that begins with it.
    pub async fn load_request(
        &mut self, request_data: &StalledData, open: &OpenFile,
    ) -> RequestResult<(Bytes, Option<OwnedSemaphorePermit>)> {
        let Some(stalled_record) = &self.stalled_record else {
            return request_data.load_data(LoadPurpose::Buffering).await;
        };
        let (record, permit) = stalled_record.load_data(LoadPurpose::Buffering).await?;
        let request_bytes = request_data.count_bytes();
        (open.whole_appends).replace_remainder(record.slice(request_bytes..));
        Ok((self.record.insert(record).slice(..request_bytes), permit))
    }

    /// Call it after [`Self::load_request`]. Keep `self` until the result is buffered.
    pub fn take_record(&mut self) -> Option<Bytes> {
        self.record.take()
    }
}
