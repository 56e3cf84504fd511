//! Reads of a cold file of a rank's size: by all mounts, and in parts.

use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use rand::SeedableRng;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;

use super::meter::Meter;
use crate::content::{FileSpec, TRANSFER_SIZE_BYTES, WORD_BYTES};
use crate::parallel::{StopFlag, run_threads};

const FILE_NAME: &str = "large-file";

/// Writes a new file, which no cache has, and measures `read` with a function that returns its specification on a mount.
fn measure_new_file(
    meter: &mut Meter,
    name: &str,
    read: impl FnOnce(&(dyn Fn(&Path) -> FileSpec + Sync)) -> Result<u64>,
) -> Result<()> {
    let (seed, size_bytes) = (rand::random(), meter.harness.settings.rank_size_bytes);
    let get_spec = |directory: &Path| FileSpec {
        path: directory.join(FILE_NAME),
        seed,
        size_bytes,
    };
    get_spec(&meter.writer_directory).write_atomically()?;
    meter.measure_step(name, || read(&get_spec).map(Some))
}

/// Reads and verifies `ranges` in order. Returns their total length.
fn read_ranges(spec: &FileSpec, ranges: &[Range<u64>]) -> Result<u64> {
    let (file, mut buffer) = (
        std::fs::File::open(&spec.path)?,
        vec![0; TRANSFER_SIZE_BYTES],
    );
    for range in ranges {
        for offset_bytes in range.clone().step_by(TRANSFER_SIZE_BYTES) {
            let buffer =
                &mut buffer[..TRANSFER_SIZE_BYTES.min((range.end - offset_bytes) as usize)];
            file.read_exact_at(buffer, offset_bytes)?;
            spec.verify_bytes(offset_bytes, buffer)?;
        }
    }
    Ok(ranges.iter().map(|range| range.end - range.start).sum())
}

pub fn measure_hot_file(meter: &mut Meter, stagger: Duration) -> Result<()> {
    let readers = meter.reader_directories.clone();
    for (name, stagger) in [("hot file", Duration::ZERO), ("hot file, in turn", stagger)] {
        measure_new_file(meter, name, |get_spec| {
            let lengths = run_threads(readers.len(), &StopFlag::default(), |index| {
                std::thread::sleep(stagger * index as u32);
                let spec = get_spec(&readers[index]);
                read_ranges(&spec, std::slice::from_ref(&(0..spec.size_bytes)))
            })?;
            Ok(lengths.into_iter().sum())
        })?;
    }
    Ok(())
}

/// Returns the name and the reads of each pattern, in a file of `size_bytes`.
fn list_patterns(size_bytes: u64) -> Vec<(&'static str, Vec<Range<u64>>)> {
    let split_file = |count: u64| {
        let length_bytes = size_bytes / count / WORD_BYTES as u64 * WORD_BYTES as u64;
        Vec::from_iter((0..count).map(|index| index * length_bytes..(index + 1) * length_bytes))
    };
    let shuffle_parts = |count, read_count| {
        let mut parts = split_file(count);
        parts.shuffle(&mut ChaCha8Rng::seed_from_u64(0));
        parts.truncate(read_count);
        parts
    };
    // As in a Parquet file: the footer, and then the same columns of each row group.
    let select_columns = |group_count: u64, column_count: u64, columns: &[u64]| {
        let chunks = (0..).zip(split_file(group_count * column_count));
        let chunks = chunks.filter(|(index, _)| columns.contains(&(index % column_count)));
        let footer = split_file(4096).pop();
        Vec::from_iter(footer.into_iter().chain(chunks.map(|(_, chunk)| chunk)))
    };
    vec![
        ("first 16th", split_file(16)[..1].to_vec()),
        ("whole file", split_file(1)),
        ("2 of 32 columns", select_columns(8, 32, &[3, 20])),
        ("first of 8 columns", select_columns(8, 8, &[0])),
        ("random 16th", shuffle_parts(1024, 64)),
        ("4 of 32 records", shuffle_parts(32, 4)),
        // As a loader of tensors reads them, after a header.
        (
            "all 64 records",
            [&split_file(4096)[..1], &shuffle_parts(64, 64)].concat(),
        ),
    ]
}

pub fn measure_selective_reads(meter: &mut Meter) -> Result<()> {
    let reader = meter.reader_directories[0].clone();
    for (name, ranges) in list_patterns(meter.harness.settings.rank_size_bytes) {
        measure_new_file(meter, name, |get_spec| {
            read_ranges(&get_spec(&reader), &ranges)
        })?;
    }
    Ok(())
}
