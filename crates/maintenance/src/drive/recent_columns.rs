//! Chooses the columns that show whether a restarted drive has its latest contents. It does no I/O.
//!
//! A drive with the contents of an earlier time differs only in the columns that were incomplete or not
//! yet bound at that time. The zones of the former are partly written or empty. If a shard has any of
//! the latter, they include the one with its highest allocation id.

use std::collections::{BTreeMap, BTreeSet};

use shinglefs_protocol::ZoneId;
use shinglefs_protocol::maintenance::ListedColumn;

/// Twice the time for which a segment stays open. It covers a write cache that was lost out of order,
/// and partly written zones that an earlier start finished and did not verify.
const RECENT_SECONDS: i64 = 1200;

/// `columns` were written before the restart, and are ordered from the newest segment to the oldest.
pub fn select_recent_zones<'a>(
    columns: impl Iterator<Item = &'a ListedColumn>,
) -> BTreeSet<ZoneId> {
    let (mut zones, mut latest_zones) = (BTreeSet::new(), BTreeMap::new());
    let mut latest_seconds = None;
    for (rank, column) in (1_u32..).zip(columns) {
        let location = column.reference.location;
        let binding = (location.allocation, location.zone);
        let latest = (latest_zones.entry(location.allocation.shard())).or_insert(binding);
        *latest = binding.max(*latest);
        let age_seconds =
            *latest_seconds.get_or_insert(column.creation_seconds) - column.creation_seconds;
        // The samples find a loss below later writes, if the map has missed the start before those.
        if age_seconds <= RECENT_SECONDS || rank.is_power_of_two() {
            zones.insert(location.zone);
        }
    }
    zones.extend(latest_zones.into_values().map(|(_, zone)| zone));
    zones
}
