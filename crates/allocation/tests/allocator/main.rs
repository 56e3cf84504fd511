//! Tests of placement and admission against modelled drives.

mod grants;
mod model;
mod placement;
mod racks;

use std::time::Duration;

use shinglefs_protocol::segment::{Lifetime, Stream};
use shinglefs_protocol::{Error, FileError, Result};

use model::{BULK, Model};

const PACKED: Stream = Stream::Packed(Lifetime::Long);
const TICK: Duration = Duration::from_millis(100);
const SECOND: Duration = Duration::from_secs(1);
const NO_SPACE: Error = Error::File(FileError::NoSpace);

fn is_waiting<T>(result: Result<T>) -> bool {
    matches!(result, Err(Error::NoWritableSegment { .. }))
}

fn set_available_zones(model: &mut Model, drives: std::ops::Range<usize>, count: u32) {
    for report in &mut model.reports[drives] {
        report.empty_zone_count = report.reserved_zone_count + count;
    }
    model.advance_time(TICK);
}
