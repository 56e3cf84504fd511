//! Full drives, the open-zone limit, small files at rest and defragmentation.
//!
//! `SHINGLEFS_TEST_FULL_SIZE=1` selects the sizes of the `capacity` profile and 256 mounts.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Barrier;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::Value;
use shinglefs_bench::ClusterOptions;

use crate::fixture::{
    TIMEOUT, TestCluster, assert_content, generate_content, save_file, wait_until,
};

const THREAD_COUNT: usize = 8;
/// The used fraction below which ENOSPC is early, on drives of at least 168 zones.
const MIN_FILL: f64 = 0.94;
/// The same on 64 zones, where the reserve takes 3.2% and the shards' unfreeable garbage up to 5.3%.
const MIN_SMALL_DRIVE_FILL: f64 = 0.915;
/// How much less than the first fill a later one may store.
const MAX_FILL_LOSS: f64 = 0.03;

fn select_size<T>(default_size: T, full_size: T) -> T {
    match std::env::var_os("SHINGLEFS_TEST_FULL_SIZE") {
        Some(_) => full_size,
        None => default_size,
    }
}

/// Twelve nodes with zones of 1 MiB, and so cells of 32 KiB.
fn create_options(drives_per_node: usize, zones_per_drive: u64) -> ClusterOptions {
    ClusterOptions {
        drives_per_node,
        zones_per_drive,
        zone_size_bytes: 1 << 20,
        scale: 256,
        ..ClusterOptions::default()
    }
}

fn start_capacity_cluster() -> TestCluster {
    TestCluster::start_with_options(select_size(create_options(1, 168), create_options(2, 1024)))
}

fn run_threads<T: Send>(thread_count: usize, work: impl Fn(usize) -> T + Sync) -> Vec<T> {
    std::thread::scope(|scope| {
        let work = &work;
        let threads =
            Vec::from_iter((0..thread_count).map(|index| scope.spawn(move || work(index))));
        threads
            .into_iter()
            .map(|thread| thread.join().unwrap())
            .collect()
    })
}

/// Sums a field over the `drives` or the `shards` of `status --json`.
fn sum_status_field(cluster: &TestCluster, list: &str, field: &str) -> u64 {
    let output = cluster
        .admin()
        .run_subcommand("status", &["--json"])
        .unwrap();
    let status: Value = serde_json::from_str(&output).unwrap();
    let items = status[list].as_array().unwrap().iter();
    items.map(|item| item[field].as_u64().unwrap()).sum()
}

/// Returns the used and the available fraction of the capacity, as `df` shows them.
fn get_space_fractions(cluster: &TestCluster) -> (f64, f64) {
    let space = rustix::fs::statvfs(cluster.mount_path(0)).unwrap();
    let get_fraction = |block_count| block_count as f64 / space.f_blocks as f64;
    (
        1.0 - get_fraction(space.f_bfree),
        get_fraction(space.f_bavail),
    )
}

fn write_and_sync(path: &Path, content: &[u8]) -> io::Result<()> {
    let mut file = File::create(path)?;
    file.write_all(content)?;
    file.sync_all()
}

/// Files of 1 KiB to 1 MiB. Each of `THREAD_COUNT` threads has its own directory.
struct FileSet<'a> {
    cluster: &'a TestCluster,
    content: Vec<u8>,
}

impl<'a> FileSet<'a> {
    fn new(cluster: &'a TestCluster) -> Self {
        for thread in 0..THREAD_COUNT {
            fs::create_dir(cluster.mount_path(0).join(thread.to_string())).unwrap();
        }
        Self {
            cluster,
            content: generate_content(0, 2 << 20),
        }
    }

    fn get_file(&self, thread: usize, index: usize) -> (PathBuf, &[u8]) {
        let mut generator = ChaCha8Rng::seed_from_u64((index * THREAD_COUNT + thread) as u64);
        let offset = generator.random_range(0..1 << 20);
        let size_bytes = generator.random_range(1 << 10..1 << 20);
        let path = self
            .cluster
            .mount_path(thread % 2)
            .join(format!("{thread}/{index}"));
        (path, &self.content[offset..][..size_bytes])
    }

    /// Writes until ENOSPC or `max_bytes`. Returns each thread's file count.
    fn write_files(&self, max_bytes: usize) -> Vec<usize> {
        let total_bytes = AtomicUsize::new(0);
        run_threads(THREAD_COUNT, |thread| {
            let write_file = |index: &usize| {
                let (path, content) = self.get_file(thread, *index);
                total_bytes.fetch_add(content.len(), Relaxed) < max_bytes
                    && write_and_sync(&path, content)
                        .inspect_err(|error| {
                            assert_eq!(error.kind(), ErrorKind::StorageFull, "{error}");
                            fs::remove_file(&path).unwrap();
                        })
                        .is_ok()
            };
            (0..).take_while(write_file).count()
        })
    }

    fn for_each_file(&self, file_counts: &[usize], work: impl Fn(&Path, &[u8]) + Sync) {
        run_threads(THREAD_COUNT, |thread| {
            for index in 0..file_counts[thread] {
                let (path, content) = self.get_file(thread, index);
                work(&path, content);
            }
        });
    }

    /// Writes until ENOSPC, which must not come below `min_fill`. Returns the used fraction too.
    fn fill_cluster(&self, min_fill: f64) -> (Vec<usize>, f64) {
        let file_counts = self.write_files(usize::MAX);
        let (used, available) = get_space_fractions(self.cluster);
        println!("ENOSPC with {used:.4} of the capacity used and {available:.4} available");
        assert!(used >= min_fill, "used={used}");
        assert!(
            available <= 0.955 - min_fill,
            "df hides the reserve: available={available}"
        );
        (file_counts, used)
    }

    fn delete_files(&self, file_counts: &[usize]) {
        self.for_each_file(file_counts, |path, _| fs::remove_file(path).unwrap());
        wait_until(|| get_space_fractions(self.cluster).0 < 0.001);
    }
}

#[test]
fn capacity_returns_after_each_fill() {
    run_fills(start_capacity_cluster(), MIN_FILL);
}

#[test]
fn capacity_of_small_drives_returns_after_each_fill() {
    run_fills(
        TestCluster::start_with_options(create_options(1, 64)),
        MIN_SMALL_DRIVE_FILL,
    );
}

fn run_fills(cluster: TestCluster, min_fill: f64) {
    let files = FileSet::new(&cluster);
    let mut first_fill = None;
    for _ in 0..select_size(3, 10) {
        let (file_counts, fill) = files.fill_cluster(min_fill);
        let first_fill = *first_fill.get_or_insert(fill);
        assert!(
            fill >= first_fill - MAX_FILL_LOSS,
            "fill={fill} first_fill={first_fill}"
        );
        files.delete_files(&file_counts);
    }
    cluster.assert_consistent();
}

#[test]
fn full_cluster_serves_reads_and_frees_space_with_node_down() {
    run_full_cluster_with_node_down(start_capacity_cluster(), MIN_FILL);
}

#[test]
fn full_small_drives_serve_reads_and_free_space_with_node_down() {
    run_full_cluster_with_node_down(
        TestCluster::start_with_options(create_options(1, 64)),
        MIN_SMALL_DRIVE_FILL,
    );
}

fn run_full_cluster_with_node_down(cluster: TestCluster, min_fill: f64) {
    let files = FileSet::new(&cluster);
    let (file_counts, _) = files.fill_cluster(min_fill);
    cluster.kill_node(3).unwrap();
    files.for_each_file(&file_counts, |path, content| {
        assert_content(path, content);
        let renamed_path = path.with_extension("renamed");
        fs::rename(path, &renamed_path).unwrap();
        let file = File::options().write(true).open(&renamed_path).unwrap();
        file.set_len(content.len() as u64 / 2).unwrap();
        fs::rename(&renamed_path, path).unwrap();
    });
    // No segment has died, so these writes need the cleaner.
    wait_until(|| get_space_fractions(&cluster).1 > 0.4);
    let capacity_bytes = cluster.options().raw_capacity_bytes() as usize * 4 / 5;
    let content = generate_content(1, 8 << 20);
    let paths = Vec::from_iter(
        (0..capacity_bytes / 5 / content.len())
            .map(|index| cluster.mount_path(0).join(format!("new-{index}"))),
    );
    paths.iter().for_each(|path| save_file(path, &content));
    files.for_each_file(&file_counts, |path, content| {
        assert_content(path, &content[..content.len() / 2]);
    });
    for path in paths {
        assert_content(&path, &content);
        fs::remove_file(path).unwrap();
    }
    files.delete_files(&file_counts);
    cluster.start_missing_processes().unwrap();
    files.fill_cluster(min_fill);
    cluster.assert_consistent();
}

/// `journal/cleaning-policy.md` derives 168 as the lowest zone count at which eleven nodes hold the
/// live data beside the cleaner's fixed overhead.
#[test]
fn churn_at_85_percent_never_fails_also_with_node_down() {
    let options = select_size(create_options(1, 168), create_options(2, 1024));
    run_churn_with_node_down(options, 0);
}

/// With 64 zones a drive, the same bound is 85% of the remaining nodes.
#[test]
fn churn_on_small_drives_never_fails_at_85_percent_of_remaining_nodes() {
    run_churn_with_node_down(create_options(1, 64), 1);
}

/// Churns at 85% full, deletes `deleted_twelfth_count` twelfths of the files, kills a node and
/// churns again.
fn run_churn_with_node_down(options: ClusterOptions, deleted_twelfth_count: usize) {
    let cluster = TestCluster::start_with_options(options);
    let files = FileSet::new(&cluster);
    let capacity_bytes = cluster.options().raw_capacity_bytes() as usize * 4 / 5;
    let mut file_counts = files.write_files(capacity_bytes / 100 * 85);
    assert!(get_space_fractions(&cluster).0 > 0.84);
    for round in 0..2 {
        if round == 1 {
            for (thread, file_count) in file_counts.iter_mut().enumerate() {
                let indexes = *file_count * (12 - deleted_twelfth_count) / 12..*file_count;
                *file_count = indexes.start;
                indexes.for_each(|index| fs::remove_file(files.get_file(thread, index).0).unwrap());
            }
            cluster.kill_node(7).unwrap();
        }
        println!("round {round}");
        // Each round replaces more than the free space.
        run_threads(THREAD_COUNT, |thread| {
            let mut generator = ChaCha8Rng::seed_from_u64((round * THREAD_COUNT + thread) as u64);
            for _ in 0..file_counts[thread] / 4 {
                let (path, content) =
                    files.get_file(thread, generator.random_range(0..file_counts[thread]));
                save_file(&path, content);
            }
        });
    }
    files.for_each_file(&file_counts, assert_content);
    cluster.start_missing_processes().unwrap();
    cluster.assert_consistent();
}

#[test]
fn light_writers_share_open_zones_and_survive_kills() {
    const RECORD_BYTES: usize = 600_000;
    const RECORD_COUNT: usize = 3;
    /// Packed, staged and packed.
    const SMALL_SIZES_BYTES: [usize; RECORD_COUNT] = [40_000, 3000, 40_000];
    let (mount_count, shard_count, writer_count) = select_size((24, 16, 384), (256, 4, 512));
    let cluster = TestCluster::start_with_options(ClusterOptions {
        mount_count,
        shard_count,
        ..create_options(1, 1024)
    });
    let get_path = |mount: usize, writer: usize, name: &str| {
        let directory = writer / mount_count;
        cluster
            .mount_path(mount % mount_count)
            .join(format!("{directory}/{name}-{writer}"))
    };
    for directory in 0..writer_count / mount_count {
        // One mount would put all directories on one shard.
        fs::create_dir(cluster.mount_path(directory).join(directory.to_string())).unwrap();
    }
    let content = generate_content(0, RECORD_COUNT * RECORD_BYTES + writer_count);
    let get_content =
        |writer: usize, record_count| &content[writer..][..record_count * RECORD_BYTES];
    let barrier = Barrier::new(writer_count);
    // Returns the number of records whose fsync has succeeded. A small file precedes each.
    let write_records = |writer: usize, name: &str, after_record: &(dyn Fn() + Sync)| {
        barrier.wait();
        let Ok(mut file) = File::create(get_path(writer, writer, name)) else {
            return 0;
        };
        let mut write_record = |index: usize, record: &[u8]| {
            write_and_sync(
                &get_path(writer, writer, &format!("{name}-{index}")),
                &record[..SMALL_SIZES_BYTES[index]],
            )?;
            file.write_all(record)?;
            file.sync_all().map(|()| after_record())
        };
        let records = get_content(writer, RECORD_COUNT)
            .chunks(RECORD_BYTES)
            .enumerate();
        records
            .take_while(|(index, record)| write_record(*index, record).is_ok())
            .count()
    };
    let verify_records = |name: &str, record_counts: &[usize]| {
        run_threads(writer_count, |writer| {
            let expected = get_content(writer, record_counts[writer]);
            for (index, record) in expected.chunks(RECORD_BYTES).enumerate() {
                assert_content(
                    &get_path(writer + 1, writer, &format!("{name}-{index}")),
                    &record[..SMALL_SIZES_BYTES[index]],
                );
            }
            let path = get_path(writer + 1, writer, name);
            assert!(
                expected.is_empty() || fs::read(path).unwrap().starts_with(expected),
                "writer={writer}"
            );
        })
    };

    let record_counts = run_threads(writer_count, |writer| {
        write_records(writer, "first", &|| {})
    });
    assert_eq!(record_counts, vec![RECORD_COUNT; writer_count]);
    verify_records("first", &record_counts);
    let refused_bind_count = sum_status_field(&cluster, "drives", "refused_bind_count");
    assert_eq!(refused_bind_count, 0);

    let is_killed = |writer: usize| (writer % mount_count).is_multiple_of(4);
    let synced_count = AtomicUsize::new(0);
    let kill_processes = || {
        if synced_count.fetch_add(1, Relaxed) == writer_count {
            for node in [2, 9] {
                cluster.kill_node(node).unwrap();
            }
            for mount in (0..mount_count).filter(|&mount| is_killed(mount)) {
                cluster.kill_mount(mount).unwrap();
            }
        }
    };
    let record_counts = run_threads(writer_count, |writer| {
        write_records(writer, "second", &kill_processes)
    });
    for (writer, &record_count) in record_counts.iter().enumerate() {
        assert!(
            is_killed(writer) || record_count == RECORD_COUNT,
            "writer={writer}"
        );
    }
    let interrupted_count = record_counts
        .iter()
        .filter(|&&count| count < RECORD_COUNT)
        .count();
    println!("interrupted_count={interrupted_count}");
    assert!(interrupted_count > 0);
    cluster.start_missing_processes().unwrap();
    verify_records("second", &record_counts);
    let status = cluster
        .admin()
        .wait_for_status(TIMEOUT, |status| status.health == "healthy")
        .unwrap();
    println!("max_open_zone_count={}", status.max_open_zone_count);
    assert!(status.max_open_zone_count <= 128);
    cluster.assert_consistent();
}

#[test]
fn small_files_end_up_dense_and_take_one_drive_read() {
    const WRITER_COUNT: usize = 64;
    const MAX_SIZE_BYTES: usize = 64 << 10;
    let file_count = select_size(8192, 65_536);
    // Cells have 128 KiB.
    let cluster = TestCluster::start_with_options(ClusterOptions {
        zone_size_bytes: 4 << 20,
        scale: 64,
        ..ClusterOptions::default()
    });
    let content = generate_content(0, MAX_SIZE_BYTES + file_count);
    let for_each_file = |mount: usize, work: &(dyn Fn(&Path, &[u8]) + Sync)| {
        run_threads(WRITER_COUNT, |writer| {
            let directory = cluster.mount_path(mount).join(writer.to_string());
            fs::create_dir_all(&directory).unwrap();
            let mut generator = ChaCha8Rng::seed_from_u64(writer as u64);
            for index in (writer..file_count).step_by(WRITER_COUNT) {
                let size_bytes = 2f64.powf(generator.random_range(10.0..16.0)) as usize;
                work(
                    &directory.join(index.to_string()),
                    &content[index..][..size_bytes],
                );
            }
        })
    };
    for_each_file(0, &|path, content| write_and_sync(path, content).unwrap());
    let list_segments = || cluster.admin().run_subcommand("space", &[]).unwrap();
    wait_until(|| !list_segments().contains("Staging"));

    // A row has the stream, state, segments, zones, capacity with its unit, written and live share.
    let sum_column = |index: usize| -> f64 {
        let parse_row = |row: &str| {
            let fields: Vec<_> = row.split_whitespace().collect();
            let percentage: f64 = fields[index].trim_end_matches('%').parse().unwrap();
            fields[3].parse::<f64>().unwrap() * percentage
        };
        list_segments().lines().skip(1).map(parse_row).sum()
    };
    let drive_bytes_per_byte = 1.25 * 4096.0 / 4080.0 * sum_column(6) / sum_column(7);
    let count_reads = || sum_status_field(&cluster, "drives", "read_count");
    let first_read_count = count_reads();
    for_each_file(1, &assert_content);
    // Reports arrive with heartbeats.
    std::thread::sleep(std::time::Duration::from_secs(1));
    let reads_per_file = (count_reads() - first_read_count) as f64 / file_count as f64;
    println!(
        "{}{drive_bytes_per_byte:.3} bytes per byte, {reads_per_file:.3} reads per file",
        list_segments()
    );
    assert!(drive_bytes_per_byte <= 1.35 && (0.5..=1.2).contains(&reads_per_file));
    cluster.assert_consistent();
}

#[test]
fn defragmentation_bounds_extents_after_small_appends_and_overwrites() {
    const WRITE_COUNT: usize = 1500;
    const WRITE_BYTES: usize = 200;
    let cluster = TestCluster::start_with_options(create_options(1, 64));
    let count_extents = || sum_status_field(&cluster, "shards", "extent_count");
    let mut expected = generate_content(0, WRITE_COUNT * WRITE_BYTES);
    // A file is defragmented until its mean extent has an eighth of a cell.
    let max_extent_count = expected.len() as u64 / 4080 + 1;
    let file = File::create(cluster.mount_path(0).join("log")).unwrap();
    let write_record = |record: &[u8], offset: usize| {
        file.write_all_at(record, offset as u64).unwrap();
        file.sync_data().unwrap();
    };
    for (index, record) in expected.chunks(WRITE_BYTES).enumerate() {
        write_record(record, index * WRITE_BYTES);
    }
    wait_until(|| (1..=max_extent_count).contains(&count_extents()));
    assert_content(&cluster.mount_path(1).join("log"), &expected);

    let mut generator = ChaCha8Rng::seed_from_u64(1);
    for index in 0..WRITE_COUNT {
        let offset = generator.random_range(0..expected.len() - WRITE_BYTES);
        let record = generate_content(index, WRITE_BYTES);
        write_record(&record, offset);
        expected[offset..][..WRITE_BYTES].copy_from_slice(&record);
    }
    wait_until(|| (1..=max_extent_count).contains(&count_extents()));
    assert_content(&cluster.mount_path(1).join("log"), &expected);
    cluster.assert_consistent();
}
