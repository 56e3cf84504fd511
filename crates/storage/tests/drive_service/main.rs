//! The drive service on an in-memory drive, with paused time.

mod appends;
mod failures;
mod health;
mod neighbors;
mod restores;
mod scheduling;
mod sharing;
mod zones;

use std::sync::Arc;

use bytes::Bytes;
use shinglefs_environment::Environment;
use shinglefs_erasure::{BlockAddress, add_outer_trailers};
use shinglefs_protocol::drive::*;
use shinglefs_protocol::{AllocationId, ClusterId, LeaseEpoch, Result, SegmentId};
use shinglefs_storage::{DriveConfig, DriveService};
use shinglefs_zone::{
    DeviceGeometry, DriveKind, Emulator, Fault, TimingModel, ZonedDevice, load_or_create_label,
};

const BLOCK: usize = 4096;
const EPOCH: LeaseEpoch = LeaseEpoch(1);
/// The zones of a 20 TB drive at scale 64, where a cell is 32 blocks.
const GEOMETRY: DeviceGeometry = DeviceGeometry {
    zone_count: 401,
    zone_size_bytes: 4 << 20,
    max_open_zone_count: 128,
};

#[derive(Clone)]
struct Fixture {
    device: Emulator,
    drive: Arc<DriveService>,
}

/// Returns blocks that are each filled with their own index plus `salt`, and have valid CRCs.
fn create_blocks(location: ColumnLocation, first_block: u32, block_count: u32, salt: u8) -> Bytes {
    let blocks = first_block..first_block + block_count;
    let blocks = blocks.map(|block| vec![(block as u8).wrapping_add(salt); BLOCK]);
    let first = BlockAddress {
        segment: SegmentId(location.allocation.0),
        column: 3,
        block: first_block,
    };
    add_outer_trailers(first, blocks.collect::<Vec<_>>().concat())
}

fn create_expected(location: ColumnLocation, first_block: u32, block_count: u32) -> Bytes {
    create_blocks(
        location,
        first_block,
        block_count,
        location.allocation.0 as u8,
    )
}

impl Fixture {
    async fn start() -> Self {
        Self::start_with(0, DriveConfig::default()).await
    }

    async fn start_with(seed: u64, config: DriveConfig) -> Self {
        let model = Some(TimingModel::for_hard_disk(64));
        let device = Emulator::create_in_memory(GEOMETRY, model, Environment::from_seed(seed));
        Self::start_on(device, config).await
    }

    async fn start_on(device: Emulator, config: DriveConfig) -> Self {
        let environment = Environment::from_seed(1);
        let label = load_or_create_label(&device, ClusterId(1), DriveKind::Data, &environment);
        let drive = DriveService::start(Arc::new(device.clone()), label.await.unwrap(), config);
        let drive = drive.await.unwrap();
        Self { device, drive }
    }

    async fn crash_and_restart(self) -> Self {
        drop(self.drive);
        self.device.simulate_crash();
        Self::start_on(self.device, DriveConfig::default()).await
    }

    fn create_bind(&self, allocation: u64, class: AllocationClass) -> BindZone {
        BindZone {
            is_outer_zone_preferred: true,
            drive: self.drive.id(),
            allocation: AllocationId(allocation),
            segment: SegmentId(allocation),
            column: 3,
            epoch: EPOCH,
            class,
        }
    }

    fn bind_zone_of_class(
        &self,
        allocation: u64,
        class: AllocationClass,
    ) -> Result<ColumnLocation> {
        Ok(ColumnLocation {
            drive: self.drive.id(),
            zone: self
                .drive
                .bind_zone(self.create_bind(allocation, class), 0)?,
            allocation: AllocationId(allocation),
        })
    }

    fn bind_column(&self, allocation: u64) -> ColumnLocation {
        self.bind_zone_of_class(allocation, AllocationClass::Foreground)
            .unwrap()
    }

    async fn append_payload(
        &self,
        location: ColumnLocation,
        epoch: LeaseEpoch,
        first_block: u32,
        payload: Bytes,
    ) -> Result<()> {
        let class = IoClass::Write;
        let request = AppendBlocks {
            location,
            epoch,
            first_block,
            class,
        };
        self.drive.append_blocks(request, payload).await
    }

    async fn append_blocks(&self, location: ColumnLocation, first: u32, count: u32) -> Result<()> {
        let payload = create_expected(location, first, count);
        self.append_payload(location, EPOCH, first, payload).await
    }

    /// Binds a zone and appends `block_count` blocks.
    async fn write_column(&self, allocation: u64, block_count: u32) -> ColumnLocation {
        let location = self.bind_column(allocation);
        self.append_blocks(location, 0, block_count).await.unwrap();
        location
    }

    /// Reads blocks and asserts that they are what `append_blocks` wrote.
    async fn verify_blocks(
        &self,
        location: ColumnLocation,
        first_block: u32,
        block_count: u32,
        class: IoClass,
    ) -> Result<()> {
        let request = ReadBlocks {
            location,
            first_block,
            block_count,
            class,
            slack: std::time::Duration::ZERO,
        };
        let data = self.drive.read_blocks(request).await?;
        let expected = create_expected(location, first_block, block_count);
        assert!(
            data == expected,
            "wrong data at block {first_block} of {location:?}"
        );
        Ok(())
    }

    async fn finish_column(&self, location: ColumnLocation) -> Result<()> {
        self.drive.finish_zone(FinishZone { location }).await
    }

    async fn reset_column(&self, location: ColumnLocation) -> Result<()> {
        self.drive.reset_zone(ResetZone { location }).await
    }

    fn inject_fault(&self, fault: Fault) {
        self.device.inject_fault(fault).unwrap();
    }

    fn assert_no_rejection(&self) {
        assert_eq!(self.device.get_statistics().rejected_write_count, 0);
    }
}
