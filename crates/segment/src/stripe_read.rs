//! Any k cells give a whole stripe, so its reader can avoid the two busiest drives at no cost in drive time.

use std::time::Duration;

use bytes::Bytes;
use tokio::sync::OnceCell;

/// Smaller differences between two drives are noise, and not worth a decode: the time of one cell, and a quarter.
const MIN_LATENCY_DIFFERENCE: Duration = Duration::from_millis(50);
const LATENCY_NOISE_DIVISOR: u32 = 4;

/// What the reads of one stripe's data cells share, so that each column is fetched once.
pub struct StripeRead {
    /// The two columns that are not fetched unless another one fails. At least one holds data.
    pub(crate) omitted_columns: Vec<u8>,
    pub(crate) cell_block_count: u32,
    pub(crate) cells: Vec<OnceCell<Bytes>>,
}

/// Returns the columns to omit, given each column's latency, or `None` if those are the parity columns.
pub(crate) fn select_omitted_columns(
    latencies: &[Duration],
    data_column_count: u8,
) -> Option<Vec<u8>> {
    let mut columns = Vec::from_iter(0..latencies.len() as u8);
    columns.sort_by_key(|&column| match latencies[usize::from(column)] {
        latency if column < data_column_count => latency,
        latency => latency.saturating_add(latency / (LATENCY_NOISE_DIVISOR + crate::knob("KN") as u32) + MIN_LATENCY_DIFFERENCE),
    });
    let omitted_columns = columns.split_off(data_column_count.into());
    (omitted_columns
        .iter()
        .any(|&column| column < data_column_count))
    .then_some(omitted_columns)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parity_replaces_only_clearly_slower_data_columns() {
        for (latencies_ms, expected) in [
            ([100, 170, 100, 100, 100], None),
            ([100, 400, 100, 900, 100], Some(vec![1, 3])),
            ([300, 400, 200, 100, 100], Some(vec![0, 1])),
        ] {
            let latencies = latencies_ms.map(Duration::from_millis);
            assert_eq!(select_omitted_columns(&latencies, 3), expected);
        }
    }
}
