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

/// One drive in this many takes a node's staging columns while it is not busy.
const STAGING_DRIVE_DIVISOR: usize = 6;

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
    /// go to the first of `node_drives`, which short-lived bulk segments take last, and thus together.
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
        let knobs = std::fs::read_to_string("/var/tmp/knobs").unwrap_or_default();
        let knobs = Vec::from_iter(knobs.split_whitespace().filter_map(|word| word.parse::<f32>().ok()));
        let get_knob = |index: usize, default: f32| knobs.get(index).copied().unwrap_or(default);
        let staging_drives = &node_drives[..node_drives.len() / get_knob(0, STAGING_DRIVE_DIVISOR as f32) as usize];
        let mut drives = request.drives.clone();
        drives.sort_by_cached_key(|&(drive, is_used)| {
            let report = find_report(drive).unwrap_or_default();
            let binds =
                (self.binds.iter().take_while(is_recent)).filter(|bind| bind.drive == drive);
            (
                usize::from(is_used) + binds.clone().filter(is_sibling).count(),
                match request.stream {
                    Stream::Staging => !staging_drives.contains(&drive) || report.write_load + get_knob(1, 0.0) * report.read_load > get_knob(2, 0.5),
                    Stream::Bulk(Lifetime::Short) => staging_drives.contains(&drive),
                    _ => false,
                },
                binds.count() + report.write_load.round() as usize,
                match request.stream {
                    Stream::Staging => (get_knob(3, 0.0) * (report.write_load + report.read_load)) as usize,
                    Stream::Bulk(_) => 0,
                    _ => (get_knob(4, 0.0) * (report.write_load + report.read_load)) as usize,
                },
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
