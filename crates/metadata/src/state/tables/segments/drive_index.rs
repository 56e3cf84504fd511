//! The segments that have a column on each drive.

use std::sync::Arc;

use imbl::OrdMap;
use shinglefs_protocol::{DriveId, SegmentId};

/// Each list is sorted. Ids ascend with time, so all but a rebuild's insertions are appends.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct DriveIndex(OrdMap<DriveId, Arc<Vec<SegmentId>>>);

impl DriveIndex {
    pub fn insert_column(&mut self, drive: DriveId, segment: SegmentId) {
        let segments = Arc::make_mut(self.0.entry(drive).or_default());
        if segments.last() < Some(&segment) {
            segments.push(segment);
        } else if let Err(index) = segments.binary_search(&segment) {
            segments.insert(index, segment);
        }
    }

    pub fn remove_column(&mut self, drive: DriveId, segment: SegmentId) {
        if let Some(segments) = self.0.get_mut(&drive)
            && let Ok(index) = segments.binary_search(&segment)
        {
            Arc::make_mut(segments).remove(index);
            if segments.is_empty() {
                self.0.remove(&drive);
            }
        }
    }

    pub fn list_segments(&self, drive: DriveId, after: Option<SegmentId>) -> &[SegmentId] {
        self.0.get(&drive).map_or(&[], |segments| {
            &segments[segments.partition_point(|segment| Some(*segment) <= after)..]
        })
    }
}
