//! The range leases under which a mount accepts writes and caches pages that a mapping may store to.
//!
//! Invariants:
//! - Each buffered write had a lease when it was accepted, and its range is released only after its commit.
//! - A commit is sent under the session of its leases, and so fails once they may belong to another mount.
//! - A [`RangeLease`] delays recalls. So its owner waits neither for another lease nor for the kernel's pages.
//!   That of a [`RecordLease`] may, because the shard lets its requests overtake those that wait.
//! - A write-back or a commit never waits for a lease, except for the reclaim after a session's end.

mod file;
mod prediction;
mod recall;
mod reclaim;
mod record;
mod table;

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use rangemap::RangeSet;
use shinglefs_protocol::file::Attributes;
use shinglefs_protocol::lookups::Location;
use shinglefs_protocol::range_lease::LeaseMode::{Append, Record, Write};
use shinglefs_protocol::range_lease::{LeaseMessage, WHOLE_FILE};
use shinglefs_protocol::{InodeId, Result, SessionId};
use shinglefs_session::{ChangeClock, LeaseChannel, LeaseEpoch, LogicalTime};
use tokio::time::timeout;

pub(super) use prediction::WritePattern;
pub(super) use recall::receive_events;
pub use record::RecordLease;
use table::{LeaseRequest, LeaseTable, PageUse};

use super::file_state::FileState;
use super::shard_buffer::{ShardBuffer, State};
use super::{FileBuffer, WritePipeline, WritePosition};

/// No event marks the end of a suspension.
const SUSPENSION_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// The committed ranges of a scattered writer are released when its leases have grown by this many.
const MAX_NEW_RANGE_COUNT: usize = 16 * 1024;

/// The kernel's pages of one file.
pub trait PageInvalidator: Send + Sync {
    /// Drops the pages that overlap `range`, and completes once their stores are in the write buffer. With
    /// `may_be_locked`, a write that waits for this recall may have locked the page, which then has no store.
    fn drop_pages(
        self: Arc<Self>,
        range: Range<u64>,
        may_be_locked: bool,
    ) -> BoxFuture<'static, ()>;
}

/// The open inode that can merge the rejected mmap writes of a file again.
pub(crate) trait MmapWriteOwner: Send + Sync {
    /// Flushes `buffer` together with them.
    fn retry_mmap_writes(self: Arc<Self>, buffer: &FileBuffer) -> BoxFuture<'_, Result<()>>;
}

/// The leases of one file, from its first writable handle until it is closed and committed.
#[derive(Default)]
pub(super) struct FileLeases {
    pub table: LeaseTable,
    handle_count: usize,
    is_creator: bool,
    /// Whether the shard may count this mount as a holder.
    is_registered: bool,
    /// Those of the latest grant.
    attributes: Option<Attributes>,
    page_owner: Option<(Weak<dyn PageInvalidator>, Weak<dyn MmapWriteOwner>)>,
    /// Another mount has replaced these bytes while pages with them were cached without a lease.
    stale_ranges: RangeSet<u64>,
    /// Those of the rename that is expected after the last commit of a new file.
    expected_lookups: Vec<Location>,
    max_range_count: usize,
    running_tasks: BTreeSet<recall::Task>,
}

/// The leases of one shard.
pub(super) struct ShardLeases {
    channel: Arc<LeaseChannel>,
    /// That of the latest delivery.
    pub epoch: Option<LeaseEpoch>,
    /// The latest session whose end a commit has shown.
    pub ended_session: Option<SessionId>,
    /// Dates the reports and closes of each inode, on all shards.
    clock: Arc<Mutex<ChangeClock>>,
    next_request_id: u64,
    inodes: BTreeSet<InodeId>,
}

impl ShardLeases {
    pub fn new(channel: Arc<LeaseChannel>, clock: Arc<Mutex<ChangeClock>>) -> Self {
        Self {
            channel,
            epoch: None,
            ended_session: None,
            clock,
            next_request_id: 0,
            inodes: BTreeSet::new(),
        }
    }

    /// Returns the session under which commits are sent.
    pub fn find_session(&self) -> Option<SessionId> {
        (self.epoch.map(|epoch| epoch.session))
            .filter(|session| Some(*session) != self.ended_session)
    }

    /// Records that the creation of `inode`, if its reply is still on its way, no longer grants a lease.
    fn record_change(&self, inode: InodeId) {
        let mut clock = self.clock.lock();
        clock.begin_change(&inode);
        clock.end_change(&inode);
    }

    fn send_message(&self, inode: InodeId, message: LeaseMessage) {
        // The first epoch resends the requests.
        if let Some(epoch) = self.epoch {
            self.channel.send_message(epoch, inode, message);
        }
    }

    /// Ends the leases of `file` if nothing needs them.
    pub fn close_unused(&mut self, inode: InodeId, file: &mut FileState) {
        let is_committed =
            file.is_clean() && !file.is_commit_in_flight && file.refused_stores.is_empty();
        let is_unused = |leases: &mut Box<FileLeases>| {
            leases.handle_count == 0
                && !leases.table.has_requests()
                && leases.running_tasks.is_empty()
        };
        if let Some(leases) = file
            .leases
            .take_if(|leases| is_committed && is_unused(leases))
        {
            if leases.is_registered {
                self.send_message(inode, LeaseMessage::Close);
            }
            if leases.is_registered && !leases.is_creator {
                self.record_change(inode);
            }
            self.inodes.remove(&inode);
            self.channel.set_has_leases(!self.inodes.is_empty());
        }
    }
}

impl FileState {
    fn get_leases(&mut self) -> &mut FileLeases {
        self.leases
            .as_mut()
            .expect("the caller keeps the leases open")
    }

    /// Narrows the used ranges of all modes but `Map` to what is buffered.
    fn forget_committed_ranges(&mut self) {
        if self.is_commit_in_flight && !self.has_committing_chunks() {
            return;
        }
        let (writes, appends) = self.list_buffered_ranges();
        let table = &mut self.get_leases().table;
        table.set_buffered_ranges(Write, writes);
        table.set_buffered_ranges(Append, RangeSet::from_iter(appends.then_some(WHOLE_FILE)));
        if !appends {
            table.set_buffered_ranges(Record, RangeSet::new());
        }
    }

    /// Whether a change up to `data_version` may have replaced buffered writes after the end of their leases.
    pub(super) fn may_have_replaced_writes(&self, data_version: u64, is_suspended: bool) -> bool {
        (is_suspended || self.has_expired_leases())
            && self.local_versions.advance_version(self.known_version) < data_version
    }

    /// Returns the lookups to send with the commit in flight. Another writer would have to recall their leases.
    pub(super) fn list_expected_lookups(&self) -> &[Location] {
        let leases = (self.leases.as_ref())
            .filter(|leases| self.is_committing_all() && leases.table.is_exclusive());
        leases.map_or(&[], |leases| &leases.expected_lookups)
    }

    /// Whether another mount may have changed a range with buffered writes or stores.
    pub(super) fn has_expired_leases(&self) -> bool {
        (self.leases.as_ref()).is_some_and(|leases| leases.table.expired_session.is_some())
    }
}

impl ShardBuffer {
    pub(super) fn is_suspended(&self, leases: &ShardLeases) -> bool {
        let environment = self.context.sessions.cluster().environment();
        (leases.epoch).is_none_or(|epoch| !leases.channel.is_current(epoch.session, environment))
    }

    /// Runs `change` on a referenced file, whose leases it opens, and then lets waiting requests proceed.
    fn change_leases<T>(
        &self,
        state: &mut State,
        inode: InodeId,
        change: impl FnOnce(&mut FileState) -> T,
    ) -> T {
        let (file, shard) = state.split_file(inode);
        let leases = file.leases.get_or_insert_with(|| {
            shard.inodes.insert(inode);
            shard.channel.set_has_leases(true);
            Box::new(FileLeases {
                table: LeaseTable::new(shard.next_request_id),
                max_range_count: MAX_NEW_RANGE_COUNT,
                ..FileLeases::default()
            })
        });
        leases.table.is_suspended = self.is_suspended(shard);
        let result = change(file);
        let leases = file.get_leases();
        leases.table.advance_requests();
        for message in std::mem::take(&mut leases.table.messages) {
            leases.is_registered = true;
            shard.send_message(inode, message);
        }
        let is_unused = leases.handle_count == 0;
        if is_unused {
            shard.close_unused(inode, file);
        }
        result
    }

    /// Does the same, and wakes the calls that wait for the file.
    fn update_leases<T>(&self, inode: InodeId, change: impl FnOnce(&mut FileState) -> T) -> T {
        let state = &mut *self.state.lock();
        state.get_file(inode).progressed.notify_waiters();
        self.change_leases(state, inode, change)
    }

    /// Calls `poll` now and after each change of the file's leases or buffer, until it returns a value.
    async fn wait_for_leases<T>(
        &self,
        inode: InodeId,
        mut poll: impl FnMut(&mut FileState) -> Option<T>,
    ) -> T {
        let progressed = self.access_file(inode, |file| file.progressed.clone());
        loop {
            let notified = progressed.notified();
            if let Some(result) = self.access_file(inode, &mut poll) {
                return result;
            }
            notified.await;
        }
    }

    pub(super) fn change_handle_count(&self, inode: InodeId, difference: isize) {
        self.change_leases(&mut self.state.lock(), inode, |file| {
            let leases = file.get_leases();
            leases.handle_count = leases.handle_count.strict_add_signed(difference);
        });
    }
}

/// While it exists, its range stays leased to this mount, unless the session ends.
pub struct RangeLease {
    buffer: FileBuffer,
    id: u64,
}

impl Drop for RangeLease {
    fn drop(&mut self) {
        let (shard, inode) = (&self.buffer.0.shard, self.buffer.0.inode);
        shard.update_leases(inode, |file| {
            file.get_leases().table.remove_request(self.id)
        });
    }
}

impl RangeLease {
    /// Returns the attributes of the file's latest grant.
    async fn wait_for_admission(&self) -> Option<Attributes> {
        let (shard, inode) = (&self.buffer.0.shard, self.buffer.0.inode);
        loop {
            let admission = shard.wait_for_leases(inode, |file| {
                let leases = file.get_leases();
                (leases.table.is_admitted(self.id)).then_some(leases.attributes)
            });
            match timeout(SUSPENSION_POLL_INTERVAL, admission).await {
                Ok(attributes) => return attributes,
                Err(_) => shard.change_leases(&mut shard.state.lock(), inode, |_| ()),
            }
        }
    }
}

/// Counts a truncation while it exists.
pub(crate) struct TruncationGuard(FileBuffer);

impl Drop for TruncationGuard {
    fn drop(&mut self) {
        self.0.access_file(|file| file.truncation_count -= 1);
    }
}

/// Taken before the request that creates a file.
pub(crate) struct CreationTime(LogicalTime);

impl WritePipeline {
    pub(crate) fn begin_creation(&self) -> CreationTime {
        CreationTime(self.shards.context.lease_clock.lock().get_time())
    }
}

impl FileBuffer {
    /// Takes the leases that the creation of the file has granted to `session`. Call it on a writable handle.
    pub(crate) fn add_creator_leases(&self, session: SessionId, CreationTime(time): CreationTime) {
        let (shard, inode) = (&self.0.shard, self.0.inode);
        let state = &mut *shard.state.lock();
        let is_granted = state
            .leases
            .epoch
            .is_some_and(|epoch| epoch.session == session)
            && !shard
                .context
                .lease_clock
                .lock()
                .has_change_ended(&inode, time);
        shard.change_leases(state, inode, |file| {
            let leases = file.get_leases();
            (leases.is_creator, leases.is_registered) = (true, true);
            if is_granted {
                leases.table.add_creator_leases();
            }
        });
    }

    /// Makes the commits that leave nothing buffered lease `locations`. Call it on a writable handle.
    pub(crate) fn expect_lookups(&self, locations: Vec<Location>) {
        self.access_file(|file| file.get_leases().expected_lookups = locations);
    }

    /// Adds `request` if it is admitted at once, or if it `may_wait`.
    fn add_request(&self, mut request: LeaseRequest, may_wait: bool) -> Option<RangeLease> {
        let (shard, inode) = (&self.0.shard, self.0.inode);
        let state = &mut *shard.state.lock();
        let id = state.leases.next_request_id;
        let is_added = shard.change_leases(state, inode, |file| {
            let is_admitted = file.get_leases().table.may_admit(&request);
            if !is_admitted && !may_wait {
                return false;
            } else if request.mode == Write && !request.is_awaited_by_recalls {
                let mut pattern = self.0.write_pattern.lock();
                pattern.record_write(&request.range);
                request.desired_ranges = match is_admitted {
                    true => Vec::new(),
                    false => pattern.predict_ranges(),
                };
            }
            if !is_admitted {
                // A recall in progress must learn of the pages that the request has locked.
                file.progressed.notify_waiters();
                file.limit_write_ranges();
            }
            file.get_leases().table.add_request(id, request);
            true
        });
        state.leases.next_request_id += 1;
        is_added.then(|| RangeLease {
            buffer: self.clone(),
            id,
        })
    }

    async fn acquire_lease(&self, request: LeaseRequest) -> (RangeLease, Option<Attributes>) {
        let lease = (self.add_request(request, true)).expect("a request that may wait is added");
        let attributes = lease.wait_for_admission().await;
        (lease, attributes)
    }

    pub(crate) fn begin_truncation(&self) -> TruncationGuard {
        self.access_file(|file| file.truncation_count += 1);
        TruncationGuard(self.clone())
    }

    /// Whether no other mount can have a buffered change of the file.
    pub(crate) fn has_exclusive_lease(&self) -> bool {
        let (shard, inode) = (&self.0.shard, self.0.inode);
        let is_exclusive = |file: &mut FileState| file.get_leases().table.is_exclusive();
        shard.change_leases(&mut shard.state.lock(), inode, is_exclusive)
    }

    /// Whether the latest grant has shown a seal. A seal recalls all leases, so a write that has one knows of it.
    pub(crate) fn may_be_sealed(&self) -> bool {
        self.access_file(|file| {
            let attributes = file.leases.as_ref().and_then(|leases| leases.attributes);
            attributes.is_some_and(|attributes| attributes.is_sealed())
        })
    }

    /// Call it under a lease, which keeps the next seal from completing.
    pub(crate) fn record_unseal(&self) {
        self.access_file(|file| {
            if let Some(attributes) = file
                .leases
                .as_mut()
                .and_then(|leases| leases.attributes.as_mut())
            {
                attributes.mode = attributes.get_mode_bits();
            }
        });
    }

    /// Whether every range with buffered writes or cached pages has been leased since their creation.
    pub(crate) fn has_intact_leases(&self) -> bool {
        let (shard, inode) = (&self.0.shard, self.0.inode);
        let state = &mut *shard.state.lock();
        !shard.is_suspended(&state.leases)
            && (state.get_file(inode).leases.as_ref()).is_none_or(|leases| {
                leases.table.expired_session.is_none() && leases.stale_ranges.is_empty()
            })
    }

    /// Returns the parts of `range` that another mount has replaced without a recall of their pages.
    pub(crate) fn list_stale_ranges(&self, range: &Range<u64>) -> Vec<Range<u64>> {
        self.access_file(|file| {
            (file.leases.as_ref()).map_or_else(Vec::new, |leases| {
                table::list_overlaps(&leases.stale_ranges, range)
            })
        })
    }
}

impl FileState {
    /// Bounds the memory that the committed ranges of a scattered writer take, here and on the shard.
    fn limit_write_ranges(&mut self) {
        let leases = self.get_leases();
        if leases.table.count_write_ranges() > leases.max_range_count {
            self.forget_committed_ranges();
            let leases = self.get_leases();
            leases.table.release_unused(Write, &WHOLE_FILE);
            leases.max_range_count = 2 * leases.table.count_write_ranges() + MAX_NEW_RANGE_COUNT;
        }
    }
}

/// `copied_range` is where the kernel has copied the write into its pages, if it has.
fn create_write_request(
    position: WritePosition,
    length_bytes: u64,
    copied_range: Option<Range<u64>>,
) -> LeaseRequest {
    let request = match position {
        WritePosition::At(offset) => {
            LeaseRequest::new(Write, offset..offset.saturating_add(length_bytes))
        }
        WritePosition::Append => LeaseRequest::new(Append, WHOLE_FILE),
    };
    LeaseRequest {
        page_use: (copied_range.filter(|range| !range.is_empty()))
            .map_or(PageUse::None, PageUse::Copy),
        ..request
    }
}
