//! The batching of point reads.

use futures::future::join_all;
use tokio::time::{Duration, Instant, sleep};

use crate::fixture::*;

const LATENCY: Duration = Duration::from_millis(4);

async fn start_connected_fixture() -> Fixture {
    let fixture = Fixture::start(1).await;
    fixture.network.set_latency(LATENCY..=LATENCY);
    fixture.record_value(0, 0, TIMEOUT).await.unwrap();
    fixture
}

/// Returns the duration of a point read that starts after `start_delay_ms`.
async fn measure_read(fixture: &Fixture, start_delay_ms: u64, handler_delay_ms: u64) -> Duration {
    sleep(Duration::from_millis(start_delay_ms)).await;
    let start_time = Instant::now();
    let request = PointRead(handler_delay_ms);
    let response = fixture.client.call(&fixture.address, &request, TIMEOUT);
    assert_eq!(response.await, Ok(handler_delay_ms));
    start_time.elapsed()
}

async fn start_reads(fixture: &Fixture, read_count: usize, handler_delay_ms: u64) {
    join_all((0..read_count).map(|_| measure_read(fixture, 0, handler_delay_ms))).await;
}

#[tokio::test(start_paused = true)]
async fn read_waits_only_behind_four_reads_in_transit() {
    let fixture = start_connected_fixture().await;
    for (read_count, expected_ms) in [(0, 8), (3, 8), (4, 14)] {
        let ((), duration) = tokio::join!(
            start_reads(&fixture, read_count, 0),
            measure_read(&fixture, 2, 0)
        );
        assert_eq!(duration.as_millis(), expected_ms, "read_count={read_count}");
    }
}

#[tokio::test(start_paused = true)]
async fn other_request_ends_batching() {
    let fixture = start_connected_fixture().await;
    let record = async {
        sleep(Duration::from_millis(3)).await;
        fixture.record_value(1, 0, TIMEOUT).await.unwrap();
    };
    let ((), duration, ()) = tokio::join!(
        start_reads(&fixture, 8, 0),
        measure_read(&fixture, 2, 0),
        record
    );
    assert_eq!(duration.as_millis(), 9);
}

#[tokio::test(start_paused = true)]
async fn blocked_reads_delay_one_later_read_by_at_most_the_limit() {
    let fixture = start_connected_fixture().await;
    let ((), first_duration, second_duration) = tokio::join!(
        start_reads(&fixture, 8, 1000),
        measure_read(&fixture, 20, 0),
        measure_read(&fixture, 100, 0)
    );
    assert_eq!(first_duration.as_millis(), 18);
    assert_eq!(second_duration.as_millis(), 8);
}
