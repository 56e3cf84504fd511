//! `init`: derives the credentials and the configuration files from a cluster definition.
//!
//! Running it again keeps the cluster id, the authority and all existing credentials, and rewrites
//! the configuration files. `admin.toml` is written last, so its presence marks a complete set.

use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use shinglefs_environment::Environment;
use shinglefs_protocol::{ClusterId, Role};
use shinglefs_rpc::{Authority, Credentials};

use crate::config::{
    AdminConfig, ClusterAccess, ClusterDefinition, ConfigFile, Creation, HexClusterId, MountConfig,
    NodeConfig, create_directory, save_config,
};
use crate::process::print_line;

pub const ADMIN_CONFIG_NAME: &str = "admin.toml";
pub const MOUNT_CONFIG_NAME: &str = "mount.toml";
const AUTHORITY_NAME: &str = "authority.pem";
const NODE_DIRECTORY_NAME: &str = "node-configs";
/// Everything that [`write_cluster_files`] creates in its directory.
pub const OUTPUT_NAMES: [&str; 6] = [
    ADMIN_CONFIG_NAME,
    "admin.pem",
    MOUNT_CONFIG_NAME,
    "mount.pem",
    AUTHORITY_NAME,
    NODE_DIRECTORY_NAME,
];

#[derive(clap::Args)]
pub struct InitArguments {
    /// The cluster definition
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Directory for the files. The credentials in an existing one are kept
    #[arg(long = "output", value_name = "DIR")]
    output_directory: PathBuf,
}

pub fn get_node_config_path(directory: &Path, node: u32) -> PathBuf {
    directory.join(format!("{NODE_DIRECTORY_NAME}/node-{node}.toml"))
}

pub fn run_init(arguments: InitArguments) -> Result<()> {
    let definition = ClusterDefinition::load(&arguments.config)?;
    let cluster = write_cluster_files(&definition, &arguments.output_directory)?;
    print_line(format!(
        "Wrote the files of {cluster} to {}. Next:\n\
         1. Copy {NODE_DIRECTORY_NAME}/node-I.toml and node-I.pem to each node, and run there:\n     \
         shinglefs format --config node-I.toml && shinglefs node --config node-I.toml\n\
         2. Once: shinglefs create --config {ADMIN_CONFIG_NAME}\n\
         3. Copy {MOUNT_CONFIG_NAME} and mount.pem to each client, and run there:\n     \
         shinglefs mount --config {MOUNT_CONFIG_NAME} MOUNT_POINT\n\
         Keep {AUTHORITY_NAME} private: it can issue credentials of any role.",
        arguments.output_directory.display()
    ))
}

fn load_or_create_identity(
    definition: &ClusterDefinition,
    directory: &Path,
    environment: &Environment,
) -> Result<(ClusterId, Authority)> {
    let (admin_path, authority_path) = (
        directory.join(ADMIN_CONFIG_NAME),
        directory.join(AUTHORITY_NAME),
    );
    if admin_path.exists() {
        let cluster = AdminConfig::load(&admin_path)?.cluster;
        ensure!(
            cluster.zone_size == definition.zone_size,
            "zone_size is {}, but the cluster of {} has {}, which cannot change",
            definition.zone_size,
            admin_path.display(),
            cluster.zone_size
        );
        return Ok((cluster.id.0, Authority::load(&authority_path)?));
    }
    for name in OUTPUT_NAMES {
        ensure!(
            !directory.join(name).exists(),
            "{} contains {name}, but no {ADMIN_CONFIG_NAME}; restore that file or use a new directory",
            directory.display()
        );
    }
    let cluster = ClusterId(environment.generate_u64());
    let authority = Authority::create(&cluster.to_string(), environment)?;
    create_directory(directory)?;
    authority.save(&authority_path)?;
    Ok((cluster, authority))
}

pub fn write_cluster_files(definition: &ClusterDefinition, directory: &Path) -> Result<ClusterId> {
    let environment = Environment::from_system();
    let (cluster, authority) = load_or_create_identity(definition, directory, &environment)?;
    // Issues the credentials beside `config_path`, unless they exist.
    let create_access = |config_path: &Path, role| {
        let path = config_path.with_extension("pem");
        if !path.exists() {
            let name = path.file_stem().unwrap_or_default().to_string_lossy();
            let validity = Credentials::DEFAULT_VALIDITY;
            authority
                .issue_credentials(&name, role, validity, &environment)?
                .save(&path)?;
        }
        anyhow::Ok(ClusterAccess {
            id: HexClusterId(cluster),
            zone_size: definition.zone_size,
            scale: definition.scale,
            encryption: definition.encryption,
            emulated_link: (definition.emulator.as_ref())
                .is_some_and(|emulator| emulator.drive_model != crate::config::DriveModel::None),
            credentials: path.file_name().unwrap_or_default().into(),
            seeds: definition
                .nodes
                .iter()
                .map(|node| node.address.clone())
                .collect(),
        })
    };

    create_directory(&directory.join(NODE_DIRECTORY_NAME))?;
    for node in &definition.nodes {
        let path = get_node_config_path(directory, node.id);
        let config = NodeConfig {
            node: node.clone(),
            node_settings: definition.node_settings.clone(),
            emulator: definition.emulator.clone(),
            cluster: create_access(&path, Role::Node)?,
        };
        save_config(&path, &config)?;
    }
    let path = directory.join(MOUNT_CONFIG_NAME);
    let config = MountConfig {
        mount_settings: definition.mount_settings.clone(),
        cluster: create_access(&path, Role::Client)?,
    };
    save_config(&path, &config)?;
    let path = directory.join(ADMIN_CONFIG_NAME);
    let config = AdminConfig {
        cluster: create_access(&path, Role::Admin)?,
        creation: Creation {
            shards: definition.shards,
            node_ids: definition.nodes.iter().map(|node| node.id).collect(),
        },
    };
    save_config(&path, &config)?;
    Ok(cluster)
}
