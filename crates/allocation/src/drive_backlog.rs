//! Counts the blocks that wait for each drive, so that segments that share a drive share its queue.

use std::collections::BTreeMap;

use shinglefs_protocol::DriveId;
use shinglefs_protocol::segment::SegmentLayout;

#[derive(Default)]
pub(crate) struct DriveBacklogs {
    indexes: BTreeMap<DriveId, usize>,
    block_counts: Vec<u32>,
}

/// One segment's part of the backlog of each of its drives.
pub(crate) struct BacklogShare {
    drive_indexes: Vec<usize>,
    block_count: u32,
}

impl DriveBacklogs {
    pub fn create_share(&mut self, layout: &SegmentLayout) -> BacklogShare {
        let get_index = |drive| {
            *self.indexes.entry(drive).or_insert_with(|| {
                self.block_counts.push(0);
                self.block_counts.len() - 1
            })
        };
        BacklogShare {
            drive_indexes: layout.list_drives().map(get_index).collect(),
            block_count: 0,
        }
    }

    pub fn set_share(&mut self, share: &mut BacklogShare, block_count: u32) {
        for &index in &share.drive_indexes {
            self.block_counts[index] = self.block_counts[index] - share.block_count + block_count;
        }
        share.block_count = block_count;
    }

    /// Returns the backlog of the busiest drive of `share`.
    pub fn get_max_backlog(&self, share: &BacklogShare) -> u32 {
        (share.drive_indexes.iter()).fold(0, |max, &index| max.max(self.block_counts[index]))
    }
}
