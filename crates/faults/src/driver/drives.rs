//! Blanks, copies and corrupts the drive files of a node that is not running.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::Result;
use shinglefs_environment::Environment;
use shinglefs_zone::{Emulator, ZonedDevice};

use super::process::{STEP_TIMEOUT, run_command};

const BLOCK_BYTES: usize = 4096;
/// The offset of zone 0 in a small drive file.
const FIRST_ZONE_OFFSET: u64 = 2 << 20;
/// A byte of a block's payload.
const CORRUPTED_BYTE_INDEX: usize = 1000;

pub fn replace_with_blank_drive(path: &Path) -> Result<()> {
    let geometry = Emulator::open_file(path, None, Environment::from_system())?.geometry();
    fs::remove_file(path)?;
    Ok(Emulator::create_file(path, geometry)?)
}

pub fn copy_drive(source: &Path, target: &Path) -> Result<()> {
    let mut command = Command::new("cp");
    command.arg("--sparse=always").args([source, target]);
    run_command(&mut command, STEP_TIMEOUT)
}

/// One inverted bit in every written block of a drive, except the label and the zone headers.
pub struct Corruption {
    path: PathBuf,
    corrupt_blocks: Vec<(u64, [u8; BLOCK_BYTES])>,
}

impl Corruption {
    pub fn corrupt_drive(path: PathBuf, zone_size_bytes: u64) -> Result<Self> {
        let file = File::options().read(true).write(true).open(&path)?;
        let mut corrupt_blocks = Vec::new();
        let offsets = FIRST_ZONE_OFFSET + zone_size_bytes..file.metadata()?.len();
        for offset in offsets.step_by(BLOCK_BYTES) {
            let mut block = [0; BLOCK_BYTES];
            file.read_exact_at(&mut block, offset)?;
            if !offset.is_multiple_of(zone_size_bytes) && block != [0; BLOCK_BYTES] {
                block[CORRUPTED_BYTE_INDEX] ^= 1;
                file.write_all_at(&block, offset)?;
                corrupt_blocks.push((offset, block));
            }
        }
        Ok(Self {
            path,
            corrupt_blocks,
        })
    }

    /// Restores the blocks that have not been rewritten since.
    pub fn restore_blocks(self) -> Result<()> {
        let file = File::options().read(true).write(true).open(&self.path)?;
        for (offset, corrupt_block) in self.corrupt_blocks {
            let mut block = [0; BLOCK_BYTES];
            file.read_exact_at(&mut block, offset)?;
            if block == corrupt_block {
                block[CORRUPTED_BYTE_INDEX] ^= 1;
                file.write_all_at(&block, offset)?;
            }
        }
        Ok(())
    }
}
