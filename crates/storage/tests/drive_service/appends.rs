//! Ordering, duplicates and fencing of appends, and the routes.

use std::time::Duration;

use futures::future::try_join_all;
use shinglefs_protocol::drive::ResetFreedZone;
use shinglefs_protocol::{DriveId, Error, GroupId, Role, ZoneId};
use shinglefs_rpc::{MemoryNetwork, Network, Router, RpcClient, RpcServer};
use shinglefs_storage::StorageService;

use super::*;

fn assert_refused(result: Result<()>) {
    assert!(
        matches!(result, Err(Error::AppendRefused { .. })),
        "{result:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn appends_in_reverse_order_become_sequential_writes() {
    let fixture = Fixture::start().await;
    let location = fixture.bind_column(1);
    let appends = (0..11)
        .rev()
        .map(|index| fixture.append_blocks(location, index * 93, 93));
    try_join_all(appends).await.unwrap();
    fixture
        .verify_blocks(location, 0, 1023, IoClass::Read)
        .await
        .unwrap();
    fixture.assert_no_rejection();
}

#[tokio::test(start_paused = true)]
async fn append_is_refused_if_predecessor_never_arrives() {
    let fixture = Fixture::start().await;
    let location = fixture.bind_column(1);
    assert_refused(fixture.append_blocks(location, 1, 1).await);
    fixture.append_blocks(location, 0, 2).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn append_with_corrupt_or_misaddressed_block_is_refused() {
    let fixture = Fixture::start().await;
    let location = fixture.bind_column(1);
    let mut corrupt_blocks = create_expected(location, 0, 4).to_vec();
    corrupt_blocks[3 * BLOCK + 17] ^= 1;
    for payload in [corrupt_blocks.into(), create_expected(location, 1, 4)] {
        assert_refused(fixture.append_payload(location, EPOCH, 0, payload).await);
    }
    assert_eq!(fixture.drive.get_report().corrupt_append_count, 2);
    fixture.append_blocks(location, 0, 4).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn duplicate_is_acknowledged_only_if_content_matches() {
    let fixture = Fixture::start().await;
    let location = fixture.bind_column(1);
    try_join_all([0, 0].map(|first| fixture.append_blocks(location, first, 4)))
        .await
        .unwrap();
    fixture.append_blocks(location, 1, 2).await.unwrap();
    assert_refused(
        fixture
            .append_payload(location, EPOCH, 0, create_blocks(location, 0, 4, 99))
            .await,
    );
    assert_refused(fixture.append_blocks(location, 2, 4).await);
    fixture
        .verify_blocks(location, 0, 4, IoClass::Read)
        .await
        .unwrap();
    fixture.assert_no_rejection();
}

#[tokio::test(start_paused = true)]
async fn fence_refuses_old_epoch_and_returns_accepted_block_count() {
    let fixture = Fixture::start().await;
    let location = fixture.write_column(1, 2).await;
    let fence_zone = |epoch| {
        fixture.drive.fence_zone(FenceZone {
            location,
            epoch: LeaseEpoch(epoch),
        })
    };
    let (early_result, ()) = tokio::join!(fixture.append_blocks(location, 3, 1), async {
        assert_eq!(fence_zone(2), Ok(2));
    });
    assert_refused(early_result);
    assert_refused(fixture.append_blocks(location, 2, 1).await);
    assert_eq!(fence_zone(3), Ok(2));
    assert_eq!(fence_zone(3), Ok(2));
    assert_refused(fence_zone(2).map(drop));
    let payload = create_expected(location, 2, 1);
    assert_refused(
        fixture
            .append_payload(location, LeaseEpoch(4), 2, payload.clone())
            .await,
    );
    fixture
        .append_payload(location, LeaseEpoch(3), 2, payload)
        .await
        .unwrap();
    fixture.finish_column(location).await.unwrap();
    assert_refused(fence_zone(4).map(drop));
}

#[tokio::test(start_paused = true)]
async fn malformed_requests_are_invalid() {
    let fixture = Fixture::start().await;
    let location = fixture.bind_column(1);
    let with_zone = |zone| ColumnLocation {
        zone: ZoneId(zone),
        ..location
    };
    let other_drive = ColumnLocation {
        drive: DriveId(7),
        ..location
    };
    for result in [
        fixture.append_blocks(location, 0, 0).await,
        fixture.append_blocks(location, 0, 1024).await,
        fixture
            .append_payload(location, EPOCH, 0, vec![0; 100].into())
            .await,
        fixture
            .append_payload(location, EPOCH, u32::MAX, vec![0; BLOCK].into())
            .await,
        fixture.append_blocks(with_zone(0), 0, 1).await,
        fixture.append_blocks(with_zone(401), 0, 1).await,
        fixture.append_blocks(other_drive, 0, 1).await,
        fixture.reset_column(with_zone(0)).await,
        fixture.drive.reset_headerless_zone(ZoneId(0)).await,
        fixture
            .verify_blocks(location, 1023, 1, IoClass::Read)
            .await,
        fixture
            .verify_blocks(location, 0, u32::MAX, IoClass::Read)
            .await,
    ] {
        assert!(
            matches!(result, Err(Error::InvalidRequest { .. })),
            "{result:?}"
        );
    }
    fixture.assert_no_rejection();
}

#[tokio::test(start_paused = true)]
async fn routes_reach_drive_and_signal_changes() {
    let fixture = Fixture::start().await;
    let (storage, mut router) = (StorageService::new(), Router::new());
    storage.add_drive(fixture.drive.clone());
    storage.register_routes(&mut router);
    let changed = storage.subscribe();
    let host = MemoryNetwork::new(0).create_host("node", Role::Node);
    let server = RpcServer::start(host.listen("node:1").await.unwrap(), router);
    let (client, address) = (RpcClient::new(host), server.local_address());
    let timeout = Duration::from_secs(5);

    let mut bind = fixture.create_bind(1, AllocationClass::Foreground);
    let location = client.call(&address, &bind, timeout).await.unwrap();
    assert!(changed.has_changed().unwrap());
    let (first_block, block_count, class) = (0, 200, IoClass::Write);
    let data = create_expected(location, first_block, block_count);
    let append = AppendBlocks {
        location,
        epoch: EPOCH,
        first_block,
        class,
    };
    client
        .call_with_payload(&address, &append, vec![data.clone()], timeout)
        .await
        .unwrap();
    client
        .call(&address, &FinishZone { location }, timeout)
        .await
        .unwrap();
    storage.set_min_terms(&[(GroupId::Shard(location.allocation.shard()), 5000)].into());
    let superseded_reset = ResetFreedZone { location, term: 7 };
    let result = client.call(&address, &superseded_reset, timeout).await;
    assert!(matches!(result, Err(Error::InvalidRequest { .. })));
    let read = ReadBlocks {
        location,
        first_block,
        block_count,
        class,
        slack: Duration::ZERO,
    };
    let reply = client
        .call_with_payload(&address, &read, Vec::new(), timeout)
        .await;
    assert!(reply.unwrap().1 == data);
    client
        .call(&address, &ResetZone { location }, timeout)
        .await
        .unwrap();
    assert_eq!(storage.list_reports()[0].empty_zone_count, 400);

    bind.drive = DriveId(7);
    let result = client.call(&address, &bind, timeout).await;
    assert!(matches!(result, Err(Error::DriveFailed { .. })));
}
