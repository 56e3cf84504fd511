//! Tests of placement and admission against modelled drives.

mod admission;
mod drain_times;
mod grants;
mod model;
mod placement;
mod racks;
mod scarcity;

use std::time::Duration;

use shinglefs_protocol::cluster::PlaceColumn;
use shinglefs_protocol::segment::{Lifetime, Stream};
use shinglefs_protocol::{DriveId, Error, Result};

use model::{BULK, Model};

const PACKED: Stream = Stream::Packed(Lifetime::Long);
const TICK: Duration = Duration::from_millis(100);
const SECOND: Duration = Duration::from_secs(1);

fn is_waiting<T>(result: Result<T>) -> bool {
    matches!(result, Err(Error::NoWritableSegment { .. }))
}

/// Returns a cluster that is 90% full and has reclaimable zones.
fn create_model_with_garbage() -> Model {
    let mut model = Model::new(12, 1, 1000, 6);
    model.shard.live_bytes = model.advance_time(TICK).capacity_bytes / 10 * 9;
    model.shard.maintenance.reclaimable_zone_count = 50;
    model.shard.maintenance.best_victim_score = 1.0;
    model
}

/// Returns the request for one lost column.
fn create_rebuild_request(sibling_drives: impl IntoIterator<Item = usize>) -> PlaceColumn {
    PlaceColumn {
        sibling_drives: Vec::from_iter(
            sibling_drives
                .into_iter()
                .map(|drive| DriveId(drive as u64)),
        ),
        excluded_drives: Vec::new(),
        is_optional: false,
        is_urgent: false,
        may_exceed_rack_limit: true,
    }
}

fn set_available_zones(model: &mut Model, drives: std::ops::Range<usize>, count: u32) {
    for report in &mut model.reports[drives] {
        report.empty_zone_count = report.reserved_zone_count + count;
    }
    model.advance_time(TICK);
}
