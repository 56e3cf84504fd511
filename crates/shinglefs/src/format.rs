//! `format`: creates emulated drives and labels drives.
//!
//! Invariant: every selected drive is checked before any is changed, and none that holds data is
//! changed without `--force`.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, OpenOptions};
use std::io::{ErrorKind, Write};
use std::os::unix::fs::FileTypeExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use shinglefs_environment::Environment;
use shinglefs_replication::merge_revoked_serials;
use shinglefs_zone::{
    DeviceGeometry, DriveKind, Emulator, LabelError, SIGNATURE_AREA_BYTES, ZoneError, ZonedDevice,
    erase_conventional_zones, erase_drive, list_unlabelled_zones, load_or_create_label,
    open_device, read_hardware, read_label,
};
use tokio::time::timeout;

use crate::config::{ConfigFile, NodeConfig, Size, create_directory};
use crate::process::print_line;

/// Bounds the replay of a failing metadata drive.
const REPLAY_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
pub struct FormatArguments {
    /// The node's configuration file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Erase drives that hold data
    #[arg(long)]
    force: bool,
    /// Make all checks, but change nothing
    #[arg(long = "dry-run")]
    is_dry_run: bool,
    /// Drives of the configuration [default: all]
    #[arg(value_name = "DRIVE")]
    drives: Vec<PathBuf>,
}

/// What a drive needs before it can be labelled.
enum Preparation {
    Nothing,
    EraseZones,
    CreateEmulator,
}

pub async fn run_format(arguments: FormatArguments) -> Result<()> {
    let config = NodeConfig::load(&arguments.config)?;
    let environment = Environment::from_system();
    let mut plans = Vec::new();
    for (path, kind) in select_drives(&config, &arguments.drives)? {
        let (preparation, contents) = inspect_drive(&config, path, kind, &environment).await?;
        if let Some(contents) = contents.filter(|_| !arguments.force) {
            bail!(
                "{} holds data ({contents}); name only the blank drives, or erase it with --force",
                path.display()
            );
        }
        plans.push((path, kind, preparation));
    }
    for (path, kind, preparation) in plans {
        if read_hardware(path).is_write_cache_disabled {
            eprintln!(
                "warning: the write cache of {} is disabled, so each write waits for a revolution",
                path.display()
            );
        }
        if arguments.is_dry_run {
            let action = match preparation {
                Preparation::Nothing => "labelled",
                Preparation::EraseZones => "erased and labelled",
                Preparation::CreateEmulator => "created as a blank emulated drive, and labelled",
            };
            print_line(format!("{}: would be {action}", path.display()))?;
            continue;
        }
        let format_drive = async {
            let revoked_serials = match preparation {
                Preparation::Nothing => None,
                _ => read_revoked_serials(&config, path, &environment).await,
            };
            match preparation {
                Preparation::Nothing => {}
                Preparation::EraseZones => erase_conventional_zones(path)?,
                Preparation::CreateEmulator => {
                    discard_contents(path)?;
                    create_emulated_drive(&config, path, kind)?;
                }
            }
            let device = open_device(path, None, environment.clone())?.device;
            if let Preparation::EraseZones = preparation {
                erase_drive(&*device).await?;
            }
            let label =
                load_or_create_label(&*device, config.cluster.id.0, kind, &environment).await?;
            if let Some(serials) = revoked_serials.filter(|_| kind == DriveKind::Metadata) {
                merge_revoked_serials(device.clone(), &serials).await?;
            }
            anyhow::Ok((label.drive, device.geometry()))
        };
        let (drive, geometry) = format_drive
            .await
            .with_context(|| format!("cannot format {}", path.display()))?;
        let (zone_count, zone_size) = (geometry.zone_count, Size(geometry.zone_size_bytes));
        print_line(format!(
            "{}: {kind:?} {drive}, {zone_count} zones of {zone_size}",
            path.display()
        ))?;
    }
    Ok(())
}

/// Returns `None` unless `path` is a readable metadata drive of this cluster with revocations.
/// They outlive the filesystem, because the next one has the same authority.
async fn read_revoked_serials(
    config: &NodeConfig,
    path: &Path,
    environment: &Environment,
) -> Option<BTreeSet<u64>> {
    let device = open_device(path, None, environment.clone()).ok()?.device;
    let label = read_label(&*device).await.ok()??;
    if (label.cluster, label.kind) != (config.cluster.id.0, DriveKind::Metadata) {
        return None;
    }
    let result = timeout(
        REPLAY_TIMEOUT,
        merge_revoked_serials(device, &BTreeSet::new()),
    )
    .await;
    result.ok()?.ok().filter(|serials| !serials.is_empty())
}

/// Resolves the longest prefix of `path` that exists.
fn normalize_path(path: &Path) -> Option<PathBuf> {
    let path = std::path::absolute(path).ok()?;
    path.ancestors().find_map(|ancestor| {
        Some(
            ancestor
                .canonicalize()
                .ok()?
                .join(path.strip_prefix(ancestor).ok()?),
        )
    })
}

fn select_drives<'a>(
    config: &'a NodeConfig,
    selected: &[PathBuf],
) -> Result<Vec<(&'a Path, DriveKind)>> {
    let is_same = |left: &Path, right: &Path| normalize_path(left) == normalize_path(right);
    let mut listed_paths = BTreeMap::new();
    for (path, _) in config.node.list_drives() {
        if let Some(other) = listed_paths.insert(normalize_path(path), path) {
            let (other, path) = (other.display(), path.display());
            bail!("{other} and {path} are the same drive");
        }
    }
    for path in selected {
        ensure!(
            listed_paths.contains_key(&normalize_path(path)),
            "{} is not a drive of node {}",
            path.display(),
            config.node.id
        );
    }
    let is_selected =
        |path| selected.is_empty() || selected.iter().any(|other| is_same(path, other));
    Ok(config
        .node
        .list_drives()
        .filter(|&(path, _)| is_selected(path))
        .collect())
}

/// Also returns a description of the data that the preparation would destroy.
async fn inspect_drive(
    config: &NodeConfig,
    path: &Path,
    kind: DriveKind,
    environment: &Environment,
) -> Result<(Preparation, Option<String>)> {
    let is_emulated = config.emulator.is_some();
    let metadata = match path.metadata() {
        Err(error) if error.kind() == ErrorKind::NotFound => None,
        result => Some(result.with_context(|| format!("cannot stat {}", path.display()))?),
    };
    let Some(metadata) = metadata else {
        // A file in place of a mistyped device would be in memory, and lost at the next boot.
        ensure!(
            !path.starts_with("/dev") || path.starts_with("/dev/shm"),
            "the device {} does not exist",
            path.display()
        );
        ensure!(
            is_emulated,
            "{} does not exist; an emulated drive needs an [emulator] table",
            path.display()
        );
        return Ok((Preparation::CreateEmulator, None));
    };
    ensure!(
        metadata.is_file() || metadata.file_type().is_block_device(),
        "{} is neither a block device nor a regular file",
        path.display()
    );
    let opened = match open_device(path, None, environment.clone()) {
        Err(ZoneError::InvalidDrive { reason, .. }) if is_emulated => {
            return Ok((
                Preparation::CreateEmulator,
                (!is_blank(path)?).then_some(reason),
            ));
        }
        Err(ZoneError::ConventionalData { geometry, .. }) => {
            check_zone_size(config, path, kind, geometry)?;
            let contents = "in its conventional zones".to_owned();
            return Ok((Preparation::EraseZones, Some(contents)));
        }
        result => result?,
    };
    let contents = describe_contents(&*opened.device, config, kind).await;
    let contents = contents.with_context(|| format!("cannot read {}", path.display()))?;
    let geometry = opened.device.geometry();
    if let (Some(settings), Some(_)) = (&config.emulator, &opened.emulator)
        && geometry != settings.get_geometry(kind, config.cluster.zone_size)
    {
        return Ok((Preparation::CreateEmulator, contents));
    }
    check_zone_size(config, path, kind, geometry)?;
    let preparation = if contents.is_some() {
        Preparation::EraseZones
    } else {
        Preparation::Nothing
    };
    Ok((preparation, contents))
}

fn check_zone_size(
    config: &NodeConfig,
    path: &Path,
    kind: DriveKind,
    geometry: DeviceGeometry,
) -> Result<()> {
    ensure!(
        kind == DriveKind::Metadata || geometry.zone_size_bytes == config.cluster.zone_size.0,
        "{} has zones of {}, but the cluster's zone_size is {}",
        path.display(),
        Size(geometry.zone_size_bytes),
        config.cluster.zone_size
    );
    Ok(())
}

/// Returns `None` for a drive that is blank, or holds nothing but the label that it would get.
async fn describe_contents(
    device: &dyn ZonedDevice,
    config: &NodeConfig,
    kind: DriveKind,
) -> Result<Option<String>> {
    let label = match read_label(device).await {
        Ok(None) => return Ok(None),
        Ok(Some(label)) => label,
        Err(LabelError::Device(error)) => return Err(error.into()),
        Err(error) => return Ok(Some(error.to_string())),
    };
    let mut reports = list_unlabelled_zones(device).await?;
    let is_unused = (label.cluster, label.kind) == (config.cluster.id.0, kind)
        && reports.all(|(_, report)| report.write_pointer_bytes == 0);
    Ok((!is_unused).then(|| format!("{:?} {} of {}", label.kind, label.drive, label.cluster)))
}

/// Whether `path` is an empty file, or a block device that starts with zeros.
fn is_blank(path: &Path) -> Result<bool> {
    use std::io::Read;
    let mut prefix = Vec::new();
    fs::File::open(path)?
        .take(SIGNATURE_AREA_BYTES)
        .read_to_end(&mut prefix)?;
    Ok(prefix.is_empty() || (!path.is_file() && prefix.iter().all(|&byte| byte == 0)))
}

fn discard_contents(path: &Path) -> Result<()> {
    if path.is_file() {
        fs::remove_file(path)?;
    } else if path.exists() {
        let mut device = OpenOptions::new().write(true).open(path)?;
        device.write_all(&vec![0; SIGNATURE_AREA_BYTES as usize])?;
        device.sync_all()?;
    }
    Ok(())
}

/// Creates a blank drive without a label.
pub fn create_emulated_drive(config: &NodeConfig, path: &Path, kind: DriveKind) -> Result<()> {
    let settings = config
        .emulator
        .as_ref()
        .context("the configuration has no [emulator] table")?;
    create_directory(&path.with_file_name(""))?;
    Ok(Emulator::create_file(
        path,
        settings.get_geometry(kind, config.cluster.zone_size),
    )?)
}
