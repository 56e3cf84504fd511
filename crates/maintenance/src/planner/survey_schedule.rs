//! Decides when a shard's segment table is surveyed again. It does no I/O.
//!
//! A survey visits every segment, and its queues hold more tasks than a shard starts in a minute. So
//! a large table is surveyed only when enough has changed.

use std::sync::Arc;
use std::time::Duration;

use imbl::OrdMap;
use imbl::ordmap::DiffItem;
use shinglefs_protocol::SegmentId;
use shinglefs_protocol::segment::Segment;
use tokio::time::Instant;

/// About a hundred times what a survey takes. Backoffs and ages change with time alone.
const MAX_INTERVAL_PER_SEGMENT: Duration = Duration::from_micros(100);
/// Bounds the surveys that changes of the table cause.
const MIN_INTERVAL_PER_SEGMENT: Duration = Duration::from_micros(10);
/// A change of a smaller fraction of the segments hardly affects the choice of victims.
const CHANGE_DIVISOR: usize = 2048;

pub type SegmentTable = OrdMap<SegmentId, Arc<Segment>>;

/// `Inputs` are the conditions besides the table on which the queues depend.
pub struct SurveyRecord<Inputs> {
    pub segments: SegmentTable,
    pub inputs: Inputs,
    pub time: Instant,
}

impl<Inputs: PartialEq> SurveyRecord<Inputs> {
    pub fn is_outdated(&self, current: &Self) -> bool {
        let (age, segment_count) = (current.time - self.time, current.segments.len());
        if self.inputs != current.inputs || age >= MAX_INTERVAL_PER_SEGMENT * segment_count as u32 {
            return true;
        }
        let min_change_count = segment_count / CHANGE_DIVISOR;
        let is_sufficient = |(count, change): (usize, DiffItem<SegmentId, Arc<Segment>>)| {
            count >= min_change_count
                || matches!(change, DiffItem::Update { old, new } if old.1.damaged_columns != new.1.damaged_columns
                    || old.1.is_retained() && !new.1.is_retained())
        };
        age >= MIN_INTERVAL_PER_SEGMENT * segment_count as u32
            && (min_change_count == 0
                || (1..)
                    .zip(self.segments.diff(&current.segments))
                    .any(is_sufficient))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::policy::test_fixture::create_segment;

    #[test]
    fn large_table_is_surveyed_after_damage_many_changes_or_other_inputs() {
        let create_row = |index| (SegmentId(index), Arc::new(create_segment(index, 10, 0.5)));
        let previous = SurveyRecord {
            segments: (0..20_480).map(create_row).collect(),
            inputs: 0,
            time: Instant::now(),
        };
        let is_outdated = |inputs, age_ms, count, change: fn(&mut Segment)| {
            let mut segments: SegmentTable = previous.segments.clone();
            for index in 0..count {
                change(Arc::make_mut(&mut segments[&SegmentId(index)]));
            }
            let time = previous.time + Duration::from_millis(age_ms);
            previous.is_outdated(&SurveyRecord {
                segments,
                inputs,
                time,
            })
        };
        assert!(!is_outdated(0, 1000, 9, |segment| segment.live_bytes -= 1));
        assert!(is_outdated(0, 1000, 10, |segment| segment.live_bytes -= 1));
        assert!(is_outdated(0, 1000, 1, |segment| segment.damaged_columns = 1));
        assert!(is_outdated(1, 0, 0, |_| {}));
        assert!(is_outdated(0, 3000, 0, |_| {}));
    }
}
