//! Batching, caching and the division of drive time. Times are those of the model, on paused time.

use std::ops::RangeInclusive;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use futures::{StreamExt, stream};
use shinglefs_protocol::share::Requester;
use shinglefs_rpc::run_for_requester;
use shinglefs_storage::ReadCache;
use tokio::time::{Instant, sleep, timeout};

use super::*;

const CELL_BLOCK_COUNT: u32 = 32;
/// The longest read command.
const SLICE_BLOCK_COUNT: u64 = 8;
const CELL_READ_COUNT: u64 = CELL_BLOCK_COUNT as u64 / SLICE_BLOCK_COUNT;
/// That of `user_shares`.
const MAX_BURST_TIME: Duration = Duration::from_millis(800);

async fn start_with_cache(capacity_bytes: usize) -> Fixture {
    let config = DriveConfig {
        read_cache: ReadCache::new(capacity_bytes as u64),
        ..DriveConfig::default()
    };
    Fixture::start_with(0, config).await
}

#[tokio::test(start_paused = true)]
async fn queued_appends_share_one_write_per_zone_and_one_flush() {
    let fixture = Fixture::start().await;
    let locations = [1, 2, 3].map(|allocation| fixture.bind_column(allocation));
    let before = fixture.device.get_statistics();
    let appends =
        (0..12).map(|index| fixture.append_blocks(locations[index % 3], index as u32 / 3, 1));
    try_join_all(appends).await.unwrap();
    let after = fixture.device.get_statistics();
    assert_eq!(after.write_count - before.write_count, 3);
    assert_eq!(after.flush_count - before.flush_count, 1);
}

#[tokio::test(start_paused = true)]
async fn nearby_reads_are_merged() {
    let fixture = Fixture::start().await;
    let location = fixture.write_column(1, 100).await;
    let before = fixture.drive.get_report();
    let reads =
        [8, 90, 0, 4, 14].map(|block| fixture.verify_blocks(location, block, 4, IoClass::Clean));
    try_join_all(reads).await.unwrap();
    let after = fixture.drive.get_report();
    assert_eq!(
        after.read_bytes - before.read_bytes,
        (18 + 4) * BLOCK as u64
    );
    assert_eq!(
        after.read_count - before.read_count,
        18_u64.div_ceil(SLICE_BLOCK_COUNT) + 1
    );
}

#[tokio::test(start_paused = true)]
async fn reads_are_served_by_deadline_and_slack_is_bounded() {
    let fixture = Fixture::start().await;
    let location = fixture.write_column(1, 200).await;
    let read_block = async |first_block, class, slack| {
        let request = ReadBlocks {
            location,
            first_block,
            block_count: 1,
            class,
            slack,
        };
        fixture.drive.read_blocks(request).await.unwrap();
        Instant::now()
    };
    let reads = [(0, 900), (50, 0), (100, 300)]
        .map(|(block, slack_ms)| read_block(block, IoClass::Read, Duration::from_millis(slack_ms)));
    let times = join_all(reads).await;
    assert!(times[1] < times[2] && times[2] < times[0], "{times:?}");

    // Reads without slack keep the drive busy. They are of a class that is not cached.
    let start = Instant::now();
    let read_for_ever = async |first_block| loop {
        read_block(first_block, IoClass::Clean, Duration::ZERO).await;
    };
    let end = tokio::select! {
        biased;
        _ = join_all([0, 50, 100].map(read_for_ever)) => unreachable!(),
        end = read_block(150, IoClass::Clean, Duration::MAX) => end,
    };
    assert!(
        (4.0..4.1).contains(&(end - start).as_secs_f64()),
        "{:?}",
        end - start
    );
}

#[tokio::test(start_paused = true)]
async fn cache_serves_repeated_reads_within_its_capacity() {
    let fixture = start_with_cache(40 * BLOCK).await;
    let location = fixture.write_column(1, 200).await;
    let before = fixture.drive.get_report().read_count;
    let count_reads = || fixture.drive.get_report().read_count - before;
    try_join_all((0..1500).map(|index| {
        let fixture = &fixture;
        async move {
            sleep(Duration::from_millis(index / 10)).await;
            fixture.verify_blocks(location, 0, 32, IoClass::Read).await
        }
    }))
    .await
    .unwrap();
    fixture
        .verify_blocks(location, 5, 7, IoClass::Read)
        .await
        .unwrap();
    assert_eq!(count_reads(), CELL_READ_COUNT);
    fixture
        .verify_blocks(location, 0, 32, IoClass::Scrub)
        .await
        .unwrap();
    assert_eq!(count_reads(), 2 * CELL_READ_COUNT);
    fixture
        .verify_blocks(location, 100, 32, IoClass::Read)
        .await
        .unwrap();
    fixture
        .verify_blocks(location, 0, 32, IoClass::Read)
        .await
        .unwrap();
    assert_eq!(count_reads(), 4 * CELL_READ_COUNT);
}

#[tokio::test(start_paused = true)]
async fn cache_keeps_no_unwritten_block() {
    let fixture = Fixture::start().await;
    let location = fixture.write_column(1, 1).await;
    let request = ReadBlocks {
        location,
        first_block: 0,
        block_count: 2,
        class: IoClass::Read,
        slack: Duration::ZERO,
    };
    fixture.drive.read_blocks(request).await.unwrap();
    fixture.append_blocks(location, 1, 1).await.unwrap();
    fixture
        .verify_blocks(location, 0, 2, IoClass::Read)
        .await
        .unwrap();
}

#[tokio::test(start_paused = true)]
async fn full_queue_refuses_reads_as_unavailable() {
    let fixture = Fixture::start().await;
    let location = fixture.write_column(1, 1).await;
    let reads = (0..9000).map(|_| fixture.verify_blocks(location, 0, 1, IoClass::Scrub));
    let results = tokio::task::unconstrained(join_all(reads)).await;
    assert!(
        results
            .iter()
            .filter_map(|result| result.as_ref().err())
            .all(|error| error.is_transient())
    );
    assert!(results.iter().any(Result::is_err));
}

/// Reads cells for ever, from a column of its own.
async fn read_cells(
    fixture: &Fixture,
    location: ColumnLocation,
    class: IoClass,
    latencies: &mut Vec<Duration>,
) {
    for index in 0.. {
        let (start, first_block) = (Instant::now(), index % 2 * 3 * CELL_BLOCK_COUNT);
        fixture
            .verify_blocks(location, first_block, CELL_BLOCK_COUNT, class)
            .await
            .unwrap();
        latencies.push(start.elapsed());
    }
}

#[tokio::test(start_paused = true)]
async fn write_burst_takes_three_quarters_of_drive_and_delays_reads_little() {
    check_write_burst(Duration::from_secs(2), Duration::ZERO).await;
}

#[tokio::test(start_paused = true)]
async fn write_burst_waits_for_one_burst_of_readers_that_start_with_it() {
    check_write_burst(Duration::ZERO, MAX_BURST_TIME).await;
}

/// The writes start `write_delay` after the reads. They get 3/4 of the time beyond `read_burst_time`.
async fn check_write_burst(write_delay: Duration, read_burst_time: Duration) {
    let fixture = start_with_cache(0).await;
    let sources = join_all([1, 2].map(|allocation| fixture.write_column(allocation, 128))).await;
    let write_burst = async |first_allocation: u64| {
        let start = Instant::now();
        let locations = [0, 1, 2, 3].map(|index| fixture.bind_column(first_allocation + index));
        let appends = (0..120).map(|index| {
            let first_block = index as u32 / 4 * CELL_BLOCK_COUNT;
            fixture.append_blocks(locations[index % 4], first_block, CELL_BLOCK_COUNT)
        });
        try_join_all(appends).await.unwrap();
        start.elapsed()
    };
    let idle_time = write_burst(10).await;
    let (mut latencies, mut other_latencies) = (Vec::new(), Vec::new());
    let write_after_read_burst = async {
        sleep(write_delay).await;
        write_burst(20).await
    };
    let contended_time = tokio::select! {
        time = write_after_read_burst => time,
        () = read_cells(&fixture, sources[0], IoClass::Read, &mut latencies) => unreachable!(),
        () = read_cells(&fixture, sources[1], IoClass::Read, &mut other_latencies) => unreachable!(),
    };
    let write_share = idle_time.div_duration_f64(contended_time - read_burst_time);
    let max_latency = latencies.into_iter().chain(other_latencies).max().unwrap();
    println!("{idle_time:?} idle, {contended_time:?} contended, slowest read {max_latency:?}");
    assert!((0.73..0.77).contains(&write_share), "{write_share}");
    assert!(max_latency < Duration::from_millis(600));
    let report = fixture.drive.get_report();
    assert!((0.65..0.85).contains(&report.write_load), "{report:?}");
    assert!(
        (3.2e-7..4.2e-7).contains(&report.seconds_per_byte),
        "{report:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn repair_stays_within_budget_in_every_window() {
    let config = DriveConfig {
        max_repair_share: 0.3,
        ..DriveConfig::default()
    };
    verify_repair_windows(config, 2.5..=3.0).await;
    verify_repair_windows(DriveConfig::default(), 5.0..=6.0).await;
}

async fn verify_repair_windows(config: DriveConfig, expected_seconds: RangeInclusive<f64>) {
    let fixture = Fixture::start_with(0, config).await;
    let location = fixture.write_column(1, 128).await;
    let (mut samples, mut latencies) = (Vec::new(), Vec::new());
    let sample_repair_time = async {
        loop {
            samples.push(fixture.drive.get_report().repair_busy_seconds);
            sleep(Duration::from_millis(100)).await;
        }
    };
    let repair = read_cells(&fixture, location, IoClass::Repair, &mut latencies);
    let both = async { tokio::join!(sample_repair_time, repair) };
    assert!(timeout(Duration::from_secs(30), both).await.is_err());
    for window in samples.windows(101) {
        let seconds = window[100] - window[0];
        assert!(expected_seconds.contains(&seconds), "{seconds}");
    }
}

/// Prefetches cells at 40% of the drive's time for 20 s, and returns the latest one's lateness.
async fn measure_prefetch_lateness(fixture: &Fixture, location: ColumnLocation) -> Duration {
    let slack = Duration::from_secs(2);
    let prefetches = (0..150).map(async |index| {
        sleep(Duration::from_millis(135) * index).await;
        let request = ReadBlocks {
            location,
            first_block: index % 15 * 2 * CELL_BLOCK_COUNT,
            block_count: CELL_BLOCK_COUNT,
            class: IoClass::Read,
            slack,
        };
        let deadline = Instant::now() + slack;
        fixture.drive.read_blocks(request).await.unwrap();
        deadline.elapsed()
    });
    join_all(prefetches).await.into_iter().max().unwrap()
}

#[tokio::test(start_paused = true)]
async fn paced_prefetches_are_on_time_beside_sustained_writes() {
    let fixture = start_with_cache(0).await;
    let source = fixture.write_column(1, 1000).await;
    let lateness = tokio::select! {
        lateness = measure_prefetch_lateness(&fixture, source) => lateness,
        () = write_columns(&fixture, IoClass::Write) => unreachable!(),
    };
    assert_eq!(lateness, Duration::ZERO);
}

/// Fills zones for ever.
async fn write_columns(fixture: &Fixture, class: IoClass) {
    for allocation in 2.. {
        let location = fixture.bind_column(allocation);
        measure_append(fixture, location, 0..1000, class).await;
        fixture.finish_column(location).await.unwrap();
    }
}

/// Each of 1,500 mounts writes too little of a checkpoint to leave that class.
#[tokio::test(start_paused = true)]
async fn paced_prefetches_catch_up_beside_bulk_writes_that_never_end() {
    let fixture = start_with_cache(0).await;
    let source = fixture.write_column(1, 1000).await;
    let lateness = tokio::select! {
        lateness = measure_prefetch_lateness(&fixture, source) => lateness,
        () = write_columns(&fixture, IoClass::Bulk) => unreachable!(),
    };
    assert!(lateness < Duration::from_millis(700), "{lateness:?}");
}

/// Keeps 150 reads of one user queued, and records their latencies.
async fn read_backlog(fixture: &Fixture, weight: u16, latencies: &mut Vec<Duration>) {
    let mut readers = Vec::new();
    for allocation in 0..5 {
        let location = fixture
            .write_column(u64::from(weight) + allocation, 1000)
            .await;
        readers.extend((0..30).map(|index| (location, index * 33)));
    }
    let read_block = async |(location, first_block)| {
        let start = Instant::now();
        let read = fixture.verify_blocks(location, first_block, 1, IoClass::Read);
        run_for_requester(create_requester(weight), read)
            .await
            .unwrap();
        start.elapsed()
    };
    let reads = stream::iter(readers).cycle().map(read_block);
    let mut reads = std::pin::pin!(reads.buffer_unordered(150));
    while let Some(latency) = reads.next().await {
        latencies.push(latency);
    }
}

fn create_requester(weight: u16) -> Option<Requester> {
    let weight = weight.try_into().unwrap();
    Some(Requester { uid: 1, weight })
}

#[tokio::test(start_paused = true)]
async fn paced_prefetches_are_on_time_beside_a_backlog_of_the_same_user() {
    let fixture = start_with_cache(0).await;
    let (source, mut latencies) = (fixture.write_column(1, 1000).await, Vec::new());
    let prefetch_cells = async {
        sleep(Duration::from_secs(15)).await;
        let prefetches = measure_prefetch_lateness(&fixture, source);
        run_for_requester(create_requester(800), prefetches).await
    };
    let lateness = tokio::select! {
        lateness = prefetch_cells => lateness,
        () = read_backlog(&fixture, 100, &mut latencies) => unreachable!(),
    };
    assert!(latencies.iter().max() > Some(&Duration::from_secs(2)));
    assert_eq!(lateness, Duration::ZERO);
}

#[tokio::test(start_paused = true)]
async fn reads_of_a_higher_weight_leave_a_backlog_its_share() {
    let fixture = start_with_cache(0).await;
    let (mut low_latencies, mut high_latencies) = (Vec::new(), Vec::new());
    tokio::select! {
        () = read_backlog(&fixture, 100, &mut low_latencies) => unreachable!(),
        () = read_backlog(&fixture, 800, &mut high_latencies) => unreachable!(),
        () = sleep(Duration::from_secs(120)) => {}
    }
    let ratio = high_latencies.len() as f64 / low_latencies.len() as f64;
    assert!((4.0..=10.0).contains(&ratio), "ratio={ratio}");
}

#[tokio::test(start_paused = true)]
async fn repair_goes_before_prefetches_that_are_needed_much_later() {
    let fixture = start_with_cache(0).await;
    let location = fixture.write_column(1, 1000).await;
    let read_cell = async |index: u32, class, slack| {
        let request = ReadBlocks {
            location,
            first_block: index * 2 * CELL_BLOCK_COUNT,
            block_count: CELL_BLOCK_COUNT,
            class,
            slack,
        };
        fixture.drive.read_blocks(request).await.unwrap();
        Instant::now()
    };
    let prefetches = (0..8).map(|index| read_cell(index, IoClass::Read, MAX_READ_SLACK));
    let repairs = (8..12).map(|index| read_cell(index, IoClass::Repair, Duration::ZERO));
    let (prefetch_times, repair_times) = tokio::join!(join_all(prefetches), join_all(repairs));
    assert!(repair_times.iter().max() < prefetch_times.iter().min());
}

/// Returns the time that the append took.
async fn measure_append(
    fixture: &Fixture,
    location: ColumnLocation,
    blocks: std::ops::Range<u32>,
    class: IoClass,
) -> Duration {
    let (start, first_block) = (Instant::now(), blocks.start);
    let request = AppendBlocks {
        location,
        epoch: EPOCH,
        first_block,
        class,
    };
    let payload = create_expected(location, first_block, blocks.len() as u32);
    fixture.drive.append_blocks(request, payload).await.unwrap();
    start.elapsed()
}

#[tokio::test(start_paused = true)]
async fn burst_interrupts_merged_reads_which_then_return_all_their_bytes() {
    for delay_ms in (1..100).step_by(9) {
        let fixture = Fixture::start().await;
        let location = fixture.write_column(1, 100).await;
        let reads = [(0, 10), (5, 40), (47, 17)]
            .map(|(block, count)| fixture.verify_blocks(location, block, count, IoClass::Clean));
        let append_cells = async {
            for allocation in [2, 3] {
                sleep(Duration::from_millis(delay_ms)).await;
                let location = fixture.bind_column(allocation);
                let duration =
                    measure_append(&fixture, location, 0..CELL_BLOCK_COUNT, IoClass::Bulk).await;
                // A seek and a slice, and then a seek, the cell and a flush.
                assert!(duration < Duration::from_millis(85), "{duration:?}");
            }
        };
        tokio::join!(try_join_all(reads), append_cells).0.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn small_write_behind_a_larger_one_does_not_wait_for_the_burst() {
    let fixture = Fixture::start().await;
    let [bulk, staging] = [1, 2].map(|allocation| fixture.bind_column(allocation));
    let (burst_duration, _, small_duration) = tokio::join!(
        biased;
        measure_append(&fixture, bulk, 0..16 * CELL_BLOCK_COUNT, IoClass::Bulk),
        measure_append(&fixture, staging, 0..16, IoClass::Write),
        measure_append(&fixture, staging, 16..17, IoClass::SmallWrite),
    );
    assert!(small_duration < burst_duration / 3, "{small_duration:?}");
}
