//! Chooses which of a node's drives takes a column of a new segment. It does no I/O.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::time::Duration;

use shinglefs_protocol::drive::{BindNodeZone, DriveReport};
use shinglefs_protocol::segment::{Lifetime, Stream};
use shinglefs_protocol::{DriveId, SegmentId};
use tokio::time::Instant;

/// For this long a bind may be missing from its shard's counts and from the drive's write load.
/// No drive fills a zone sooner.
const RECENT_BIND_DURATION: Duration = Duration::from_secs(1);
/// A repeated bind gets the same drive until this many other binds have passed.
const REMEMBERED_BIND_COUNT: usize = 1024;

/// One drive in this many takes a node's staging columns. Those drives also serve their share of the
/// reads, and a sixth of the drives lacks the time for both (journal/time-breakdown.md).
const STAGING_DRIVE_DIVISOR: usize = 3;
/// Above this sum of its read and write loads, a staging drive is not preferred.
const MAX_STAGING_DRIVE_LOAD: f32 = 0.9;
/// Among drives whose loads are in the same step of this size, empty zones decide.
const LOAD_STEP: f32 = 0.2;

struct Bind {
    segment: SegmentId,
    stream: Stream,
    drive: DriveId,
    time: Instant,
}

#[derive(Default)]
pub(crate) struct DriveChooser {
    /// The newest first.
    binds: VecDeque<Bind>,
}

impl DriveChooser {
    /// Returns the drives to try, the best first: that with the fewest open segments of the same shard
    /// and stream, then the fewest other writers, then the most empty zones.
    ///
    /// Staged flushes interrupt a burst, and a segment is as slow as its slowest drive. So staging columns
    /// go to the least loaded of the first of `node_drives`, which short-lived bulk segments take last, and
    /// thus together.
    pub fn rank_drives(
        &self,
        request: &BindNodeZone,
        node_drives: &[DriveId],
        find_report: impl Fn(DriveId) -> Option<DriveReport>,
    ) -> Vec<DriveId> {
        if let Some(bind) = self
            .binds
            .iter()
            .find(|bind| bind.segment == request.segment)
        {
            return vec![bind.drive];
        }
        let now = Instant::now();
        let is_recent = |bind: &&Bind| now < bind.time + RECENT_BIND_DURATION;
        let is_sibling = |bind: &&Bind| {
            (bind.segment.shard(), bind.stream) == (request.segment.shard(), request.stream)
        };
        let staging_drives = &node_drives[..node_drives.len() / STAGING_DRIVE_DIVISOR];
        let mut drives = request.drives.clone();
        drives.sort_by_cached_key(|&(drive, is_used)| {
            let report = find_report(drive).unwrap_or_default();
            let load = report.read_load + report.write_load;
            let binds =
                (self.binds.iter().take_while(is_recent)).filter(|bind| bind.drive == drive);
            (
                usize::from(is_used) + binds.clone().filter(is_sibling).count(),
                match request.stream {
                    Stream::Staging => {
                        !staging_drives.contains(&drive) || load > MAX_STAGING_DRIVE_LOAD
                    }
                    Stream::Bulk(Lifetime::Short) => staging_drives.contains(&drive),
                    Stream::Survivor(_) => load > shinglefs_protocol::lab::knob("AVOID", 1e9) as f32,
                    _ => false,
                },
                binds.count() + report.write_load.round() as usize,
                (request.stream == Stream::Staging).then_some((load / LOAD_STEP) as usize),
                Reverse(report.empty_zone_count),
            )
        });
        drives.into_iter().map(|(drive, _)| drive).collect()
    }

    pub fn record_bind(&mut self, request: &BindNodeZone, drive: DriveId) {
        self.binds.truncate(REMEMBERED_BIND_COUNT - 1);
        self.binds.push_front(Bind {
            segment: request.segment,
            stream: request.stream,
            drive,
            time: Instant::now(),
        });
    }
}

#[cfg(test)]
mod tests {
    use shinglefs_protocol::LeaseEpoch;
    use shinglefs_protocol::drive::AllocationClass;

    use super::*;

    /// Drive I of six has `read_loads[I]`, a write load of 0.25, and more empty zones than drive I + 1.
    fn choose_staging_drive(read_loads: [f32; 6]) -> DriveId {
        let drives = Vec::from_iter((0..6).map(DriveId));
        let request = BindNodeZone {
            drives: Vec::from_iter(drives.iter().map(|&drive| (drive, false))),
            segment: SegmentId(1),
            column: 0,
            epoch: LeaseEpoch(1),
            stream: Stream::Staging,
            class: AllocationClass::Foreground,
        };
        let find_report = |DriveId(index)| {
            Some(DriveReport {
                read_load: read_loads[index as usize],
                write_load: 0.25,
                empty_zone_count: 10 - index as u32,
                ..DriveReport::default()
            })
        };
        DriveChooser::default().rank_drives(&request, &drives, find_report)[0]
    }

    #[test]
    fn staging_column_takes_the_least_loaded_staging_drive_until_all_are_busy() {
        assert_eq!(choose_staging_drive([0.0; 6]), DriveId(0));
        assert_eq!(
            choose_staging_drive([0.6, 0.3, 0.0, 0.0, 0.0, 0.0]),
            DriveId(1)
        );
        assert_eq!(
            choose_staging_drive([0.7, 0.8, 0.6, 0.6, 0.1, 0.6]),
            DriveId(4)
        );
    }
}
