//! The flags of `local up`, which are stored with the cluster, and the definition that they yield.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddrV4, TcpListener};
use std::num::{NonZeroU8, NonZeroU16, NonZeroU32};
use std::path::PathBuf;

use anyhow::{Context, Result, anyhow, bail, ensure};
use serde::{Deserialize, Serialize};
use shinglefs_environment::Environment;

use super::memory::fit_memory;
use crate::config::{
    Budgets, ClusterDefinition, ConfigFile, DEFAULT_METADATA_DRIVE_SIZE, DEFAULT_SHARD_COUNT,
    DriveModel, EmulatorSettings, Endpoint, KeyError, NodeDefinition, Period, Size, ZoneSize,
};
use crate::mount::MAX_DEFAULT_WORKER_COUNT;
use crate::process::count_cores;
use crate::process::get_host_memory_bytes;

/// Below the kernel's ephemeral ports, which start at 32768, also with the most nodes.
const BASE_PORTS: std::ops::Range<u64> = 10_000..30_000;
const ADDRESS_ATTEMPT_COUNT: usize = 20;

/// A flag that is absent takes its stored value, or its default in a new cluster.
#[derive(Clone, Debug, Default, Serialize, Deserialize, clap::Args)]
#[serde(deny_unknown_fields)]
pub struct LocalFlags {
    /// Storage nodes; at least 5, and 10 for 8+2 coding [default: 12]
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u16).range(5..=1000))]
    nodes: Option<u16>,
    /// Data drives of each node [default: 2]
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u16).range(1..=256))]
    drives_per_node: Option<u16>,
    /// Size of each data drive, a sparse file [default: 2GiB]
    #[arg(long, value_name = "SIZE")]
    drive_size: Option<Size>,
    /// Zone size of the data drives [default: 16MiB]
    #[arg(long, value_name = "SIZE")]
    zone_size: Option<ZoneSize>,
    /// Size of each node's metadata drive [default: 512MiB]
    #[arg(long, value_name = "SIZE")]
    metadata_drive_size: Option<Size>,
    /// Metadata shards [default: 4]
    #[arg(long, value_name = "COUNT")]
    shards: Option<u16>,
    /// Mounts, at DIR/mnt/0 and so on [default: 2]
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u16).range(0..=1000))]
    mounts: Option<u16>,
    /// Timing of the drives [default: none]
    #[arg(long, value_name = "MODEL")]
    drive_model: Option<DriveModel>,
    /// Divisor of the data drives' transfer rate and of all memory budgets [default: 1]
    #[arg(long, value_name = "DIVISOR")]
    scale: Option<NonZeroU32>,
    /// Authenticate connections, but do not encrypt them
    #[arg(long, num_args = 0, default_missing_value = "true")]
    no_encryption: Option<bool>,
    /// How long a node may be down before its data is rebuilt [default: 10m]
    #[arg(long, value_name = "DURATION")]
    node_grace_period: Option<Period>,
    /// Listen on 127.0.0.1 from this port upwards, on two ports per node [default: free ports of a random loopback address]
    #[arg(long, value_name = "PORT")]
    base_port: Option<NonZeroU16>,
}

impl ConfigFile for LocalFlags {
    const KIND: &str = "settings of a local cluster";

    fn list_paths(&mut self) -> Vec<&mut PathBuf> {
        Vec::new()
    }

    fn validate(&self) -> Result<(), KeyError> {
        Ok(())
    }
}

/// Converts the last part of a configuration key to the flag that sets it.
fn get_flag_name(key: &str) -> String {
    format!(
        "--{}",
        key.rsplit('.').next().unwrap_or(key).replace('_', "-")
    )
}

impl LocalFlags {
    pub fn node_count(&self) -> u16 {
        self.nodes.unwrap_or(12)
    }

    pub fn mount_count(&self) -> u16 {
        self.mounts.unwrap_or(2)
    }

    pub fn is_scaled(&self) -> bool {
        self.scale.is_some_and(|scale| scale.get() > 1)
    }

    /// Fails if a flag that is present differs from its stored value.
    pub fn check_against(&self, stored: &Self) -> Result<()> {
        let list_values = |flags| toml::Table::try_from(flags).map(BTreeMap::from_iter);
        let stored_values = list_values(stored)?;
        for (key, value) in list_values(self)? {
            let stored_value = stored_values.get(&key);
            if stored_value != Some(&value) {
                let stored_text =
                    stored_value.map_or("its default".to_owned(), ToString::to_string);
                let flag = get_flag_name(&key);
                bail!(
                    "{flag} is {value}, but the cluster was created with {stored_text}; omit the flag or use a new --dir"
                );
            }
        }
        Ok(())
    }

    /// Replaces absent flags by their defaults, and returns the new cluster that they describe.
    pub fn define_cluster(&mut self) -> Result<ClusterDefinition> {
        let (node_count, mount_count) = (self.node_count(), self.mount_count());
        (self.nodes, self.mounts) = (Some(node_count), Some(mount_count));
        let drive_count = *self.drives_per_node.get_or_insert(2);
        let zone_size = *self.zone_size.get_or_insert(ZoneSize(16 << 20));
        let scale = *self.scale.get_or_insert(NonZeroU32::MIN);
        let mut addresses = choose_addresses(self.base_port, 2 * node_count)?;
        let status_addresses = addresses.split_off(node_count.into());
        let addresses = addresses.into_iter().zip(status_addresses);
        // Relative to the nodes' configuration files, so that the directory can be moved.
        let nodes = (0..)
            .zip(addresses)
            .map(|(id, (address, status_address))| NodeDefinition {
                id,
                address: Endpoint(address.to_string().into()),
                listen: None,
                status_listen: Some(Endpoint(status_address.to_string().into())),
                rack: None,
                metadata_drive: format!("../nodes/{id}/metadata.drive").into(),
                data_drives: (0..drive_count)
                    .map(|index| format!("../nodes/{id}/data-{index}.drive").into())
                    .collect(),
            });
        let mut definition = ClusterDefinition {
            zone_size,
            shards: *self.shards.get_or_insert(DEFAULT_SHARD_COUNT),
            scale,
            encryption: !*self.no_encryption.get_or_insert(false),
            emulator: Some(EmulatorSettings {
                drive_size: *self.drive_size.get_or_insert(Size(2 << 30)),
                metadata_drive_size: Some(
                    *self
                        .metadata_drive_size
                        .get_or_insert(DEFAULT_METADATA_DRIVE_SIZE),
                ),
                drive_model: *self.drive_model.get_or_insert_default(),
            }),
            node_settings: Default::default(),
            mount_settings: Default::default(),
            nodes: nodes.collect(),
        };
        definition
            .validate()
            .map_err(|error| anyhow!("invalid {}: {}", get_flag_name(&error.key), error.reason))?;

        let counts = (
            node_count.into(),
            mount_count.into(),
            definition.shards.into(),
        );
        let (mut node, mut mount) = fit_memory(
            Budgets::new(zone_size, scale),
            counts,
            get_host_memory_bytes(),
        )?;
        node.grace_period = self.node_grace_period;
        node.worker_threads = choose_worker_count(node_count, 8);
        mount.worker_threads = choose_worker_count(mount_count, MAX_DEFAULT_WORKER_COUNT);
        (definition.node_settings, definition.mount_settings) = (node, mount);
        Ok(definition)
    }
}

/// Gives `process_count` processes two threads per core in total, and each at least two.
fn choose_worker_count(process_count: u16, max_count: usize) -> Option<NonZeroU8> {
    let share = 2 * count_cores() / usize::from(process_count.max(2));
    NonZeroU8::new(share.clamp(2, max_count) as u8)
}

/// Without `base_port`, the cluster gets its own address in 127.0.0.0/8, so no other cluster takes
/// its ports while it is stopped.
fn choose_addresses(base_port: Option<NonZeroU16>, count: u16) -> Result<Vec<SocketAddrV4>> {
    let list_addresses = |ip, base_port: u16| -> Vec<_> {
        (0..count)
            .map(|index| SocketAddrV4::new(ip, base_port + index))
            .collect()
    };
    if let Some(port) = base_port {
        ensure!(
            port.checked_add(count - 1).is_some(),
            "--base-port is {port}, which leaves fewer than {count} ports"
        );
        let addresses = list_addresses(Ipv4Addr::LOCALHOST, port.get());
        check_addresses(&addresses)?;
        return Ok(addresses);
    }
    let environment = Environment::from_system();
    let generate_in = |range: std::ops::Range<u64>| {
        range.start + environment.generate_u64() % (range.end - range.start)
    };
    let mut attempt_count = 0;
    loop {
        let [second, third, fourth] = [(); 3].map(|()| generate_in(1..255) as u8);
        let addresses = list_addresses(
            Ipv4Addr::new(127, second, third, fourth),
            generate_in(BASE_PORTS) as u16,
        );
        attempt_count += 1;
        match check_addresses(&addresses) {
            Err(_) if attempt_count < ADDRESS_ATTEMPT_COUNT => {}
            result => return result.map(|()| addresses),
        }
    }
}

fn check_addresses(addresses: &[SocketAddrV4]) -> Result<()> {
    for address in addresses {
        TcpListener::bind(address).with_context(|| format!("cannot listen on {address}"))?;
    }
    Ok(())
}
