//! Writes one block to 85% of the zones of emulated drives and finishes those zones, so that the
//! start of a full node can be timed without writing its capacity.
//!
//! Usage: `fill_zones DRIVE_FILE...`. It refuses a drive that holds more than its label.

use std::error::Error;

use bytes::Bytes;
use shinglefs_environment::Environment;
use shinglefs_protocol::BLOCK_SIZE_BYTES;
use shinglefs_zone::{Emulator, ZoneCondition, ZoneId, ZonedDevice};

#[tokio::main]
async fn main() -> Result<(), Box<dyn Error>> {
    let block = Bytes::from(vec![1; BLOCK_SIZE_BYTES]);
    for path in std::env::args().skip(1) {
        let device = Emulator::open_file(&path, None, Environment::from_seed(0))?;
        let reports = device.report_zones().await?;
        if (reports[1..].iter()).any(|report| report.condition != ZoneCondition::Empty) {
            return Err(format!("{path} holds data").into());
        }
        let zone_count = device.geometry().zone_count * 85 / 100;
        for zone in (1..=zone_count).map(ZoneId) {
            device.write(zone, 0, vec![block.clone()]).await?;
            device.finish_zone(zone).await?;
        }
        device.flush().await?;
        println!("{path}: wrote {zone_count} zones");
    }
    Ok(())
}
