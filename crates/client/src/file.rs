//! An open regular file: open, create, write, flush and close.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::Bytes;
use parking_lot::Mutex;
use shinglefs_protocol::file::{
    Attributes, ChangeRange, CreateInode, CreatedFile, ExtentPage, FileKind, MAX_FILE_SIZE_BYTES,
};
use shinglefs_protocol::segment::Lifetime;
use shinglefs_protocol::{Error, FileError, InodeId, Result};
use shinglefs_session::OpenHandle;

use crate::namespace::rename_turns::RenameTurns;
use crate::open_inodes::{Access, OpenInode};
use crate::write::{DroppedWrites, ErrorReport, FileBuffer, PagePart, WriteCharge};
use crate::{Client, NewInode, RangeLease, ReservedIds, WritePosition};

/// A handle. Call [`File::close`] before dropping it, or its locks last until the session ends.
pub struct File {
    pub(crate) inode: Arc<OpenInode>,
    pub(crate) id: u64,
    pub(crate) is_closed: AtomicBool,
    access: Access,
    /// Unlike the inode's, it has this handle's sticky error.
    pub(crate) buffer: FileBuffer,
    has_written: AtomicBool,
    /// Until the first `close` of a new file whose rename is predicted.
    rename_turns: Mutex<Option<Arc<RenameTurns>>>,
}

impl Client {
    /// Asks the inode's shard unless the file is leased and already open, so the handle sees every completed close (P3).
    pub async fn open_file(&self, inode: InodeId, access: Access) -> Result<File> {
        let open = self.open_handle(inode, access);
        match access {
            Access::ReadOnly => open.await,
            Access::ReadWrite => Box::pin(self.open_with_credit(inode, open)).await,
        }
    }

    async fn open_handle(&self, inode: InodeId, access: Access) -> Result<File> {
        let write_clock_time = self.state.open_inodes.lock().write_clock.get_time();
        // Holding the shared state keeps `commit_count` comparable with its buffer's later counts.
        let open_inode = self.find_open_inode(inode);
        if let Some(open_inode) = &open_inode
            && let Some(leased) = self.leases().find_attributes(inode)
            && leased == open_inode.get_cached_attributes()
            && !leased.is_sealed()
        {
            // An open inode keeps its lifetime.
            let (inode, id) = self.register_handle(
                open_inode.handle.clone(),
                leased,
                Lifetime::default(),
                access,
            );
            return Ok(File::new(inode, id, access));
        }
        if access == Access::ReadOnly
            && let Some((handle, attributes)) = self.state.sessions.try_open_sealed(inode)
        {
            // The first read fetches the extents, unless the kernel has the pages.
            let (inode, id) = self.register_handle(handle, attributes, Lifetime::default(), access);
            inode.extent_cache.lock().observe_attributes(attributes);
            return Ok(File::new(inode, id, access));
        }
        let commit_count = open_inode
            .as_ref()
            .map(|inode| inode.buffer.get_commit_count());
        let (handle, page) = self.state.sessions.open_file(inode).await?;
        if access == Access::ReadWrite && page.attributes.is_sealed() {
            return Err(FileError::Sealed.into());
        }
        let is_unwritten = {
            let table = self.state.open_inodes.lock();
            table.write_clock.is_unchanged(&inode, write_clock_time)
        };
        let file = self.create_handle(handle, &page, access);
        let mut extent_cache = file.inode.extent_cache.lock();
        extent_cache.observe_attributes(page.attributes);
        // Another handle may have been opened, written and closed during the request.
        if let Some(commit_count) = commit_count.or(is_unwritten.then_some(0)) {
            extent_cache.insert_page(0, page, commit_count);
        }
        drop(extent_cache);
        Ok(file)
    }

    /// Keeps the regular file `inode` alive, also without a link, until the result is dropped.
    pub async fn hold_file(&self, inode: InodeId) -> Result<OpenHandle> {
        Ok(self.state.sessions.open_file(inode).await?.0)
    }

    /// Creates and opens a regular file. Fails with `AlreadyExists` if the name exists.
    /// An empty name creates a file with no link, to which [`Client::create_link`] can add one.
    pub async fn create_file(&self, new_inode: NewInode, access: Access) -> Result<File> {
        self.create_file_with_ids(new_inode, access, None).await
    }

    /// Does the same. With `ids`, it fails with `PreconditionFailed` if the file belongs on another shard
    /// than its directory.
    pub async fn create_file_with_ids(
        &self,
        new_inode: NewInode,
        access: Access,
        ids: Option<ReservedIds>,
    ) -> Result<File> {
        let request = new_inode.into_request(FileKind::Regular)?;
        self.send_creation(request, access, ids).await
    }

    pub(crate) async fn send_creation(
        &self,
        request: CreateInode,
        access: Access,
        ids: Option<ReservedIds>,
    ) -> Result<File> {
        let (sessions, mut writer_sessions) = (&self.state.sessions, Vec::new());
        if access == Access::ReadWrite {
            sessions.wait_for_session(request.parent.shard()).await;
            writer_sessions = sessions.list_sessions();
        }
        let creation_time = self.state.pipeline.begin_creation();
        let (parent, lookups) = (
            request.parent,
            self.predict_lookups(&request, ids.is_some()),
        );
        let reserved_inode = ids.as_ref().map(|ids| ids.inode);
        let creation = sessions.create_file(
            request,
            &writer_sessions,
            reserved_inode,
            &lookups.after_creation,
        );
        let result = tokio::select! {
            biased;
            result = creation => result,
            never = self.prefetch_entries(&lookups.during_creation) => never,
        };
        (self.state.inode_reservations).record_placement(
            parent.shard(),
            result.as_ref().map(|(_, file)| file.entry.attributes.inode),
        );
        let (handle, CreatedFile { entry, credit }) = result?;
        let page = ExtentPage {
            attributes: self.record_created_entry(&entry),
            lifetime: entry.lifetime,
            extents: Vec::new(),
            layouts: Vec::new(),
            end_offset: u64::MAX,
            reserved_bytes: 0,
        };
        let mut file = self.create_handle(handle, &page, access);
        file.id = ids.map_or(file.id, |ids| ids.file_id);
        *file.rename_turns.get_mut() =
            (!lookups.after_commit.is_empty()).then(|| self.state.rename_turns.open_turns(parent));
        file.inode.extent_cache.lock().insert_page(0, page, 0);
        let shard = entry.attributes.inode.shard();
        if let Some(&session) = writer_sessions
            .iter()
            .find(|session| session.shard() == shard)
        {
            file.buffer.add_creator_leases(session, creation_time);
            if shard == parent.shard() {
                file.buffer.expect_lookups(lookups.after_commit);
            }
        }
        if let Some(credit) = credit {
            file.inode.credit.add_credit(credit, 0);
        }
        Ok(file)
    }

    fn create_handle(&self, handle: OpenHandle, page: &ExtentPage, access: Access) -> File {
        let (inode, id) = self.register_handle(handle, page.attributes, page.lifetime, access);
        File::new(inode, id, access)
    }
}

impl File {
    pub(crate) fn new(inode: Arc<OpenInode>, id: u64, access: Access) -> Self {
        Self {
            buffer: inode.buffer.open_handle(access == Access::ReadWrite),
            has_written: AtomicBool::new(false),
            rename_turns: Mutex::default(),
            inode,
            id,
            is_closed: AtomicBool::new(false),
            access,
        }
    }

    /// Unique among the files that this client has opened.
    pub fn id(&self) -> u64 {
        self.id
    }

    pub fn access(&self) -> Access {
        self.access
    }

    /// Returns the newest attributes that this mount has received, without buffered writes.
    pub fn get_cached_attributes(&self) -> Attributes {
        self.inode.get_cached_attributes()
    }

    /// Whether this mount has uncommitted appends to the file, whose offsets are still unknown.
    pub fn has_buffered_appends(&self) -> bool {
        (self.inode.buffer.get_pending()).is_some_and(|pending| pending.appended_bytes > 0)
    }

    /// Sets whether the next changes through this handle clear the setuid and setgid bits that the file
    /// has at their commit.
    pub fn set_unprivileged(&self, is_unprivileged: bool) {
        self.buffer.set_unprivileged(is_unprivileged);
    }

    /// Buffers `data`, whose commit no quota or lack of space can then refuse. Stalls while the write budget
    /// is used up.
    pub async fn write(&self, position: WritePosition, data: &[u8]) -> Result<()> {
        self.run_write(position, data.len(), || self.buffer.write(position, data))
            .await
    }

    /// Does what [`File::write`] does, without copying `data`.
    pub async fn write_owned(&self, position: WritePosition, data: Bytes) -> Result<()> {
        self.run_write(position, data.len(), || {
            self.buffer.write_owned(position, data)
        })
        .await
    }

    /// Does what [`File::write_owned`] does, under the `lease` of [`File::lease_write`].
    pub async fn write_leased(
        &self,
        lease: RangeLease,
        position: WritePosition,
        data: Bytes,
    ) -> Result<()> {
        let admission = self.admit_write(position, data.len() as u64).await?;
        admission.write_data(lease, data).await
    }

    /// Does the part of [`File::write_leased`] that waits for credit, so that its caller need not have the
    /// data in memory meanwhile.
    pub async fn admit_write(
        &self,
        position: WritePosition,
        length_bytes: u64,
    ) -> Result<AdmittedWrite<'_>> {
        self.check_seal().await?;
        Ok(AdmittedWrite {
            _charge: self.prepare_write(position, length_bytes).await?,
            buffer: &self.buffer,
            position,
            length_bytes,
        })
    }

    async fn run_write<F: Future<Output = Result<()>>>(
        &self,
        position: WritePosition,
        length_bytes: usize,
        write: impl FnOnce() -> F,
    ) -> Result<()> {
        self.check_write(position, length_bytes as u64)?;
        self.inode.confirm_locks().await?;
        let _lease = self.lease_write(position, length_bytes as u64, None).await;
        self.check_seal().await?;
        let _charge = self.prepare_write(position, length_bytes as u64).await?;
        write().await
    }

    /// Does what [`File::write`] does, or returns `None` and does nothing if that would wait.
    pub fn try_write(&self, position: WritePosition, data: &[u8]) -> Option<Result<()>> {
        if let Err(error) = self.check_write(position, data.len() as u64) {
            return Some(Err(error));
        }
        self.inode.client.balance_buffers();
        if self.inode.find_unconfirmed_session().is_some() {
            return None;
        }
        let _lease = self.try_lease_write(position, data.len() as u64, None)?;
        if self.buffer.may_be_sealed() || self.is_near_max_size(position) {
            return None;
        }
        let _charge = self.inode.try_take_credit(data.len() as u64)?;
        (self
            .inode
            .client
            .rate_limiter()
            .try_admit_call(data.len() as u64))
        .ok()?;
        let writer = self.inode.client.state.pipeline.writer();
        if !writer.try_admit_write(self.inode.id.shard(), data.len() as u64) {
            return None;
        }
        self.buffer.try_write(position, data)
    }

    /// Makes every earlier write to the inode on this mount durable and visible (P1). Through a writable
    /// handle, it fails if a write has been dropped since the open.
    pub async fn flush(&self) -> Result<()> {
        self.inode.confirm_locks().await?;
        let buffer = match self.access {
            Access::ReadWrite => &self.buffer,
            Access::ReadOnly => &self.inode.buffer,
        };
        self.inode.flush_with_stores(buffer).await
    }

    /// Call it before the reply to a `close`, whose thread may next wait for the kernel's lock of the directory.
    pub async fn wait_for_rename_turn(&self) {
        let turns = self.rename_turns.lock().take();
        if let Some(turns) = turns {
            turns.wait_for_turn().await;
        }
    }

    /// Does what [`Self::flush`] does, for `fsync`. A handle without a write syncs those of earlier handles, so it also
    /// fails for a drop that only `close` has reported.
    pub async fn sync_data(&self) -> Result<()> {
        (self.flush().await).inspect_err(|_| self.record_error_report(ErrorReport::Explicit))?;
        if self.has_written.load(Ordering::Relaxed) {
            return Ok(());
        }
        let client = &self.inode.client;
        client
            .state
            .pipeline
            .refresh_dropped_writes(self.inode.id)
            .await?;
        self.access_dropped_writes(|record| record.report_once(ErrorReport::Explicit))
    }

    /// Does the same for an `fsync` whose error a predecessor may have counted as reported without a reply.
    pub async fn repeat_sync(&self) -> Result<()> {
        self.sync_data().await?;
        match self.has_written.load(Ordering::Relaxed) {
            true => Ok(()),
            false => self.access_dropped_writes(|record| record.check_file()),
        }
    }

    /// Records that the stores to `range` are lost, with `error` as the cause.
    pub fn record_dropped_range(&self, range: Range<u64>, error: Error) {
        self.buffer.record_dropped_range(range, error);
    }

    /// Records that a call through this handle has returned an error to the application.
    pub fn record_error_report(&self, report: ErrorReport) {
        if self.check_read(&(0..u64::MAX)).is_err() {
            self.access_dropped_writes(|record| record.record_report(report));
        }
    }

    /// Fails if `range` lacks bytes that have been dropped since the open. Nobody has read a dropped
    /// append, so only a writer expects it.
    pub fn check_read(&self, range: &Range<u64>) -> Result<()> {
        let is_append_expected =
            self.access == Access::ReadWrite && range.end > self.get_cached_attributes().size_bytes;
        self.buffer.check_read(range, is_append_expected)
    }

    /// Does the same, and also fails for an earlier drop whose writer is still open.
    pub(crate) fn check_range(&self, range: &Range<u64>) -> Result<()> {
        self.check_read(range)?;
        self.buffer.check_range(range)
    }

    /// Whether the file lacks bytes that this mount has accepted and dropped.
    pub fn is_incomplete(&self) -> bool {
        self.access_dropped_writes(|record| record.is_incomplete())
    }

    /// Returns the size that the file, which has `size_bytes`, would have with those bytes.
    pub fn compute_accepted_size(&self, size_bytes: u64) -> u64 {
        self.access_dropped_writes(|record| record.compute_accepted_size(size_bytes))
    }

    pub(crate) fn access_dropped_writes<T>(
        &self,
        access: impl FnOnce(&mut DroppedWrites) -> T,
    ) -> T {
        let pipeline = &self.inode.client.state.pipeline;
        (pipeline.access_dropped_writes(self.inode.id, access)).expect("the file is open")
    }

    /// Returns the ranges with data that other mounts may have committed after `data_version`.
    pub async fn list_remote_ranges(&self, data_version: u64) -> Result<Vec<Range<u64>>> {
        self.buffer.list_remote_ranges(data_version).await
    }

    /// Whether only this mount's writes changed the file between two data versions. It may flush.
    pub async fn is_local_change(&self, old_version: u64, new_version: u64) -> bool {
        let is_covered = || new_version <= self.inode.buffer.advance_version(old_version);
        // `new_version` can include a commit whose reply has not arrived.
        is_covered() || self.inode.wait_for_commits().await.is_ok() && is_covered()
    }

    /// Punches a hole, or else reserves the quota and space of the range's holes. It can also extend the size.
    pub async fn change_range(
        &self,
        offset: u64,
        length_bytes: u64,
        is_hole_punched: bool,
        is_size_extended: bool,
    ) -> Result<()> {
        let is_reserved = !is_hole_punched;
        self.send_range_change(
            offset,
            length_bytes,
            is_hole_punched,
            is_size_extended,
            is_reserved,
        )
        .await
    }

    /// Punches a hole, and reserves it.
    pub async fn zero_range(
        &self,
        offset: u64,
        length_bytes: u64,
        is_size_extended: bool,
    ) -> Result<()> {
        self.send_range_change(offset, length_bytes, true, is_size_extended, true)
            .await
    }

    async fn send_range_change(
        &self,
        offset: u64,
        length_bytes: u64,
        is_hole_punched: bool,
        is_size_extended: bool,
        is_reserved: bool,
    ) -> Result<()> {
        let client = &self.inode.client;
        self.check_write(WritePosition::At(offset), length_bytes)?;
        self.inode.wait_for_commits().await?;
        let _charge = match is_reserved {
            true => Some((self.inode.take_reservation_credit(offset, length_bytes)).await?),
            false => None,
        };
        let request = ChangeRange {
            inode: self.inode.id,
            offset,
            length_bytes,
            is_hole_punched,
            is_size_extended,
            is_privilege_cleared: self.buffer.is_unprivileged(),
            is_reserved,
        };
        let attributes = self.inode.mutate_data(request).await?;
        // A request that changes no data sets only the change time, and returns an earlier version.
        if attributes.modification_time == attributes.change_time {
            let removed_range = if is_hole_punched {
                offset..offset + length_bytes
            } else {
                0..0
            };
            self.inode
                .buffer
                .record_version(attributes.data_version, removed_range);
        }
        if is_hole_punched {
            self.access_dropped_writes(|record| record.remove_range(offset..offset + length_bytes));
        }
        client.observe_attributes(attributes, None);
        Ok(())
    }

    /// Flushes a writable handle, and releases the locks that were last set through this handle.
    pub async fn close(&self) -> Result<()> {
        self.is_closed.store(true, Ordering::Relaxed);
        let flush = async {
            let result = match self.access {
                Access::ReadWrite => self.flush().await,
                Access::ReadOnly => self.flush_stores().await,
            };
            self.buffer.close_writer();
            result
        };
        self.release_handle_locks(Box::pin(flush)).await
    }

    pub(crate) async fn prepare_write(
        &self,
        position: WritePosition,
        length_bytes: u64,
    ) -> Result<WriteCharge<'_>> {
        if position == WritePosition::Append
            && self.estimate_append_offset() + length_bytes > MAX_FILE_SIZE_BYTES
        {
            // That commits the buffered appends.
            let attributes = Box::pin(self.inode.client.get_attributes(self.inode.id)).await?;
            self.check_write(WritePosition::At(attributes.size_bytes), length_bytes)?;
        }
        let writer = self.inode.client.state.pipeline.writer();
        writer
            .admit_write(self.inode.id.shard(), length_bytes)
            .await;
        self.admit_call(position, length_bytes).await?;
        self.inode.take_credit(position, length_bytes).await
    }

    /// Does the same for the `parts` of a write-back. Those need no admission, because the kernel has accepted
    /// them, and names root as their user (K863).
    pub(crate) async fn prepare_stores(
        &self,
        offset: u64,
        length_bytes: u64,
        parts: &[PagePart],
    ) -> Result<WriteCharge<'_>> {
        self.admit_call(WritePosition::At(offset), length_bytes)
            .await?;
        self.inode.take_store_credit(parts).await
    }

    /// Waits for the rate limit. Fails if a lock has been lost.
    async fn admit_call(&self, position: WritePosition, length_bytes: u64) -> Result<()> {
        self.inode.client.balance_buffers();
        self.check_write(position, length_bytes)?;
        self.inode
            .client
            .rate_limiter()
            .admit_call(length_bytes)
            .await;
        self.inode.confirm_locks().await
    }

    /// Call it under the lease of a write. A store cannot fail, so the shard refuses its commit instead.
    async fn check_seal(&self) -> Result<()> {
        if self.buffer.may_be_sealed() {
            if Box::pin(self.inode.client.get_attributes(self.inode.id))
                .await?
                .is_sealed()
            {
                return Err(FileError::Sealed.into());
            }
            self.buffer.record_unseal();
        }
        Ok(())
    }

    pub(crate) fn check_write(&self, position: WritePosition, length_bytes: u64) -> Result<()> {
        if self.access == Access::ReadOnly {
            return Err(FileError::NotPermitted.into());
        }
        if let Some(offset) = position.get_offset()
            && offset.saturating_add(length_bytes) > MAX_FILE_SIZE_BYTES
        {
            return Err(FileError::FileTooLarge.into());
        }
        self.has_written.store(true, Ordering::Relaxed);
        (self.buffer).observe_version(self.get_cached_attributes().data_version);
        Ok(())
    }
}

/// A write that has its credit.
pub struct AdmittedWrite<'a> {
    _charge: WriteCharge<'a>,
    buffer: &'a FileBuffer,
    position: WritePosition,
    length_bytes: u64,
}

impl AdmittedWrite<'_> {
    /// Waits only for the write buffer.
    pub async fn write_data(self, lease: RangeLease, data: Bytes) -> Result<()> {
        assert_eq!(data.len() as u64, self.length_bytes);
        let result = self.buffer.write_owned(self.position, data).await;
        drop(lease);
        result
    }
}

impl OpenInode {
    fn get_cached_attributes(&self) -> Attributes {
        self.extent_cache.lock().attributes()
    }

    /// Fails only for a lost lock, for a refused store, or for a write that is dropped during the call.
    pub(crate) async fn flush(self: &Arc<Self>) -> Result<()> {
        self.confirm_locks().await?;
        self.flush_with_stores(&self.buffer).await
    }

    /// Waits until every earlier write is committed or dropped.
    pub(crate) async fn wait_for_commits(&self) -> Result<()> {
        self.confirm_locks().await?;
        // The writer receives the error from its next call.
        self.buffer.wait_for_commits().await;
        Ok(())
    }
}
