//! Takes credit for each write before it is buffered, so that no commit is refused for space or quota.

use std::time::Duration;

use shinglefs_protocol::activity::WaitCause;
use shinglefs_protocol::credit::{AcquireCredit, Admission, Credit};
use shinglefs_protocol::file::MAX_FILE_SIZE_BYTES;
use shinglefs_protocol::quota::RefreshUsage;
use shinglefs_protocol::{Error, FileError, InodeId, Result};
use shinglefs_session::Charge;
use tokio::time::{Instant, sleep};

use crate::open_inodes::OpenInode;
use crate::write::{PagePart, WriteCharge};
use crate::{Client, File, WritePosition};

const MIN_RETRY_DELAY: Duration = Duration::from_millis(2);
/// A shard forgets a waiting write that has not asked again within 2 s.
const MAX_RETRY_DELAY: Duration = Duration::from_millis(400);
/// A shorter wait is usually for the root's shard, so this mount's own credit is no obstacle.
const RETURN_DELAY: Duration = Duration::from_millis(20);

#[derive(Clone, Copy, PartialEq)]
enum Purpose {
    Write,
    Reservation,
    /// Stores that change only zeros. An earlier write-back of their page may have used up its reservation, so
    /// like a reservation they need no space for the bytes that they free.
    FirstStores,
}

impl Client {
    /// Asks for credit beside the `open` of a writer, so that neither its first write nor a write-back during
    /// an outage waits for that.
    pub(crate) async fn open_with_credit(
        &self,
        inode: InodeId,
        open: impl Future<Output = Result<File>>,
    ) -> Result<File> {
        if (self.find_open_inode(inode)).is_some_and(|file| file.credit.try_charge(0).is_some()) {
            return open.await;
        }
        let placeholder = self.state.sessions.open_file_credit(inode.shard());
        placeholder.retain_last_account();
        let (file, credit) = futures::join!(open, self.prefetch_credit(inode));
        let file = file?;
        if let Some(credit) = credit {
            file.inode.credit.add_credit(credit, 0);
        }
        Ok(file)
    }

    async fn prefetch_credit(&self, inode: InodeId) -> Option<Credit> {
        let (sessions, shard) = (&self.state.sessions, inode.shard());
        let request = AcquireCredit {
            session: sessions.wait_for_session(shard).await,
            inode,
            offset: None,
            length_bytes: 0,
            is_reservation: false,
            balances: sessions.list_balances(shard),
            wait_duration: Duration::ZERO,
        };
        // The open reports any error itself.
        match self.cluster().call_shard(&request).await {
            Ok(Admission::Granted { credit, .. }) => Some(credit),
            _ => None,
        }
    }
}

impl OpenInode {
    /// Returns `None` if [`Self::take_credit`] would ask the shard.
    pub(crate) fn try_take_credit(&self, length_bytes: u64) -> Option<WriteCharge<'_>> {
        let charge = self.credit.try_charge(length_bytes)?;
        Some(self.buffer.hold_charge(charge))
    }

    /// Fails if the bytes exceed a quota or the free space. Keep the result until they are buffered.
    pub(crate) async fn take_credit(
        &self,
        position: WritePosition,
        length_bytes: u64,
    ) -> Result<WriteCharge<'_>> {
        let charge = match self.credit.try_charge(length_bytes) {
            Some(charge) => charge,
            None => Box::pin(self.acquire_credit(position, length_bytes, Purpose::Write)).await?,
        };
        Ok(self.buffer.hold_charge(charge))
    }

    /// Does the same for the written-back `parts`, which are in ascending order.
    pub(crate) async fn take_store_credit(&self, parts: &[PagePart]) -> Result<WriteCharge<'_>> {
        let start = parts.first().map_or(0, |part| part.range.start);
        let length_bytes = parts.last().map_or(0, |part| part.range.end) - start;
        if let Some(charge) = self.try_take_credit(length_bytes) {
            return Ok(charge);
        }
        let purpose = match parts.iter().all(PagePart::changes_only_zeros) {
            true => Purpose::FirstStores,
            false => Purpose::Write,
        };
        let request = self.acquire_credit(WritePosition::At(start), length_bytes, purpose);
        Ok(self.buffer.hold_charge(Box::pin(request).await?))
    }

    /// Does the same for `fallocate`. Keep the result until the reservation is committed.
    pub(crate) async fn take_reservation_credit(
        &self,
        offset: u64,
        length_bytes: u64,
    ) -> Result<Charge> {
        match self.credit.try_charge(length_bytes) {
            Some(charge) => Ok(charge),
            None => {
                (self.acquire_credit(
                    WritePosition::At(offset),
                    length_bytes,
                    Purpose::Reservation,
                ))
                .await
            }
        }
    }

    async fn acquire_credit(
        &self,
        position: WritePosition,
        length_bytes: u64,
        purpose: Purpose,
    ) -> Result<Charge> {
        let (state, shard) = (&self.client.state, self.id.shard());
        let (sessions, cluster) = (&state.sessions, self.client.cluster());
        let wait = state
            .pipeline
            .waits()
            .begin_wait(shard, WaitCause::Grant(shard));
        let (start_time, mut retry_delay) = (Instant::now(), MIN_RETRY_DELAY);
        let (mut is_usage_refreshed, mut is_append_reserved) = (false, false);
        let mut is_reservation = purpose == Purpose::Reservation;
        loop {
            // The shard places an append at the committed size, where the buffered writes would use the same
            // reserved bytes again.
            let growth_bytes = self.count_buffered_growth();
            let buffered_bytes = growth_bytes * u64::from(is_append_reserved);
            let request = AcquireCredit {
                session: sessions.wait_for_session(shard).await,
                inode: self.id,
                offset: position.get_offset(),
                length_bytes: buffered_bytes + length_bytes,
                is_reservation,
                balances: sessions.list_balances(shard),
                wait_duration: start_time.elapsed(),
            };
            let pending_grant = self
                .credit
                .expect_grant(request.length_bytes.min(MAX_FILE_SIZE_BYTES));
            let mut charge = None;
            let result = cluster.call_shard(&request).await;
            if let Ok(Admission::Granted {
                credit,
                charged_bytes,
            }) = result
            {
                charge = self
                    .credit
                    .add_credit(credit, charged_bytes.min(length_bytes));
            }
            drop(pending_grant);
            match result {
                Ok(Admission::Granted { charged_bytes, .. }) => {
                    if request.offset.is_none()
                        && charged_bytes < length_bytes
                        && !is_append_reserved
                        && growth_bytes > 0
                    {
                        is_append_reserved = true;
                        continue;
                    }
                    if let Some(charge) = charge {
                        return Ok(charge);
                    }
                }
                Ok(Admission::Pending) | Err(Error::File(FileError::NoSpace))
                    if purpose == Purpose::FirstStores && !is_reservation =>
                {
                    is_reservation = true;
                    continue;
                }
                Err(Error::File(FileError::NoSpace | FileError::QuotaExceeded))
                    if buffered_bytes > 0 =>
                {
                    self.commit_charged_writes().await;
                    continue;
                }
                Ok(Admission::Pending) => {
                    wait.set_cause(WaitCause::Space);
                    if request.wait_duration >= RETURN_DELAY {
                        sessions.return_unspent_credit();
                        self.commit_charged_writes().await;
                    }
                }
                Err(Error::File(FileError::QuotaExceeded)) if !is_usage_refreshed => {
                    self.commit_charged_writes().await;
                    sessions.report_closed_files().await;
                    is_usage_refreshed =
                        match cluster.call_shard(&RefreshUsage { inode: self.id }).await {
                            Err(Error::QuotaUnconfirmed) => false,
                            result => result.map(|()| true)?,
                        };
                    continue;
                }
                Err(Error::SessionExpired { session }) => sessions.discard_session(shard, session),
                Err(error) => return Err(error),
            }
            sleep(retry_delay).await;
            retry_delay = MAX_RETRY_DELAY.min(2 * retry_delay);
            if let Some(charge) = self.credit.try_charge(length_bytes) {
                return Ok(charge);
            }
        }
    }

    /// Returns the bytes by which the buffered writes extend the file.
    fn count_buffered_growth(&self) -> u64 {
        let size_bytes = self.extent_cache.lock().attributes().size_bytes;
        (self.buffer.get_pending()).map_or(0, |pending| {
            pending.end_offset.saturating_sub(size_bytes) + pending.appended_bytes
        })
    }

    /// Commits the buffered writes, which were charged in full although they may replace other bytes, or
    /// be replaced by the waiting write.
    async fn commit_charged_writes(&self) {
        self.buffer.wait_for_commits().await;
    }
}
