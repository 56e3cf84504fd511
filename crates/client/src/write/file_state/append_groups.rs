//! Makes the parts of one appended record commit together, although each is a write of its own.

use super::FileState;
use crate::File;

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
        (1..=max_count)
            .rfind(|count| !self.is_inside_group(*count))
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
    /// The following appends commit together, and only after [`Self::end_append_group`].
    pub fn begin_append_group(&self) -> AppendGroup {
        self.end_append_group(None);
        self.inode.buffer.access_file(FileState::begin_append_group)
    }

    /// Without `group`, it ends the one that is open.
    pub fn end_append_group(&self, group: Option<AppendGroup>) {
        let buffer = &self.inode.buffer;
        if let Some(group) = group.or_else(|| buffer.access_file(|file| file.find_open_group())) {
            buffer.access_file(|file| file.end_append_group(group));
            buffer.0.shard.changed.notify_one();
        }
    }
}
