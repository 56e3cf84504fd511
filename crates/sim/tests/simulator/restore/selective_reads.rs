//! The drive time of reads that use parts of large files, against that of exact reads.

use std::ops::Range;

use shinglefs_protocol::InodeId;
use shinglefs_sim::Cluster;
use shinglefs_sim::files::{create_path, generate_content, open_path};
use shinglefs_zone::ZonedDevice;

use super::{READ_BYTES, save_files, start_cluster};

/// In units of `READ_BYTES`, which stands for 1 MiB, as are all ranges here.
const FILE_LENGTH: usize = 256;
const SEEK_SECONDS: f64 = 0.012;
const UNIT_SECONDS: f64 = (1 << 20) as f64 / 200e6;

/// Returns the drive time of reads that did not come from the probes of idle drives, and the time of all calls.
fn measure_reads(cluster: &mut Cluster, name: usize, ranges: Vec<Range<usize>>) -> (f64, f64) {
    let sum_seconds = |cluster: &Cluster| -> f64 {
        let drives = cluster
            .hosts
            .iter()
            .flat_map(|host| host.drives.iter().skip(1));
        let statistics = drives.map(|drive| drive.emulator.get_statistics());
        // A probe is a seek, one block and a flush.
        let probe_seconds = SEEK_SECONDS + UNIT_SECONDS + 0.004;
        (statistics
            .map(|drive| drive.busy_time.as_secs_f64() - drive.flush_count as f64 * probe_seconds))
        .sum()
    };
    let initial_seconds = sum_seconds(cluster);
    let duration = cluster.run_on_client(1, async move |client| {
        let start_time = tokio::time::Instant::now();
        let file = open_path(&client, &create_path(InodeId::ROOT, name))
            .await
            .unwrap()
            .unwrap();
        let expected = generate_content(name as u64, FILE_LENGTH * READ_BYTES);
        for offset in ranges.into_iter().flatten().map(|index| index * READ_BYTES) {
            let content = file.read(offset as u64, READ_BYTES).await.unwrap().concat();
            assert!(content == expected[offset..][..READ_BYTES]);
        }
        let duration = start_time.elapsed();
        // An immediate close would cancel the last prefetches before they are sent.
        tokio::time::sleep(std::time::Duration::from_millis(300)).await;
        file.close().await.unwrap();
        duration
    });
    cluster.run_for(std::time::Duration::from_secs(1));
    (
        sum_seconds(cluster) - initial_seconds,
        duration.as_secs_f64(),
    )
}

/// One request for each call. It takes two blocks, because a block has less payload than `READ_BYTES`.
fn compute_exact_seconds(ranges: &[Range<usize>]) -> f64 {
    let call_count: usize = ranges.iter().map(Range::len).sum();
    call_count as f64 * (SEEK_SECONDS + 2.0 * UNIT_SECONDS)
}

fn list_records(indexes: impl IntoIterator<Item = usize>, length: usize) -> Vec<Range<usize>> {
    Vec::from_iter(
        indexes
            .into_iter()
            .map(|index| index * length..(index + 1) * length),
    )
}

fn prepend_unit(index: usize, ranges: Vec<Range<usize>>) -> Vec<Range<usize>> {
    [list_records([index], 1), ranges].concat()
}

fn start_cluster_with_files(file_count: usize) -> Cluster {
    let mut cluster = start_cluster(1);
    for name in 0..file_count {
        save_files(&mut cluster, name..name + 1, FILE_LENGTH * READ_BYTES);
    }
    cluster
}

#[test]
fn columns_and_samples_cost_at_most_half_more_than_exact_reads() {
    let footer = FILE_LENGTH - 1;
    let patterns = [
        (
            "narrow columns",
            prepend_unit(footer, list_records((0..16).map(|group| 16 * group + 3), 1)),
        ),
        (
            "wide columns",
            prepend_unit(footer, list_records((0..8).map(|group| 8 * group + 2), 4)),
        ),
        (
            "first column",
            prepend_unit(footer, list_records((0..8).map(|group| 8 * group), 4)),
        ),
        (
            "samples",
            list_records((1..24).map(|index| index * 97 % 250), 1),
        ),
        ("records", list_records([19, 5, 27, 11, 23, 2, 15, 8], 8)),
    ];
    let mut cluster = start_cluster_with_files(patterns.len());
    let factors = (patterns.into_iter().enumerate()).map(|(name, (label, ranges))| {
        // No earlier file explains this one.
        cluster.run_for(std::time::Duration::from_secs(10));
        let exact_seconds = compute_exact_seconds(&ranges);
        (
            label,
            measure_reads(&mut cluster, name, ranges).0 / exact_seconds,
        )
    });
    let factors = Vec::from_iter(factors);
    println!("{factors:.2?}");
    assert!(
        factors.iter().all(|(_, factor)| *factor <= 1.5),
        "{factors:.2?}"
    );
}

#[test]
fn prefetch_backs_off_after_two_wasteful_files_and_returns_after_a_whole_one() {
    let mut cluster = start_cluster_with_files(6);
    let (head, whole) = (list_records([0], 16), list_records([0], FILE_LENGTH));
    let factors = [0, 1, 2].map(|name| {
        measure_reads(&mut cluster, name, head.clone()).0 / compute_exact_seconds(&head)
    });
    let durations = [3, 4].map(|name| measure_reads(&mut cluster, name, whole.clone()).1);
    let shuffled = prepend_unit(
        0,
        list_records((0..64).map(|index| (index * 37 + 11) % 64), 4),
    );
    let shuffled_duration = measure_reads(&mut cluster, 5, shuffled).1;
    println!(
        "{factors:.2?}, whole files in {durations:.2?} s, shuffled in {shuffled_duration:.2} s"
    );
    assert!(factors[2] < 0.6 * factors[0], "{factors:.2?}");
    assert!(durations[0] < 1.0 && durations[1] < 0.4, "{durations:.2?}");
    assert!(shuffled_duration < 0.6, "{shuffled_duration:.2}");
}
