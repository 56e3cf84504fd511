//! The reads of a restore beside the other loads of its user. Times are those of the model, on paused time.

use std::convert::Infallible;
use std::time::Duration;

use futures::future::join_all;
use shinglefs_protocol::share::Requester;
use shinglefs_rpc::run_for_requester;
use shinglefs_storage::ReadCache;
use tokio::time::{Instant, sleep};

use super::*;

const CELL_BLOCK_COUNT: u32 = 32;
/// With its seek.
const CELL_TIME: Duration = Duration::from_millis(54);
const RESTORE_CELL_COUNT: u32 = 10;
const PACED_WEIGHT: u16 = 800;
const PREFETCH_SLACK: Duration = Duration::from_millis(300);

async fn start_without_cache() -> Fixture {
    let config = DriveConfig {
        read_cache: ReadCache::new(0),
        ..DriveConfig::default()
    };
    Fixture::start_with(0, config).await
}

fn create_requester(weight: u16) -> Option<Requester> {
    let weight = weight.try_into().unwrap();
    Some(Requester { uid: 1, weight })
}

/// The cells of different indexes are too far apart to be merged.
async fn read_cell(
    fixture: &Fixture,
    location: ColumnLocation,
    index: u32,
    class: IoClass,
    slack: Duration,
) {
    let request = ReadBlocks {
        location,
        first_block: index * 2 * CELL_BLOCK_COUNT,
        block_count: CELL_BLOCK_COUNT,
        class,
        slack,
    };
    fixture.drive.read_blocks(request).await.unwrap();
}

/// Keeps `read_count` reads queued.
async fn repeat_reads(
    fixture: &Fixture,
    location: ColumnLocation,
    read_count: u32,
    class: IoClass,
    slack: Duration,
) -> Infallible {
    let readers = (0..read_count).map(async |index| {
        loop {
            read_cell(fixture, location, index, class, slack).await;
        }
    });
    run_for_requester(create_requester(PACED_WEIGHT), join_all(readers)).await;
    unreachable!()
}

/// Keeps small appends of class `Write` queued, as churn does.
async fn repeat_appends(fixture: &Fixture, location: ColumnLocation) -> Infallible {
    for block in 0.. {
        let append = fixture.append_blocks(location, block, 1);
        run_for_requester(create_requester(100), append)
            .await
            .unwrap();
    }
    unreachable!()
}

/// Returns the time of a restore of `cell_count` cells that starts after `delay`, beside late prefetches and
/// the cleaner.
async fn measure_restore(delay: Duration, cell_count: u32, has_churn: bool) -> Duration {
    let fixture = start_without_cache().await;
    let columns =
        join_all([1, 2, 3, 4].map(|allocation| fixture.write_column(allocation, 1000))).await;
    let restore = async {
        sleep(delay).await;
        let start = Instant::now();
        let reads = (0..cell_count).map(|index| {
            read_cell(
                &fixture,
                columns[index as usize % 2],
                index / 2,
                IoClass::Read,
                Duration::ZERO,
            )
        });
        run_for_requester(create_requester(100), join_all(reads)).await;
        start.elapsed()
    };
    tokio::select! {
        duration = restore => duration,
        never = repeat_reads(&fixture, columns[2], 15, IoClass::Read, PREFETCH_SLACK) => match never {},
        never = repeat_reads(&fixture, columns[3], 2, IoClass::Clean, Duration::ZERO) => match never {},
        never = repeat_appends(&fixture, fixture.bind_column(5)), if has_churn => match never {},
    }
}

/// K500. It waits only for the batch in progress, whenever it starts.
#[tokio::test(start_paused = true)]
async fn restore_gets_the_whole_drive_beside_late_prefetches_cleaning_and_churn() {
    for has_churn in [false, true] {
        for delay_ms in (1000..4000).step_by(370) {
            let delay = Duration::from_millis(delay_ms);
            let duration = measure_restore(delay, RESTORE_CELL_COUNT, has_churn).await;
            assert!(
                duration <= CELL_TIME * (RESTORE_CELL_COUNT + 2),
                "has_churn={has_churn} delay_ms={delay_ms}: {duration:?}"
            );
        }
    }
}

/// K500. The burst covers 15 cells in 0.8 s, and the other ten get at least 15% of the drive.
#[tokio::test(start_paused = true)]
async fn late_reads_of_a_restore_get_each_allowance_that_returns() {
    let duration = measure_restore(Duration::from_secs(1), 2 * RESTORE_CELL_COUNT + 5, true).await;
    assert!(duration < Duration::from_millis(4500), "{duration:?}");
}

#[tokio::test(start_paused = true)]
async fn late_prefetches_suspend_the_higher_weight_of_the_cleaner() {
    let fixture = start_without_cache().await;
    let columns = join_all([1, 2].map(|allocation| fixture.write_column(allocation, 1000))).await;
    let measure_cleaner_share = async {
        sleep(Duration::from_secs(1)).await;
        let start = Instant::now();
        let reads = (0..10)
            .map(|index| read_cell(&fixture, columns[0], index, IoClass::Clean, Duration::ZERO));
        join_all(reads).await;
        (10 * CELL_TIME).div_duration_f64(start.elapsed())
    };
    let share = tokio::select! {
        share = measure_cleaner_share => share,
        never = repeat_reads(&fixture, columns[1], 15, IoClass::Read, PREFETCH_SLACK) => match never {},
    };
    assert!((0.25..0.35).contains(&share), "share={share}");
}
