//! Load beyond the server's memory budgets.

use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use shinglefs_protocol::{Error, Result};
use tokio::time::sleep;

use crate::fixture::*;

/// Returns the number of successes, and asserts that every other call was refused as overload.
fn count_successes<T>(results: &[Result<T>]) -> usize {
    let errors: Vec<_> = results
        .iter()
        .filter_map(|result| result.as_ref().err())
        .collect();
    assert!(
        errors
            .iter()
            .all(|error| matches!(error, Error::Unavailable { .. })),
        "{errors:?}"
    );
    results.len() - errors.len()
}

#[tokio::test(start_paused = true)]
async fn long_polls_beyond_budget_do_not_block_their_release() {
    let Fixture {
        client,
        address,
        server: _server,
        ..
    } = Fixture::start(1).await;
    let long_polls: FuturesUnordered<_> = (0..20_000)
        .map(|_| client.call(&address, &LongPoll, TIMEOUT))
        .collect();
    let (results, release) = tokio::join!(long_polls.collect::<Vec<_>>(), async {
        sleep(Duration::from_millis(100)).await;
        client.call(&address, &Release, TIMEOUT).await
    });
    assert_eq!(release, Ok(()));
    // 64 MiB per connection and method, at 4 KiB plus a 1-byte body per request.
    assert_eq!(count_successes(&results), (64 << 20) / 4097);
}

#[tokio::test(start_paused = true)]
async fn requests_beyond_budget_wait_while_handlers_progress() {
    let Fixture {
        client,
        address,
        server: _server,
        ..
    } = Fixture::start(1).await;
    let payload = Bytes::from(vec![0; 8 << 20]);
    let start_time = tokio::time::Instant::now();
    let calls = (0..21).map(async |value| {
        let request = Record {
            value,
            delay_ms: 500,
        };
        client
            .call_with_payload(&address, &request, vec![payload.clone()], TIMEOUT)
            .await
    });
    assert_eq!(count_successes(&join_all(calls).await), 21);
    // Seven requests fit in 64 MiB, so the handlers run in three rounds of paused time.
    assert_eq!(start_time.elapsed().as_millis() / 500, 3);
}

#[tokio::test(start_paused = true)]
async fn responses_beyond_budget_become_errors_while_peer_does_not_read() {
    let Fixture {
        client,
        address,
        network,
        server: _server,
        ..
    } = Fixture::start(1).await;
    client.call(&address, &Download(0), TIMEOUT).await.unwrap();
    network.partition_one_way("server", "client");
    let downloads = join_all((0..100).map(|_| client.call(&address, &Download(8), TIMEOUT)));
    let (results, ()) = tokio::join!(downloads, async {
        sleep(Duration::from_secs(5)).await;
        network.heal_partitions();
    });
    // 512 MiB per connection, and each response is slightly above 8 MiB.
    assert_eq!(count_successes(&results), 63);
    assert_eq!(client.call(&address, &Download(8), TIMEOUT).await, Ok(()));
}
