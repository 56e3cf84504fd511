//! Zoned drives: the [`ZonedDevice`] interface, its back ends and the drive label.
//!
//! Every persistent byte of a cluster passes through [`ZonedDevice`] (I1).

mod block_device;
mod device;
mod dispatch;
mod emulator;
mod error;
mod label;
mod linux;
mod open;
pub mod record;

pub use block_device::SIGNATURE_AREA_BYTES;
pub use device::{
    DEFAULT_MAX_OPEN_ZONE_COUNT, DeviceGeometry, DeviceStatistics, ZoneCondition, ZoneReport,
    ZonedDevice,
};
pub use emulator::{DriveImage, Emulator, Fault, TimingModel};
pub use error::ZoneError;
pub use label::{
    DriveKind, DriveLabel, IDLE_PROBE_INTERVAL, LABEL_ZONE, LabelError, ZONE_HEADER_MAGIC,
    decode_label, erase_drive, list_unlabelled_zones, load_or_create_label, probe_drive,
    read_label,
};
pub use linux::{erase_conventional_zones, read_hardware};
pub use open::{OpenedDevice, open_device};
pub use shinglefs_protocol::ZoneId;
