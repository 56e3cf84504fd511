//! The configuration files: the cluster definition, and the three kinds that `init` derives from it.

mod file;
mod settings;
mod values;

use std::collections::BTreeSet;
use std::num::NonZeroU32;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use shinglefs_protocol::MAX_SHARD_COUNT;
use shinglefs_replication::VOTER_COUNT;
use shinglefs_zone::DriveKind;

use file::ensure_key;
pub use file::{ConfigFile, KeyError, create_directory, save_config};
pub use settings::{
    Budget, Budgets, ClusterAccess, DEFAULT_METADATA_DRIVE_SIZE, EmulatorSettings, MountSettings,
    NodeSettings,
};
pub use shinglefs_bench::DriveModel;
pub use values::{Endpoint, HexClusterId, Period, Size, ZoneSize, format_hex_id, parse_hex_id};

pub const DEFAULT_SHARD_COUNT: u16 = 4;
const DEFAULT_STATUS_ADDRESS: &str = "127.0.0.1:7480";

/// The input of `init`.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClusterDefinition {
    #[serde(default = "get_default_zone_size")]
    pub zone_size: ZoneSize,
    #[serde(default = "get_default_shard_count")]
    pub shards: u16,
    #[serde(default = "settings::get_unit_scale")]
    pub scale: NonZeroU32,
    #[serde(default = "settings::get_true")]
    pub encryption: bool,
    pub emulator: Option<EmulatorSettings>,
    #[serde(default)]
    pub node_settings: NodeSettings,
    #[serde(default)]
    pub mount_settings: MountSettings,
    pub nodes: Vec<NodeDefinition>,
}

fn get_default_zone_size() -> ZoneSize {
    ZoneSize(256 << 20)
}

fn get_default_shard_count() -> u16 {
    DEFAULT_SHARD_COUNT
}

impl ConfigFile for ClusterDefinition {
    const KIND: &str = "cluster definition";

    fn list_paths(&mut self) -> Vec<&mut PathBuf> {
        self.nodes
            .iter_mut()
            .flat_map(NodeDefinition::list_paths)
            .collect()
    }

    fn validate(&self) -> Result<(), KeyError> {
        let (shard_count, node_count) = (usize::from(self.shards), self.nodes.len());
        ensure_key!(
            (1..=MAX_SHARD_COUNT).contains(&shard_count),
            "shards",
            "expected 1 to {MAX_SHARD_COUNT}, got {shard_count}"
        );
        ensure_key!(
            node_count >= VOTER_COUNT,
            "nodes",
            "expected at least {VOTER_COUNT} nodes, got {node_count}"
        );
        if let Some(emulator) = &self.emulator {
            emulator.validate(self.zone_size)?;
        }
        let budgets = Budgets::new(self.zone_size, self.scale);
        budgets.validate_node(&self.node_settings)?;
        budgets.validate_mount(&self.mount_settings)?;
        let (mut ids, mut addresses) = (BTreeSet::new(), BTreeSet::new());
        for (index, node) in self.nodes.iter().enumerate() {
            let (table, id, address) = (format!("nodes.{index}"), node.id, &node.address);
            ensure_key!(
                ids.insert(id),
                format!("{table}.id"),
                "another node also has id {id}"
            );
            ensure_key!(
                addresses.insert(address),
                format!("{table}.address"),
                "another node also has address {address}"
            );
            node.validate(&table)?;
        }
        Ok(())
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeDefinition {
    pub id: u32,
    /// Where other processes reach the node.
    pub address: Endpoint,
    /// Where the node listens, if not on `address`.
    pub listen: Option<Endpoint>,
    /// Where it serves the status page and the metrics, if not on the default loopback address.
    pub status_listen: Option<Endpoint>,
    pub rack: Option<String>,
    pub metadata_drive: PathBuf,
    pub data_drives: Vec<PathBuf>,
}

impl NodeDefinition {
    fn list_paths(&mut self) -> impl Iterator<Item = &mut PathBuf> {
        self.data_drives
            .iter_mut()
            .chain([&mut self.metadata_drive])
    }

    pub fn get_status_address(&self) -> &str {
        (self.status_listen.as_ref()).map_or(DEFAULT_STATUS_ADDRESS, |address| &address.0)
    }

    /// Lists the metadata drive, then the data drives.
    pub fn list_drives(&self) -> impl Iterator<Item = (&Path, DriveKind)> {
        let data_drives = self
            .data_drives
            .iter()
            .map(|path| (path.as_path(), DriveKind::Data));
        std::iter::once((self.metadata_drive.as_path(), DriveKind::Metadata)).chain(data_drives)
    }

    fn validate(&self, table: &str) -> Result<(), KeyError> {
        let socket_address = self.address.0.parse::<std::net::SocketAddr>();
        ensure_key!(
            !socket_address.is_ok_and(|address| address.ip().is_unspecified()),
            format!("{table}.address"),
            "other hosts cannot connect to {}; use it as `listen`",
            self.address
        );
        ensure_key!(
            !self.data_drives.is_empty(),
            format!("{table}.data_drives"),
            "expected at least one drive"
        );
        let mut paths = BTreeSet::new();
        for (path, kind) in self.list_drives() {
            let key = match kind {
                DriveKind::Metadata => format!("{table}.metadata_drive"),
                DriveKind::Data => format!("{table}.data_drives"),
            };
            let text = path.to_string_lossy();
            ensure_key!(
                !(text.ends_with('/') || text.contains("/~/") || text.contains('*')),
                key,
                "expected the path of one drive, got {text:?}; `~` and `*` are not expanded"
            );
            ensure_key!(
                paths.insert(path),
                key,
                "{} is listed twice",
                path.display()
            );
        }
        Ok(())
    }
}

/// The file of `format` and `node`.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeConfig {
    pub node: NodeDefinition,
    #[serde(default)]
    pub node_settings: NodeSettings,
    pub emulator: Option<EmulatorSettings>,
    pub cluster: ClusterAccess,
}

impl ConfigFile for NodeConfig {
    const KIND: &str = "node configuration (node-I.toml)";

    fn list_paths(&mut self) -> Vec<&mut PathBuf> {
        self.node
            .list_paths()
            .chain([&mut self.cluster.credentials])
            .collect()
    }

    fn validate(&self) -> Result<(), KeyError> {
        self.cluster.validate()?;
        if let Some(emulator) = &self.emulator {
            emulator.validate(self.cluster.zone_size)?;
        }
        Budgets::new(self.cluster.zone_size, self.cluster.scale)
            .validate_node(&self.node_settings)?;
        self.node.validate("node")
    }
}

/// The file of `mount`.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MountConfig {
    #[serde(default)]
    pub mount_settings: MountSettings,
    pub cluster: ClusterAccess,
}

impl ConfigFile for MountConfig {
    const KIND: &str = "mount configuration (mount.toml)";

    fn list_paths(&mut self) -> Vec<&mut PathBuf> {
        vec![&mut self.cluster.credentials]
    }

    fn validate(&self) -> Result<(), KeyError> {
        self.cluster.validate()?;
        Budgets::new(self.cluster.zone_size, self.cluster.scale)
            .validate_mount(&self.mount_settings)
    }
}

/// The file of the administrative commands.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AdminConfig {
    pub cluster: ClusterAccess,
    pub creation: Creation,
}

/// The arguments of `create`. Afterwards the cluster map has the current values.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Creation {
    pub shards: u16,
    /// The id of the node at each of `cluster.seeds`.
    pub node_ids: Vec<u32>,
}

impl ConfigFile for AdminConfig {
    const KIND: &str = "admin configuration (admin.toml)";

    fn list_paths(&mut self) -> Vec<&mut PathBuf> {
        vec![&mut self.cluster.credentials]
    }

    fn validate(&self) -> Result<(), KeyError> {
        self.cluster.validate()
    }
}
