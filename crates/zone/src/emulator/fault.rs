//! The faults that an emulated drive can be given at run time.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroU32;

use serde::{Deserialize, Serialize};
use shinglefs_protocol::ZoneId;

use crate::device::BLOCK_BYTES;
use crate::{ZoneCondition, ZoneError};

/// Block indexes are relative to the start of the zone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fault {
    /// Every command fails.
    DeadDrive,
    /// The zone goes offline.
    DeadZone { zone: ZoneId },
    /// The zone can be read, but not written, finished or reset.
    ReadOnlyZone { zone: ZoneId },
    /// Reads that include the block fail until the zone is reset.
    UnreadableBlock { zone: ZoneId, block: u32 },
    /// Inverts bit `bit % 32768` of a block, if it is written. Clearing faults does not undo it.
    BitFlip { zone: ZoneId, block: u32, bit: u32 },
    /// The next write succeeds but leaves filler at its offset. Its data overwrites the written
    /// blocks from `block` of `zone` onwards.
    MisdirectedWrite { zone: ZoneId, block: u32 },
    /// No command starts for this long.
    Stall { duration_ms: u32 },
    /// Multiplies the service times. A drive without a timing model uses the unscaled HDD model.
    Slowdown { factor: u16 },
    /// After `io_count` more commands the drive loses power during the next one. Every command
    /// then fails until [`simulate_crash`](super::Emulator::simulate_crash).
    CrashAfter { io_count: u32 },
    /// Every read and write fails. Flushes, reports and zone commands succeed.
    DeadMedium,
    /// Every write fails.
    FailedWrites,
    /// Each zone whose index is `head` modulo `head_count` goes offline.
    DeadHead { head: u32, head_count: NonZeroU32 },
    /// The next flush of any command succeeds, but loses the writes to zones that stay open, as
    /// after a power glitch. The host's zone table still shows them.
    LostFlush,
    /// Each read of an unreadable block takes this long, as in a drive's error recovery.
    SlowErrorRecovery { duration_ms: u32 },
    /// The next reset fails and has no effect, as when the kernel aborts it.
    FailedReset,
}

/// The faults of the medium that are in effect.
#[derive(Default)]
pub(super) struct MediumFaults {
    pub failed_zones: BTreeMap<ZoneId, ZoneCondition>,
    pub unreadable_blocks: BTreeSet<(ZoneId, u64)>,
    /// The zone and offset in bytes that the next write goes to.
    pub misdirection: Option<(ZoneId, u64)>,
    pub are_reads_failing: bool,
    pub are_writes_failing: bool,
    pub is_next_flush_lost: bool,
}

impl MediumFaults {
    pub fn check_readable(
        &self,
        zone: ZoneId,
        offset_bytes: u64,
        length_bytes: u64,
    ) -> Result<(), ZoneError> {
        if self.failed_zones.get(&zone) == Some(&ZoneCondition::Offline) {
            let condition = ZoneCondition::Offline;
            return Err(ZoneError::ZoneFailed { zone, condition });
        }
        let first = (zone, offset_bytes / BLOCK_BYTES);
        let end = (zone, (offset_bytes + length_bytes) / BLOCK_BYTES);
        if self.are_reads_failing || self.unreadable_blocks.range(first..end).next().is_some() {
            return Err(ZoneError::Unreadable {
                zone,
                offset_bytes,
                length_bytes,
            });
        }
        Ok(())
    }
}
