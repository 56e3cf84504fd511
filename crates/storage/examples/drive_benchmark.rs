//! Measures one drive service: on a drive file in the given directory, and in the HDD model.
//!
//! Usage: `cargo run --release -p shinglefs-storage --example drive_benchmark -- DIRECTORY`

use std::error::Error;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use rand::Rng;
use shinglefs_environment::Environment;
use shinglefs_erasure::{BlockAddress, add_outer_trailers};
use shinglefs_protocol::drive::*;
use shinglefs_protocol::{AllocationId, BLOCK_SIZE_BYTES, ClusterId, LeaseEpoch, SegmentId};
use shinglefs_storage::{DriveConfig, DriveService, ReadCache};
use shinglefs_zone::{DeviceGeometry, DriveKind, Emulator, TimingModel, load_or_create_label};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

/// A cell is this fraction of a zone.
const CELLS_PER_ZONE: u32 = 32;

#[derive(Clone)]
struct Drive {
    service: Arc<DriveService>,
    cell_block_count: u32,
}

impl Drive {
    async fn start(device: Emulator) -> Self {
        let environment = Environment::from_seed(0);
        let label = load_or_create_label(&device, ClusterId(1), DriveKind::Data, &environment);
        let label = label.await.expect("label of a blank drive");
        let config = DriveConfig {
            read_cache: ReadCache::new(0),
            ..DriveConfig::default()
        };
        let service = DriveService::start(Arc::new(device), label, config).await;
        let service = service.expect("start on a blank drive");
        let zone_block_count = service.geometry().zone_size_bytes / BLOCK_SIZE_BYTES as u64;
        let cell_block_count = zone_block_count as u32 / CELLS_PER_ZONE;
        Self {
            service,
            cell_block_count,
        }
    }

    fn create_cell(&self) -> Bytes {
        vec![7; self.cell_block_count as usize * BLOCK_SIZE_BYTES].into()
    }

    /// Binds a zone, appends `payload` `count` times with `depth` appends in flight, and finishes it.
    async fn write_column(
        &self,
        id: u64,
        payload: &Bytes,
        count: u32,
        depth: u32,
    ) -> ColumnLocation {
        let (drive, allocation, epoch) = (self.service.id(), AllocationId(id), LeaseEpoch(1));
        let (segment, column, class) = (SegmentId(id), 0, AllocationClass::Foreground);
        let request = BindZone {
            is_outer_zone_preferred: true,
            drive,
            allocation,
            segment,
            column,
            epoch,
            class,
        };
        let zone = self.service.bind_zone(request, 0).expect("bind");
        let location = ColumnLocation {
            drive,
            zone,
            allocation,
        };
        join_all((0..depth).map(async |first_index| {
            for index in (first_index..count).step_by(depth as usize) {
                let first_block = index * (payload.len() / BLOCK_SIZE_BYTES) as u32;
                let request = AppendBlocks {
                    location,
                    epoch,
                    first_block,
                    class: IoClass::Write,
                };
                let first = BlockAddress {
                    segment,
                    column,
                    block: first_block,
                };
                self.service
                    .append_blocks(request, add_outer_trailers(first, payload.to_vec()))
                    .await
                    .expect("append");
            }
        }))
        .await;
        self.service
            .finish_zone(FinishZone { location })
            .await
            .expect("finish");
        location
    }

    async fn read_cell(&self, location: ColumnLocation, index: u32, block_count: u32) {
        let first_block = index * self.cell_block_count;
        let request = ReadBlocks {
            location,
            first_block,
            block_count,
            class: IoClass::Read,
            slack: Duration::ZERO,
        };
        let data = self.service.read_blocks(request).await.expect("read");
        assert!(data.chunks(BLOCK_SIZE_BYTES).all(|block| block[0] == 7));
    }
}

fn create_geometry(zone_count: u32, zone_size_bytes: u64) -> DeviceGeometry {
    DeviceGeometry {
        zone_count,
        zone_size_bytes,
        max_open_zone_count: 128,
    }
}

/// Uses a drive of 20 TB, of which it writes 1 GB.
async fn measure_file(path: &Path) -> Result<(), Box<dyn Error>> {
    Emulator::create_file(path, create_geometry(74_508, 256 << 20))?;
    let start = Instant::now();
    let device = Emulator::open_file(path, None, Environment::from_seed(0));
    std::fs::remove_file(path)?;
    let drive = Drive::start(device?).await;
    println!("open, label and start: {:.1?}", start.elapsed());

    let cell = drive.create_cell();
    let gigabytes = (4 * 31 * cell.len()) as f64 / 1e9;
    let start = Instant::now();
    let locations = join_all((0..4).map(|id| drive.write_column(id, &cell, 31, 2))).await;
    println!(
        "8 MiB appends: {:.2} GB/s",
        gigabytes / start.elapsed().as_secs_f64()
    );
    let start = Instant::now();
    for index in 0..4 * 31 {
        drive
            .read_cell(
                locations[index % 4],
                index as u32 / 4,
                drive.cell_block_count,
            )
            .await;
    }
    println!(
        "8 MiB reads: {:.2} GB/s",
        gigabytes / start.elapsed().as_secs_f64()
    );
    let start = Instant::now();
    drive
        .write_column(4, &cell.slice(..BLOCK_SIZE_BYTES), 10_000, 1)
        .await;
    println!(
        "serial 4 KiB appends: {:.1?} each",
        start.elapsed() / 10_000
    );
    Ok(())
}

/// Every 20 s, appends a burst of ten cells beside Poisson readers that use half of the drive.
async fn measure_model() {
    let (model, environment) = (
        Some(TimingModel::for_hard_disk(64)),
        Environment::from_seed(0),
    );
    let mut generator = environment.create_generator();
    let device = Emulator::create_in_memory(create_geometry(256, 4 << 20), model, environment);
    let drive = Drive::start(device).await;
    let cell = drive.create_cell();
    let corpus = join_all((0..32).map(|id| drive.write_column(id, &cell, 31, 2))).await;
    let mut reads = JoinSet::new();
    let start_reads = async {
        loop {
            // 3 MB at full scale takes 27 ms.
            sleep(Duration::from_secs_f64(
                -0.054 * (1.0 - generator.random::<f64>()).ln(),
            ))
            .await;
            let (drive, location) = (drive.clone(), corpus[generator.random_range(0..32)]);
            let index = generator.random_range(0..31);
            reads.spawn(async move {
                let start = Instant::now();
                drive.read_cell(location, index, 11).await;
                start.elapsed()
            });
        }
    };
    let write_bursts = async {
        let mut burst_times = Vec::new();
        for id in 100..200 {
            sleep(Duration::from_secs(20)).await;
            let start = Instant::now();
            drive.write_column(id, &cell, 10, 4).await;
            burst_times.push(start.elapsed());
        }
        burst_times
    };
    let mut burst_times = tokio::select! {
        times = write_bursts => times,
        () = start_reads => unreachable!(),
    };
    let mut latencies = reads.join_all().await;
    for (name, times) in [("burst", &mut burst_times), ("read", &mut latencies)] {
        times.sort();
        let [median, p99, max] = [50, 99, 100].map(|rank| times[(times.len() - 1) * rank / 100]);
        println!("model, {name}: median {median:.0?}, p99 {p99:.0?}, maximum {max:.0?}");
    }
}

fn main() -> Result<(), Box<dyn Error>> {
    let directory = std::env::args()
        .nth(1)
        .ok_or("usage: drive_benchmark DIRECTORY")?;
    let path = Path::new(&directory).join("benchmark.drive");
    let runtime = tokio::runtime::Runtime::new()?;
    let measure = async move { measure_file(&path).await.map_err(|error| error.to_string()) };
    runtime.block_on(runtime.spawn(measure))??;
    tokio::runtime::Builder::new_current_thread()
        .enable_time()
        .start_paused(true)
        .build()?
        .block_on(measure_model());
    Ok(())
}
