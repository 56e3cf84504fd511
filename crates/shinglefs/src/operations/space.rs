//! The `space` command: what occupies the zones, by stream and segment state.

use std::collections::BTreeMap;

use anyhow::Result;
use bytesize::ByteSize;
use shinglefs_maintenance::list_segments;
use shinglefs_protocol::BLOCK_PAYLOAD_BYTES;
use shinglefs_protocol::segment::SegmentState;

use crate::admin::AdminArguments;
use crate::process::print_line;

#[derive(Default)]
struct Totals {
    segment_count: u64,
    zone_count: usize,
    capacity_bytes: u64,
    written_bytes: u64,
    live_bytes: u64,
}

pub async fn run_space(arguments: AdminArguments) -> Result<()> {
    let cluster = arguments.connect().await?;
    let map = cluster.get_map();
    let mut rows = BTreeMap::<_, Totals>::new();
    for shard in map.list_shards() {
        for segment in list_segments(&cluster, shard).await? {
            let state = match segment.state {
                SegmentState::Shared | SegmentState::Leased(_) | SegmentState::Pooled => "open",
                SegmentState::Sealed if segment.is_retained() => "trash",
                SegmentState::Sealed => "sealed",
            };
            let data_column_count = u64::from(segment.layout.data_column_count());
            let totals = rows.entry((segment.stream, state)).or_default();
            totals.segment_count += 1;
            totals.zone_count += segment.layout.columns.len();
            totals.capacity_bytes += data_column_count * map.parameters.column_payload_bytes();
            totals.written_bytes += data_column_count
                * u64::from(segment.committed_block_count)
                * BLOCK_PAYLOAD_BYTES as u64;
            totals.live_bytes += segment.live_bytes;
        }
    }
    print_line("Stream         State    Segments      Zones    Capacity  Written   Live")?;
    for ((stream, state), totals) in rows {
        let get_percentage = |bytes| 100.0 * bytes as f64 / totals.capacity_bytes as f64;
        print_line(format!(
            "{:<14} {state:<6} {:>10} {:>10} {:>11} {:>7.0}% {:>5.0}%",
            format!("{stream:?}"),
            totals.segment_count,
            totals.zone_count,
            ByteSize(totals.capacity_bytes).to_string(),
            get_percentage(totals.written_bytes),
            get_percentage(totals.live_bytes),
        ))?;
    }
    Ok(())
}
