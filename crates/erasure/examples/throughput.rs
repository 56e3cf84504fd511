//! Prints the single-core throughput of encoding, reading and rebuilding 8+2 stripes.

use std::hint::black_box;
use std::time::{Duration, Instant};

use bytes::Bytes;
use shinglefs_erasure::{BlockAddress, encode_stripe, extract_payload, reconstruct_column};
use shinglefs_protocol::{BLOCK_PAYLOAD_BYTES, SegmentId};

/// Returns GB/s for an `operation` that processes `length_bytes` per call.
fn measure_throughput<T>(length_bytes: usize, mut operation: impl FnMut() -> T) -> f64 {
    let start = Instant::now();
    let mut total_bytes = 0;
    while start.elapsed() < Duration::from_millis(300) {
        black_box(operation());
        total_bytes += length_bytes;
    }
    total_bytes as f64 / start.elapsed().as_secs_f64() / 1e9
}

fn main() {
    let segment = SegmentId(1);
    println!("cell KiB   copy  encode  extract  rebuild data  rebuild parity  (GB/s of input)");
    for block_count in [1, 32, 256, 2048] {
        let cell_bytes = block_count as usize * BLOCK_PAYLOAD_BYTES;
        let stripe_bytes = 8 * cell_bytes;
        let pieces: [Bytes; 1] = [(0..stripe_bytes).map(|offset| offset as u8).collect()];
        let encode_cells = || encode_stripe(segment, 0, block_count, 8, &pieces);
        let copy = measure_throughput(stripe_bytes, || {
            Vec::from_iter(pieces[0].chunks(cell_bytes).map(<[u8]>::to_vec))
        });
        let encode = measure_throughput(stripe_bytes, encode_cells);
        let cells = Vec::from_iter(encode_cells().iter().map(|cell| Bytes::from(cell.concat())));
        let mut output = Vec::new();
        let extract = measure_throughput(cell_bytes, || {
            output.clear();
            let first = BlockAddress {
                segment,
                column: 0,
                block: 0,
            };
            extract_payload(first, &cells[0], 0, cell_bytes, &mut output).expect("intact cell");
        });
        let [data, parity] = [0, 9].map(|target| {
            let mut columns: Vec<_> = cells.iter().cloned().map(Some).collect();
            columns[usize::from(target)] = None;
            measure_throughput(stripe_bytes, || {
                reconstruct_column(segment, 0, block_count, 8, &columns, target)
                    .expect("one erasure")
            })
        });
        let cell_kib = block_count * 4;
        println!("{cell_kib:8} {copy:6.1} {encode:7.1} {extract:8.1} {data:13.1} {parity:15.1}");
    }
}
