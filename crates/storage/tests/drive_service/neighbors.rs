//! Short reads that lie near each other. A window is four blocks at this scale.

use shinglefs_protocol::drive::IoClass;
use shinglefs_zone::{Fault, ZonedDevice};

use crate::{BLOCK, Fixture};

#[tokio::test(start_paused = true)]
async fn only_reads_with_a_neighbor_are_widened() {
    // The first read has no neighbor.
    for (step, expected) in [(1, (1 + 16, 1 + 64)), (12, (6, 6))] {
        let fixture = Fixture::start().await;
        let location = fixture.write_column(1, 63).await;
        let before = fixture.device.get_statistics();
        for block in (0..63).step_by(step) {
            fixture
                .verify_blocks(location, block, 1, IoClass::Read)
                .await
                .unwrap();
        }
        let after = fixture.device.get_statistics();
        let block_count = (after.read_bytes - before.read_bytes) / BLOCK as u64;
        assert_eq!(
            (after.read_count - before.read_count, block_count),
            expected
        );
    }
}

#[tokio::test(start_paused = true)]
async fn widened_read_ignores_unwritten_and_unreadable_neighbors() {
    let fixture = Fixture::start().await;
    let location = fixture.write_column(1, 9).await;
    // Block 0 of the zone is its header.
    fixture.inject_fault(Fault::UnreadableBlock {
        zone: location.zone,
        block: 5,
    });
    for block in 0..9 {
        let result = fixture
            .verify_blocks(location, block, 1, IoClass::Read)
            .await;
        assert_eq!(result.is_err(), block == 4, "block {block}");
    }
    fixture.append_blocks(location, 9, 8).await.unwrap();
    for block in 8..16 {
        fixture
            .verify_blocks(location, block, 2, IoClass::Read)
            .await
            .unwrap();
    }
}
