//! The tables that the cluster definition and the files of nodes and mounts have in common.

use std::num::{NonZeroU8, NonZeroU32};
use std::path::PathBuf;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use shinglefs_bench::LINK_BYTES_PER_SECOND;
use shinglefs_client::ClientConfig;
use shinglefs_maintenance::MaintenanceConfig;
use shinglefs_protocol::Address;
use shinglefs_protocol::cluster::ClusterParameters;
use shinglefs_rpc::{Credentials, Encryption, Link, TlsNetwork};
use shinglefs_zone::{DEFAULT_MAX_OPEN_ZONE_COUNT, DeviceGeometry, DriveKind, TimingModel};

use super::{DriveModel, Endpoint, HexClusterId, KeyError, Period, Size, ZoneSize, ensure_key};
use crate::process::get_host_memory_bytes;

const DEFAULT_READ_CACHE_BYTES: u64 = 256 << 20;
const MAX_DEFAULT_MOUNT_BYTES: u64 = 4 << 30;
const MIN_DATA_ZONE_COUNT: u64 = 8;
const MAX_DATA_ZONE_COUNT: u64 = 1 << 24;
const MIN_METADATA_DRIVE_SIZE: Size = Size(16 << 20);
/// A smaller `shard_memory` or `repair_bytes_per_second` is most likely a number without its unit.
const MIN_NODE_LIMIT: Size = Size(64 << 10);
pub const DEFAULT_METADATA_DRIVE_SIZE: Size = Size(512 << 20);

pub(super) fn get_true() -> bool {
    true
}

pub(super) fn get_unit_scale() -> NonZeroU32 {
    NonZeroU32::MIN
}

/// How a process reaches the cluster.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClusterAccess {
    pub id: HexClusterId,
    pub zone_size: ZoneSize,
    #[serde(default = "get_unit_scale")]
    pub scale: NonZeroU32,
    #[serde(default = "get_true")]
    pub encryption: bool,
    /// Limits the process to the link rate of the drive models, divided by `scale`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub emulated_link: bool,
    pub credentials: PathBuf,
    pub seeds: Vec<Endpoint>,
}

impl ClusterAccess {
    pub(super) fn validate(&self) -> Result<(), KeyError> {
        ensure_key!(
            !self.seeds.is_empty(),
            "cluster.seeds",
            "expected at least one address"
        );
        Ok(())
    }

    pub fn get_parameters(&self) -> ClusterParameters {
        ClusterParameters {
            cluster: self.id.0,
            zone_size_bytes: self.zone_size.0,
        }
    }

    pub fn list_seeds(&self) -> Vec<Address> {
        self.seeds.iter().map(|seed| seed.0.clone()).collect()
    }

    /// Fails unless the credentials have at least `required_role`.
    pub fn create_network(&self, required_role: shinglefs_protocol::Role) -> Result<TlsNetwork> {
        let credentials = Credentials::load(&self.credentials)?;
        let (path, info) = (self.credentials.display(), credentials.get_info());
        let (role, expiry_time) = (info.peer.role, info.expiry_time);
        anyhow::ensure!(
            role >= required_role,
            "{path} has role {role:?}, expected {required_role:?}"
        );
        anyhow::ensure!(
            expiry_time > std::time::SystemTime::now(),
            "{path} expired at {}",
            humantime::format_rfc3339_seconds(expiry_time)
        );
        let encryption = if self.encryption {
            Encryption::Enabled
        } else {
            Encryption::AuthenticateOnly
        };
        let link = match self.emulated_link {
            true => Link::new(LINK_BYTES_PER_SECOND / f64::from(self.scale.get())),
            false => Link::default(),
        };
        Ok(TlsNetwork::new(&credentials, encryption)?.with_link(link))
    }
}

/// The drives that `format` creates, and the timing of all emulated drives.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EmulatorSettings {
    pub drive_size: Size,
    pub metadata_drive_size: Option<Size>,
    #[serde(default)]
    pub drive_model: DriveModel,
}

impl EmulatorSettings {
    pub(super) fn validate(&self, zone_size: ZoneSize) -> Result<(), KeyError> {
        let zone_count = self.drive_size.0 / zone_size.0;
        ensure_key!(
            (MIN_DATA_ZONE_COUNT..=MAX_DATA_ZONE_COUNT).contains(&zone_count),
            "emulator.drive_size",
            "{} holds {zone_count} zones of {zone_size}, expected {MIN_DATA_ZONE_COUNT} to {MAX_DATA_ZONE_COUNT}",
            self.drive_size
        );
        let size = self
            .metadata_drive_size
            .unwrap_or(DEFAULT_METADATA_DRIVE_SIZE);
        let (min, max) = (MIN_METADATA_DRIVE_SIZE, Size(1024 << 40));
        ensure_key!(
            (min..=max).contains(&size),
            "emulator.metadata_drive_size",
            "expected {min} to {max}, got {size}"
        );
        Ok(())
    }

    /// A metadata drive has at least 64 zones of at most 256 MiB.
    pub fn get_geometry(&self, kind: DriveKind, data_zone_size: ZoneSize) -> DeviceGeometry {
        let (size_bytes, zone_size_bytes) = match kind {
            DriveKind::Data => (self.drive_size.0, data_zone_size.0),
            DriveKind::Metadata => {
                let size = self
                    .metadata_drive_size
                    .unwrap_or(DEFAULT_METADATA_DRIVE_SIZE);
                (size.0, (1 << (size.0 / 64).ilog2()).min(256 << 20))
            }
        };
        DeviceGeometry {
            zone_count: (size_bytes / zone_size_bytes) as u32,
            zone_size_bytes,
            max_open_zone_count: DEFAULT_MAX_OPEN_ZONE_COUNT,
        }
    }

    /// `scale` does not apply to a metadata drive.
    pub fn get_timing_model(&self, kind: DriveKind, scale: NonZeroU32) -> Option<TimingModel> {
        let scale = if kind == DriveKind::Data {
            scale.get()
        } else {
            1
        };
        self.drive_model.get_timing_model(scale)
    }
}

/// An absent key means the default.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeSettings {
    pub worker_threads: Option<NonZeroU8>,
    pub read_cache: Option<Size>,
    pub cleaner_memory: Option<Size>,
    pub repair_memory: Option<Size>,
    pub shard_memory: Option<Size>,
    pub repair_bytes_per_second: Option<Size>,
    pub grace_period: Option<Period>,
    pub scrub_period: Option<Period>,
    pub drive_timeout: Option<Period>,
    pub drive_wait: Option<Period>,
    /// Has no effect. Configurations of earlier releases have it.
    pub peer_boot_timeout: Option<Period>,
    pub metadata_copy_period: Option<Period>,
    pub trash_retention: Option<Period>,
    /// See `NodeOptions::destroyed_addresses`.
    pub destroyed_nodes: Option<Vec<Endpoint>>,
}

/// An absent key means the default.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MountSettings {
    pub worker_threads: Option<NonZeroU8>,
    /// Sets the defaults of both buffers.
    pub memory: Option<Size>,
    pub write_buffer: Option<Size>,
    pub read_buffer: Option<Size>,
    /// See `MountOptions::is_privileged_content_allowed`.
    pub allow_setuid: Option<bool>,
    /// See `MountOptions::is_page_cache_bypassed`.
    pub direct_io: Option<bool>,
    /// See `MountOptions::are_attributes_cached`.
    pub cache_attributes: Option<bool>,
}

/// A memory budget's default, and the size below which its user cannot overlap its I/O.
#[derive(Clone, Copy, Debug)]
pub struct Budget {
    pub default_bytes: u64,
    pub min_bytes: u64,
}

impl Budget {
    pub fn resolve_bytes(self, configured: Option<Size>) -> u64 {
        configured.map_or(self.default_bytes, |size| size.0)
    }

    fn validate(self, key: String, configured: Option<Size>) -> Result<(), KeyError> {
        let (size, min) = (Size(self.resolve_bytes(configured)), Size(self.min_bytes));
        ensure_key!(
            size >= min,
            key,
            "expected at least {min} for this zone size, got {size}"
        );
        Ok(())
    }
}

/// The memory budgets of a node and of a mount.
#[derive(Clone, Copy, Debug)]
pub struct Budgets {
    pub read_cache: Budget,
    pub cleaner_memory: Budget,
    pub repair_memory: Budget,
    pub write_buffer: Budget,
    pub read_buffer: Budget,
    /// For the inodes that a mount's kernel caches.
    pub inode_table_bytes: u64,
}

impl Budgets {
    /// A mount takes 1/128 of the host's memory, from 1 to 4 GiB. A scale model assumes a large host.
    pub fn new(zone_size: ZoneSize, scale: NonZeroU32) -> Self {
        let mount_bytes = match scale.get() {
            1 => (get_host_memory_bytes() / 128).clamp(1 << 30, MAX_DEFAULT_MOUNT_BYTES),
            scale => MAX_DEFAULT_MOUNT_BYTES / u64::from(scale),
        };
        Self::with_mount_memory(zone_size, scale, Size(mount_bytes))
    }

    pub fn with_mount_memory(zone_size: ZoneSize, scale: NonZeroU32, mount_memory: Size) -> Self {
        let parameters = ClusterParameters {
            zone_size_bytes: zone_size.0,
            ..ClusterParameters::default()
        };
        let stripe_bytes = (parameters.max_stripe_payload_bytes() as u64).next_power_of_two();
        let create_budget = |unscaled_bytes: u64, min_bytes: u64| Budget {
            default_bytes: (unscaled_bytes / u64::from(scale.get())).max(min_bytes),
            min_bytes,
        };
        // The defaults of `ClientConfig` fit into 1 GiB.
        let create_mount_budget = |bytes_per_gib: usize, min_bytes: u64| Budget {
            default_bytes: ((mount_memory.0 >> 10) * (bytes_per_gib as u64 >> 20)).max(min_bytes),
            min_bytes,
        };
        let (maintenance, client) = (MaintenanceConfig::default(), ClientConfig::default());
        Self {
            read_cache: create_budget(DEFAULT_READ_CACHE_BYTES, stripe_bytes / 4),
            cleaner_memory: create_budget(
                maintenance.cleaner_memory_bytes as u64,
                4 * stripe_bytes,
            ),
            repair_memory: create_budget(maintenance.repair_memory_bytes as u64, 4 * stripe_bytes),
            write_buffer: create_mount_budget(client.write_buffer_bytes, 2 * stripe_bytes),
            read_buffer: create_mount_budget(client.read_buffer_bytes, stripe_bytes),
            inode_table_bytes: mount_memory.0 / 8,
        }
    }

    pub(super) fn validate_node(&self, settings: &NodeSettings) -> Result<(), KeyError> {
        let create_key = |name| format!("node_settings.{name}");
        for (name, size) in [
            ("shard_memory", settings.shard_memory),
            ("repair_bytes_per_second", settings.repair_bytes_per_second),
        ] {
            let size = size.unwrap_or(MIN_NODE_LIMIT);
            ensure_key!(
                size >= MIN_NODE_LIMIT,
                create_key(name),
                "expected at least {MIN_NODE_LIMIT}, got {size}"
            );
        }
        self.read_cache
            .validate(create_key("read_cache"), settings.read_cache)?;
        self.cleaner_memory
            .validate(create_key("cleaner_memory"), settings.cleaner_memory)?;
        self.repair_memory
            .validate(create_key("repair_memory"), settings.repair_memory)
    }

    pub(super) fn validate_mount(&self, settings: &MountSettings) -> Result<(), KeyError> {
        let create_key = |name| format!("mount_settings.{name}");
        let min_bytes = 2 * self.write_buffer.min_bytes;
        Budget {
            default_bytes: min_bytes,
            min_bytes,
        }
        .validate(create_key("memory"), settings.memory)?;
        self.write_buffer
            .validate(create_key("write_buffer"), settings.write_buffer)?;
        self.read_buffer
            .validate(create_key("read_buffer"), settings.read_buffer)
    }
}
