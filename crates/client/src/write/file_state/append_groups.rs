//! Makes the parts of one appended record commit together, although each is a write of its own.

use std::ops::Range;
use std::pin::pin;
use std::time::Duration;

use shinglefs_protocol::{InodeId, Result};
use tokio::time::timeout;

use super::FileState;
use crate::write::FileBuffer;
use crate::{Client, File};

const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// The sequence number of a group's first chunk.
#[derive(Clone, Copy, PartialEq)]
pub struct AppendGroup(u64);

impl FileState {
    /// Whether a commit of the first `chunk_count` chunks would split a group.
    pub(super) fn is_inside_group(&self, chunk_count: usize) -> bool {
        let sequence = self.first_sequence + chunk_count as u64;
        (self.append_groups.iter()).any(|group| group.start < sequence && sequence < group.end)
    }

    /// Returns how many of the first `max_count` chunks are durable, together with their groups.
    pub(super) fn count_whole_chunks(&self, max_count: usize) -> usize {
        if self.append_groups.is_empty() {
            return max_count;
        }
        let max_count = self.list_durable_chunks().take(max_count).count();
        // Mapped pages share no commit with appends, so a group that has some must be split.
        let is_beside_stores = |count: usize| {
            (self.chunks.range(count - 1..).take(2)).any(|chunk| chunk.stores.is_some())
        };
        (1..=max_count)
            .rfind(|count| !self.is_inside_group(*count) || is_beside_stores(*count))
            .unwrap_or(0)
    }

    fn begin_append_group(&mut self) -> AppendGroup {
        self.close_tail();
        self.append_groups
            .retain(|group| group.end > self.first_sequence);
        let sequence = self.first_sequence + self.chunks.len() as u64;
        self.append_groups.push(sequence..u64::MAX);
        AppendGroup(sequence)
    }

    fn find_open_group(&self) -> Option<AppendGroup> {
        let group = self.append_groups.last()?;
        (group.end == u64::MAX).then_some(AppendGroup(group.start))
    }

    /// Whether buffered appends wait for the next part of their record.
    pub(crate) fn is_inside_record(&self) -> bool {
        self.appended_bytes > 0 && self.find_open_group().is_some()
    }

    /// Whether all buffered writes are appends of the open group.
    fn has_only_open_group(&self) -> bool {
        let mut positions = (self.chunks.iter().map(|chunk| chunk.position))
            .chain(self.tail.iter().map(|tail| tail.position));
        self.find_open_group() == Some(AppendGroup(self.first_sequence))
            && positions.all(|position| position.get_offset().is_none())
    }

    fn end_append_group(&mut self, group: AppendGroup) {
        if self.find_open_group() != Some(group) {
            return;
        }
        self.close_tail();
        let end_sequence = self.first_sequence + self.chunks.len() as u64;
        self.append_groups.pop();
        self.append_groups.push(group.0..end_sequence);
        if self.flush_sequence > group.0 {
            self.flush_sequence = end_sequence;
        }
    }
}

impl File {
    /// Waits for the commits that can change the bytes of `range`. An open group cannot change
    /// committed bytes, and its next part may be waiting for the page that this read fills.
    pub(crate) async fn wait_for_range_commits(&self, range: &Range<u64>) -> Result<()> {
        let inode = &self.inode;
        let has_only_open_group = || inode.buffer.access_file(|file| file.has_only_open_group());
        let is_committed = || range.end <= self.get_cached_attributes().size_bytes;
        let mut commits = pin!(inode.wait_for_commits());
        while !(has_only_open_group() && is_committed()) {
            if let Ok(result) = timeout(POLL_INTERVAL, &mut commits).await {
                return result;
            }
            // Another mount may have appended. Every other query of the size waits for the group.
            if has_only_open_group() && !is_committed() {
                tokio::select! {
                    biased;
                    result = &mut commits => return result,
                    result = inode.fetch_page(range.start) => result?,
                };
            }
        }
        Ok(())
    }

    /// The following appends commit together, and only after [`Self::end_append_group`].
    pub fn begin_append_group(&self) -> AppendGroup {
        self.end_append_group(None);
        self.inode.buffer.access_file(FileState::begin_append_group)
    }

    /// Without `group`, it ends the one that is open.
    pub fn end_append_group(&self, group: Option<AppendGroup>) {
        self.inode.buffer.end_append_group(group);
    }
}

impl Client {
    /// Ends the open group of `inode`, if it has one.
    pub fn end_append_group(&self, inode: InodeId) {
        if let Some(inode) = self.find_open_inode(inode) {
            inode.buffer.end_append_group(None);
        }
    }
}

impl FileBuffer {
    /// Whether a flush would wait for the next part of a record.
    pub(crate) fn has_open_append_group(&self) -> bool {
        self.access_file(|file| file.find_open_group().is_some())
    }

    fn end_append_group(&self, group: Option<AppendGroup>) {
        if let Some(group) = group.or_else(|| self.access_file(|file| file.find_open_group())) {
            self.access_file(|file| file.end_append_group(group));
            self.0.shard.changed.notify_one();
        }
    }
}
