//! Requests to the drive service. Block indexes count from the block after the zone header.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::segment::Stream;
use crate::{AllocationId, DriveId, LeaseEpoch, SegmentId, ZoneId, define_requests};

/// The scheduler's accounting class of a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum IoClass {
    /// Appends of a mount that streams large files, such as a checkpoint.
    Bulk,
    /// Appends of flushes of up to an eighth of a cell, which alone interrupt a burst.
    SmallWrite,
    /// Other appends of mounts, and finishes and resets.
    Write,
    Read,
    /// Repair of a segment that has no redundancy left. It has no budget.
    UrgentRepair,
    Repair,
    Clean,
    Scrub,
}

/// Decides which reserves of empty zones and open-zone slots an allocation may use.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum AllocationClass {
    Foreground,
    Repair,
    /// May use every reserve, because only the cleaner can produce empty zones.
    Clean,
}

impl AllocationClass {
    /// Returns the empty zones that this class must leave, if `Foreground` leaves `reserve_count`.
    pub fn count_reserved_zones(self, reserve_count: u32) -> u32 {
        match self {
            Self::Foreground => reserve_count,
            Self::Repair => (reserve_count / 3).max(1),
            Self::Clean => 0,
        }
    }
}

/// The zone that holds one column of a segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ColumnLocation {
    pub drive: DriveId,
    pub zone: ZoneId,
    pub allocation: AllocationId,
}

/// Binds an empty zone to a column. Idempotent for one `allocation`, and never waits.
///
/// It does no I/O: the zone header is written with the first append. A restart drops an unwritten
/// binding and finishes a written zone, so every later append is refused in both cases.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BindZone {
    pub drive: DriveId,
    pub allocation: AllocationId,
    pub segment: SegmentId,
    pub column: u8,
    pub epoch: LeaseEpoch,
    pub class: AllocationClass,
    /// Takes the outermost empty zone, which is the fastest, instead of the innermost.
    pub is_outer_zone_preferred: bool,
}

/// Like [`BindZone`], but the node chooses the drive.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BindNodeZone {
    /// The drives to choose from, each with whether the shard already writes `stream` there.
    pub drives: Vec<(DriveId, bool)>,
    /// Its id is also the allocation id.
    pub segment: SegmentId,
    pub column: u8,
    pub epoch: LeaseEpoch,
    pub stream: Stream,
    pub class: AllocationClass,
}

/// Appends the payload's blocks. The reply means that they, and all before them, are durable.
///
/// It is refused if a block fails its outer CRC.
/// An append that arrives before its predecessor waits for it for a bounded time.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AppendBlocks {
    pub location: ColumnLocation,
    pub epoch: LeaseEpoch,
    pub first_block: u32,
    pub class: IoClass,
}

/// Refuses appends under an epoch below `epoch` from now on, and returns the number of blocks that
/// the zone has accepted, queued appends included. Fails if the zone is not writable under `epoch`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FenceZone {
    pub location: ColumnLocation,
    pub epoch: LeaseEpoch,
}

/// Refuses further appends and releases the zone's open-zone slot. Idempotent.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FinishZone {
    pub location: ColumnLocation,
}

/// Empties the zone if it is bound to `location.allocation`, and otherwise does nothing.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ResetZone {
    pub location: ColumnLocation,
}

/// Like [`ResetZone`], for a zone that a shard has freed. It is refused if a recovery has superseded
/// the leader of `term`, because the recovered shard may refer to the zone again.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ResetFreedZone {
    pub location: ColumnLocation,
    pub term: u64,
}

/// Returns the blocks as the payload, unverified. The drive compares the allocation id only if
/// it has the zone's header in memory, since every block's hash covers its identity.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadBlocks {
    pub location: ColumnLocation,
    pub first_block: u32,
    pub block_count: u32,
    pub class: IoClass,
    /// How long after its arrival the caller needs the read. Within a class, the drive serves the
    /// earliest deadline first. It treats larger values as [`MAX_READ_SLACK`].
    pub slack: Duration,
}

/// Like [`ReadBlocks`], unless many mounts are reading these blocks.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadOrRedirect(pub ReadBlocks);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReadOutcome {
    /// They are the payload.
    Blocks,
    /// The caller should send [`ReadCopiedBlocks`] to another node.
    Redirect,
}

/// Like [`ReadBlocks`], for any node. It fetches the blocks from their drive's node, and caches them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadCopiedBlocks(pub ReadBlocks);

/// Bounds the time for which later reads can overtake a queued one.
pub const MAX_READ_SLACK: Duration = Duration::from_secs(4);
/// A read with less slack is urgent. That covers the whole window of a restore.
pub const URGENT_READ_SLACK: Duration = Duration::from_millis(260);

/// A seek, a cell on the innermost track and a flush take less than this.
pub const MAX_HEALTHY_CELL_SECONDS: f64 = 0.1;

/// Returns [`DriveReport::seconds_per_byte`], without I/O.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetDriveSpeed {
    pub drive: DriveId,
}

define_requests! {
    200: BindZone => ColumnLocation, Node, Control;
    201: AppendBlocks => (), Client, Bulk;
    202: FenceZone => u32, Node, Control;
    220: BindNodeZone => ColumnLocation, Node, Control;
    203: FinishZone => (), Node, Control;
    204: ResetZone => (), Node, Control;
    224: ResetFreedZone => (), Node, Control;
    205: ReadBlocks => (), Client, Bulk;
    241: ReadOrRedirect => ReadOutcome, Client, Bulk;
    242: ReadCopiedBlocks => (), Client, Bulk;
    206: GetDriveSpeed => f64, Client, Control;
}

/// The state and counters of one data drive. Counters restart with the node unless noted.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct DriveReport {
    pub drive: DriveId,
    pub is_failed: bool,
    /// Zones that can hold a column.
    pub zone_count: u32,
    pub zone_size_bytes: u64,
    pub empty_zone_count: u32,
    /// Empty zones that `AllocationClass::Foreground` may not bind.
    pub reserved_zone_count: u32,
    /// Zones that hold a copy of the metadata.
    pub metadata_copy_zone_count: u32,
    /// Zones that are bound and not finished.
    pub open_zone_count: u32,
    /// The `open_zone_count` at which `AllocationClass::Foreground` binds are refused.
    pub foreground_open_zone_limit: u32,
    /// Drive time that appends demanded recently, queued ones included, as a fraction of real time.
    pub write_load: f32,
    /// The same for all other requests.
    pub read_load: f32,
    /// Recent drive time per byte, in seconds, with flushes and the command in progress. A short
    /// command counts as the bytes that take as long as a seek. Zero if unknown.
    pub seconds_per_byte: f64,
    /// Persistent.
    pub rejected_write_count: u64,
    /// Persistent.
    pub max_open_zone_count: u32,
    /// Binds that were refused for lack of an open-zone slot.
    pub refused_bind_count: u64,
    pub read_count: u64,
    pub read_bytes: u64,
    pub written_bytes: u64,
    pub busy_seconds: f64,
    pub repair_bytes: u64,
    pub repair_busy_seconds: f64,
    /// The part of `repair_bytes` that was written.
    #[serde(default)]
    pub repair_written_bytes: u64,
    /// Zones that are offline or read-only.
    pub failed_zone_count: u32,
    pub read_error_count: u64,
    pub write_error_count: u64,
    /// Appends that were refused because a block failed its outer CRC.
    pub corrupt_append_count: u64,
    /// How long the current command has taken, if that makes the drive refuse requests; else 0.
    pub stall_seconds: u32,
    /// Whether the drive is a sparse file on a full filesystem. It then serves reads, and counts no empty zone.
    pub is_filesystem_full: bool,
    /// The id of the drive's start, until its node has checked that it has its latest contents.
    pub unverified_start_id: Option<u64>,
}

/// What the kernel knows of a physical drive.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DriveHardware {
    pub serial_number: Option<String>,
    pub is_write_cache_disabled: bool,
}

/// A drive in a node's configuration, whether or not it works.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DriveSlot {
    pub path: String,
    /// Of the drive that this process last saw at `path`, as is `drive`.
    pub hardware: DriveHardware,
    pub drive: Option<DriveId>,
    /// Why the node does not serve the drive.
    pub failure: Option<String>,
}

impl std::fmt::Display for DriveSlot {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let path = self.path.escape_debug();
        match &self.hardware.serial_number {
            Some(number) => write!(
                formatter,
                "{path} (serial number {})",
                number.escape_debug()
            ),
            None => write!(formatter, "{path} (serial number unknown)"),
        }
    }
}
