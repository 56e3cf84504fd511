//! The division of drive time among users. Times are those of the model, on paused time.

use std::cell::Cell;
use std::convert::Infallible;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use shinglefs_protocol::share::Requester;
use shinglefs_rpc::run_for_requester;
use shinglefs_storage::ReadCache;
use tokio::time::{Instant, sleep};

use super::*;

const CELL_BLOCK_COUNT: u32 = 32;
/// A sample of each column is one block. They are too far apart to be merged or widened.
const SAMPLE_STEP: u32 = 16;
const SAMPLE_COUNT: u32 = 60;
/// Covers the users' bursts.
const WARM_UP: Duration = Duration::from_secs(3);

fn create_user(uid: u32, weight: u16) -> Option<Requester> {
    let weight = weight.try_into().unwrap();
    Some(Requester { uid, weight })
}

async fn start_with_columns(cache_bytes: u64) -> (Fixture, [ColumnLocation; 2]) {
    let config = DriveConfig {
        read_cache: ReadCache::new(cache_bytes),
        ..DriveConfig::default()
    };
    let fixture = Fixture::start_with(0, config).await;
    let write_column = |allocation| fixture.write_column(allocation, SAMPLE_COUNT * SAMPLE_STEP);
    let columns = [write_column(1).await, write_column(2).await];
    (fixture, columns)
}

/// Reads the samples of `location` for ever, on `thread_count` threads. Records the longest read.
async fn read_samples(
    fixture: &Fixture,
    user: Option<Requester>,
    location: ColumnLocation,
    (thread_count, block_count): (u32, u32),
    max_latency: &Cell<Duration>,
) -> Infallible {
    let threads = (0..thread_count).map(async |thread| {
        for index in (thread..).step_by(thread_count as usize) {
            let step = SAMPLE_STEP * block_count.div_ceil(SAMPLE_STEP / 2);
            let first_block = index % (SAMPLE_COUNT * SAMPLE_STEP / step) * step;
            let start = Instant::now();
            (fixture
                .verify_blocks(location, first_block, block_count, IoClass::Read)
                .await)
                .unwrap();
            max_latency.set(max_latency.get().max(start.elapsed()));
        }
    });
    run_for_requester(user, join_all(threads)).await;
    unreachable!()
}

async fn append_cells(
    fixture: &Fixture,
    location: ColumnLocation,
    cells: std::ops::Range<u32>,
    class: IoClass,
) {
    let appends = cells.map(|cell| {
        let first_block = cell * CELL_BLOCK_COUNT;
        let request = AppendBlocks {
            location,
            epoch: EPOCH,
            first_block,
            class,
        };
        (fixture.drive).append_blocks(
            request,
            create_expected(location, first_block, CELL_BLOCK_COUNT),
        )
    });
    try_join_all(appends).await.unwrap();
}

async fn fill_zones(fixture: &Fixture, user: Option<Requester>, class: IoClass) -> Infallible {
    for allocation in 10.. {
        run_for_requester(
            user,
            append_cells(fixture, fixture.bind_column(allocation), 0..30, class),
        )
        .await;
    }
    unreachable!()
}

/// Returns the mean fractions of the drive's time that users 1 and 2 get after the warm-up.
async fn measure_shares(fixture: &Fixture) -> [f64; 2] {
    sleep(4 * WARM_UP).await;
    let mut shares = [0.0; 2];
    for _ in 0..100 {
        sleep(Duration::from_millis(100)).await;
        for (uid, load) in fixture.drive.get_shares().busy_drive_counts {
            shares[uid as usize - 1] += load / 100.0;
        }
    }
    shares
}

#[tokio::test(start_paused = true)]
async fn sample_waits_for_two_batches_of_another_user() {
    let mut latencies = Vec::new();
    for other_uid in [1, 2] {
        let (fixture, columns) = start_with_columns(0).await;
        let (latency, ignored) = (Cell::default(), Cell::default());
        let measure = async {
            sleep(WARM_UP).await;
            tokio::select! {
                _ = read_samples(&fixture, create_user(1, 100), columns[0], (1, 1), &latency) => {}
                () = sleep(Duration::from_secs(10)) => {}
            }
        };
        tokio::select! {
            _ = read_samples(&fixture, create_user(other_uid, 100), columns[1], (40, 1), &ignored) => {}
            () = measure => latencies.push(latency.get().as_millis()),
        }
    }
    println!("longest sample in ms, beside the same user and another: {latencies:?}");
    assert!(
        latencies[0] > 400 && latencies[1] <= 3 * 18,
        "{latencies:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn drive_time_follows_weights_whatever_the_size_and_number_of_reads() {
    for (weight, expected) in [(100, 0.5), (300, 0.75), (25, 0.2)] {
        let (fixture, columns) = start_with_columns(0).await;
        let latency = Cell::default();
        let shares = tokio::select! {
            _ = read_samples(&fixture, create_user(1, weight), columns[0], (3, 1), &latency) => unreachable!(),
            _ = read_samples(&fixture, create_user(2, 100), columns[1], (12, CELL_BLOCK_COUNT), &latency) => unreachable!(),
            shares = measure_shares(&fixture) => shares,
        };
        assert!(
            (shares[0] - expected).abs() < 0.02,
            "weight={weight}: {shares:?}"
        );
        assert!(shares[0] + shares[1] > 0.98, "weight={weight}: {shares:?}");
    }
}

/// K701. The second user's reads wait for seconds, so a burst would serve its newest ones first.
#[tokio::test(start_paused = true)]
async fn backlog_of_reads_gets_no_more_than_its_weight() {
    let (fixture, columns) = start_with_columns(0).await;
    let latency = Cell::default();
    let shares = tokio::select! {
        _ = read_samples(&fixture, create_user(1, 400), columns[0], (6, 1), &latency) => unreachable!(),
        _ = read_samples(&fixture, create_user(2, 100), columns[1], (SAMPLE_COUNT, 1), &latency) => unreachable!(),
        shares = measure_shares(&fixture) => shares,
    };
    assert!((shares[0] - 0.8).abs() < 0.02, "{shares:?}");
}

#[tokio::test(start_paused = true)]
async fn reader_gets_half_of_the_drive_beside_a_writer() {
    for class in [IoClass::Bulk, IoClass::Write] {
        let (fixture, columns) = start_with_columns(0).await;
        let latency = Cell::default();
        let shares = tokio::select! {
            _ = read_samples(&fixture, create_user(1, 100), columns[0], (3, 1), &latency) => unreachable!(),
            _ = fill_zones(&fixture, create_user(2, 100), class) => unreachable!(),
            shares = measure_shares(&fixture) => shares,
        };
        assert!((shares[0] - 0.5).abs() < 0.03, "{class:?}: {shares:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn lone_user_with_the_lowest_weight_gets_the_whole_drive() {
    let (fixture, columns) = start_with_columns(0).await;
    let latency = Cell::default();
    let shares = tokio::select! {
        _ = read_samples(&fixture, create_user(1, 1), columns[0], (3, 1), &latency) => unreachable!(),
        shares = measure_shares(&fixture) => shares,
    };
    assert!(shares[0] > 0.98, "{shares:?}");
}

#[tokio::test(start_paused = true)]
async fn lowest_weight_causes_no_timeout() {
    let (fixture, columns) = start_with_columns(0).await;
    let (latency, ignored) = (Cell::default(), Cell::default());
    tokio::select! {
        _ = read_samples(&fixture, create_user(1, 1), columns[0], (20, 1), &latency) => {}
        _ = read_samples(&fixture, create_user(2, 10_000), columns[1], (20, 1), &ignored) => {}
        () = sleep(Duration::from_secs(30)) => {}
    }
    assert!(
        (6.0..7.0).contains(&latency.get().as_secs_f64()),
        "{latency:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn read_does_not_wait_for_the_same_blocks_in_another_queue() {
    let (fixture, [location, _]) = start_with_columns(64 << 20).await;
    let read_sample =
        |index| fixture.verify_blocks(location, index * SAMPLE_STEP, 1, IoClass::Read);
    let before = fixture.device.get_statistics().read_bytes;
    let (_, duration) = tokio::join!(
        run_for_requester(create_user(1, 100), try_join_all((0..30).map(read_sample))),
        run_for_requester(create_user(2, 100), async {
            sleep(Duration::from_millis(1)).await;
            let start = Instant::now();
            read_sample(29).await.unwrap();
            start.elapsed()
        }),
    );
    assert!(duration < Duration::from_millis(40), "{duration:?}");
    // The repeated miss is widened to four blocks, and then serves both users.
    assert_eq!(
        fixture.device.get_statistics().read_bytes - before,
        (29 + 4) * BLOCK as u64
    );
}

#[tokio::test(start_paused = true)]
async fn append_does_not_wait_for_the_turns_of_the_user_before_it() {
    let (fixture, columns) = start_with_columns(0).await;
    let (location, latency) = (fixture.bind_column(3), Cell::default());
    let append_as = |user, cells| {
        run_for_requester(
            user,
            append_cells(&fixture, location, cells, IoClass::Write),
        )
    };
    let start = Instant::now();
    tokio::select! {
        _ = read_samples(&fixture, create_user(3, 100), columns[0], (3, 1), &latency) => {}
        _ = join_all([append_as(create_user(1, 1), 0..8), append_as(create_user(2, 100), 8..9)]) => {}
    }
    assert!(
        start.elapsed() < Duration::from_secs(2),
        "{:?}",
        start.elapsed()
    );
    fixture
        .verify_blocks(location, 0, 9 * CELL_BLOCK_COUNT, IoClass::Read)
        .await
        .unwrap();
    fixture.assert_no_rejection();
}

#[tokio::test(start_paused = true)]
async fn full_queue_of_one_user_admits_another() {
    let (fixture, columns) = start_with_columns(0).await;
    let read_block = |uid| {
        run_for_requester(
            create_user(uid, 100),
            fixture.verify_blocks(columns[0], 0, 1, IoClass::Read),
        )
    };
    let reads = (0..9000).map(|_| read_block(1)).chain([read_block(2)]);
    let results = tokio::task::unconstrained(join_all(reads)).await;
    assert!(results[8999].is_err() && results[9000].is_ok());
}
