//! Creates, expands and deletes volumes, through the mount and the `shinglefs` commands.

use std::collections::HashMap;
use std::ffi::OsStr;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;

use rustix::fs::{Gid, Mode, Uid};
use serde::Deserialize;
use sha2::{Digest, Sha256};
use tonic::{Request, Status};

use crate::Reply;
use crate::access::parse_access;
use crate::messages::controller_server::Controller;
use crate::messages::{
    Capabilities, CapacityRange, Confirmation, CreatedVolume, Creation, Deletion, Empty,
    ExpandedVolume, Expansion, Validation, ValidationResult, Volume,
};
use crate::records::{UNKNOWN_PARAMETERS, VolumeRecords};
use crate::volumes::{Volumes, describe_error, parse_volume_id, require_field};

const CREATE_DELETE_VOLUME: i32 = 1;
const EXPAND_VOLUME: i32 = 9;
/// Pods run as any user. Only root can reach a volume through the host's mount.
const DEFAULT_MODE: u32 = 0o777;
/// The CSI specification's limit for a string.
const MAX_VOLUME_ID_BYTES: usize = 128;
const HASHED_NAME_PREFIX: &str = "sha256-";

#[derive(clap::Args)]
pub struct ControllerArguments {
    /// Serve the controller service, with this administrator's configuration file
    #[arg(long, value_name = "FILE")]
    admin_config: Option<PathBuf>,
    /// The parent of new volumes, as a path from the filesystem's root; no other volume is ever deleted
    #[arg(long, value_name = "PATH", default_value = "/kubernetes")]
    volume_directory: String,
    /// The program for quotas and removals
    #[arg(long, value_name = "FILE", default_value = "shinglefs")]
    shinglefs: PathBuf,
}

#[derive(Clone)]
pub struct ControllerService {
    volumes: Arc<Volumes>,
    admin_config: PathBuf,
    volume_directory: PathBuf,
    program: PathBuf,
}

#[derive(Deserialize)]
struct QuotaRow {
    path: Option<PathBuf>,
    limit_bytes: Option<i64>,
}

/// The parameters of a storage class.
#[derive(Default)]
struct Parameters {
    mode: Option<u32>,
    uid: Option<u32>,
    gid: Option<u32>,
    inode_count: Option<u64>,
}

fn parse_parameters(values: &HashMap<String, String>) -> Result<Parameters, Status> {
    let mut parameters = Parameters::default();
    for (key, value) in values {
        let parse_id = || value.parse().ok().filter(|&id| id < u32::MAX);
        let is_valid = match key.as_str() {
            "mode" => u32::from_str_radix(value, 8)
                .is_ok_and(|mode| *parameters.mode.insert(mode) <= 0o7777),
            "uid" => parse_id()
                .inspect(|&id| parameters.uid = Some(id))
                .is_some(),
            "gid" => parse_id()
                .inspect(|&id| parameters.gid = Some(id))
                .is_some(),
            "inodes" => value
                .parse()
                .is_ok_and(|count| *parameters.inode_count.insert(count) > 0),
            _ => key.starts_with("csi.storage.k8s.io/"),
        };
        if !is_valid {
            let expected = "an octal mode, or a numeric uid, gid or inodes";
            return Err(Status::invalid_argument(format!(
                "parameter {key}={value:?} is invalid, expected {expected}"
            )));
        }
    }
    Ok(parameters)
}

/// Returns the path of the volume `name`. A hash replaces a name that no directory can have, that makes the
/// id too long, or that looks like such a hash.
fn get_volume_path(volume_directory: &Path, name: &str) -> PathBuf {
    let path = volume_directory.join(name);
    let is_usable = Path::new(name).file_name() == Some(name.as_ref())
        && path.as_os_str().len() < MAX_VOLUME_ID_BYTES
        && !name.starts_with(HASHED_NAME_PREFIX);
    if is_usable {
        return path;
    }
    let hash = format!("{:x}", Sha256::digest(name));
    volume_directory.join(format!("{HASHED_NAME_PREFIX}{}", &hash[..32]))
}

impl CapacityRange {
    /// Returns `None` for no limit.
    fn choose_bytes(self) -> Result<Option<i64>, Status> {
        if self.required_bytes < 0 || !self.contains(Some(self.required_bytes)) {
            return Err(Status::out_of_range(format!(
                "{self:?} is empty or negative"
            )));
        }
        Ok([self.required_bytes, self.limit_bytes]
            .into_iter()
            .find(|&bytes| bytes > 0))
    }

    fn contains(self, capacity_bytes: Option<i64>) -> bool {
        let bytes = capacity_bytes.unwrap_or(i64::MAX);
        bytes >= self.required_bytes && (self.limit_bytes == 0 || bytes <= self.limit_bytes)
    }
}

impl ControllerService {
    /// Returns `None` without an administrator's configuration.
    pub fn new(
        arguments: ControllerArguments,
        volumes: Arc<Volumes>,
    ) -> anyhow::Result<Option<Self>> {
        let volume_directory = parse_volume_id(&arguments.volume_directory)?;
        anyhow::ensure!(
            volume_directory.file_name().is_some(),
            "--volume-directory must not be the root"
        );
        let program = arguments.shinglefs;
        Ok(arguments.admin_config.map(|admin_config| Self {
            volumes,
            admin_config,
            volume_directory,
            program,
        }))
    }

    fn run_program(&self, arguments: &[&OsStr]) -> Result<Vec<u8>, Status> {
        let action = format!("run {:?} with {arguments:?}", self.program);
        let output = Command::new(&self.program)
            .args(arguments)
            .output()
            .map_err(describe_error(&action))?;
        match output.status.success() {
            true => Ok(output.stdout),
            false => Err(describe_error(action)(
                String::from_utf8_lossy(&output.stderr)
                    .lines()
                    .last()
                    .unwrap_or_default(),
            )),
        }
    }

    fn run_quota_command(&self, words: &[&str], path: Option<&Path>) -> Result<Vec<u8>, Status> {
        let mut arguments = Vec::from_iter(["quota"].iter().chain(words).map(OsStr::new));
        arguments.extend(["--config".as_ref(), self.admin_config.as_os_str()]);
        let path = path.map(|path| self.volumes.mount_point.join(path));
        arguments.extend(
            path.iter()
                .flat_map(|path| ["--path".as_ref(), path.as_os_str()]),
        );
        self.run_program(&arguments)
    }

    fn list_quotas(&self) -> Result<Vec<QuotaRow>, Status> {
        serde_json::from_slice(&self.run_quota_command(&["list", "--json"], None)?)
            .map_err(describe_error("read the quotas"))
    }

    fn find_quota(&self, path: &Path) -> Result<Option<QuotaRow>, Status> {
        let mut rows = self.list_quotas()?.into_iter();
        Ok(rows.find(|row| row.path == Some(Path::new("/").join(path))))
    }

    /// Release 7321e86e kept no records, and gave each of its volumes a quota.
    fn open_records(&self) -> Result<VolumeRecords, Status> {
        VolumeRecords::open(&self.volumes, &self.volume_directory, || {
            let parent = Path::new("/").join(&self.volume_directory);
            let paths = self.list_quotas()?.into_iter().filter_map(|row| row.path);
            let volumes = paths.filter(|path| path.parent() == Some(&parent));
            Ok(volumes
                .filter_map(|path| Some(path.file_name()?.into()))
                .collect())
        })
    }

    /// Creates the parent of the volumes, or closes an existing one to the host's users. It does not change
    /// one with other entries, which those users may need.
    fn prepare_volume_directory(&self, records: &VolumeRecords) -> Result<(), Status> {
        let path = &self.volume_directory;
        let (directory, action) = (
            self.volumes.create_directory(path)?,
            format!("restrict {path:?}"),
        );
        let status = rustix::fs::fstat(&directory).map_err(describe_error(&action))?;
        let uid = rustix::process::geteuid();
        if status.st_uid == uid.as_raw() && status.st_mode & 0o077 == 0 {
            return Ok(());
        }
        let entries = std::fs::read_dir(self.volumes.mount_point.join(path));
        for entry in entries.map_err(describe_error(&action))? {
            let name = entry.map_err(describe_error(&action))?.file_name();
            if records.find_parameters(&name)?.is_none() {
                return Err(Status::failed_precondition(format!(
                    "{path:?} is open to other users and contains {name:?}, which is no volume; give it \
                     the owner {uid} and mode 700, or choose another --volume-directory"
                )));
            }
        }
        (rustix::fs::fchown(&directory, Some(uid), None))
            .and_then(|()| rustix::fs::fchmod(&directory, Mode::RWXU))
            .map_err(describe_error(action))
    }

    /// Fails if the name belongs to a directory of the user, or to a volume with other parameters.
    fn record_volume(&self, path: &Path, parameters: &Parameters) -> Result<(), Status> {
        let (records, name) = (self.open_records()?, path.file_name().unwrap_or_default());
        self.prepare_volume_directory(&records)?;
        let format_number = |number: Option<u64>| number.map_or("none".into(), |n| n.to_string());
        let expected = format!(
            "mode={:o},uid={},gid={},inodes={}",
            parameters.mode.unwrap_or(DEFAULT_MODE),
            format_number(parameters.uid.map(u64::from)),
            format_number(parameters.gid.map(u64::from)),
            format_number(parameters.inode_count)
        );
        if !self.volumes.has_directory(path)? {
            records.add_record(name, &expected)?;
        }
        match records.find_parameters(name)? {
            Some(actual) if actual == expected || actual == UNKNOWN_PARAMETERS => Ok(()),
            Some(actual) => Err(Status::already_exists(format!(
                "{path:?} has {actual}, expected {expected}"
            ))),
            None => Err(Status::already_exists(format!(
                "{path:?} exists, and CreateVolume has not created it"
            ))),
        }
    }

    /// The quota is the last step, and so marks a complete volume.
    fn create_volume(&self, request: &Creation) -> Result<CreatedVolume, Status> {
        require_field(
            !request.name.is_empty() && !request.name.contains('\0'),
            "a name without a NUL",
        )?;
        require_field(!request.accesses.is_empty(), "volume_capabilities")?;
        if request.content_source.is_some() {
            return Err(Status::invalid_argument(
                "volume_content_source is not supported",
            ));
        }
        request
            .accesses
            .iter()
            .try_for_each(|access| parse_access(access).map(drop))?;
        let (range, parameters) = (
            request.capacity.unwrap_or_default(),
            parse_parameters(&request.parameters)?,
        );
        let (path, mut capacity_bytes) = (
            get_volume_path(&self.volume_directory, &request.name),
            range.choose_bytes()?,
        );
        self.record_volume(&path, &parameters)?;
        if let Some(quota) = self.find_quota(&path)? {
            capacity_bytes = quota.limit_bytes;
            if !range.contains(capacity_bytes) {
                return Err(Status::already_exists(format!(
                    "{path:?} has capacity_bytes={capacity_bytes:?}, expected {range:?}"
                )));
            }
        } else {
            let volume = self.volumes.create_directory(&path)?;
            rustix::fs::fchown(
                &volume,
                parameters.uid.map(Uid::from_raw),
                parameters.gid.map(Gid::from_raw),
            )
            .and_then(|()| {
                rustix::fs::fchmod(
                    &volume,
                    Mode::from_raw_mode(parameters.mode.unwrap_or(DEFAULT_MODE)),
                )
            })
            .map_err(describe_error(format!(
                "set the owner and mode of {path:?}"
            )))?;
            let [bytes, inodes] = [
                capacity_bytes.map(|bytes| bytes as u64),
                parameters.inode_count,
            ]
            .map(|limit| limit.map_or("none".into(), |limit| limit.to_string()));
            self.run_quota_command(
                &["set", "--bytes", &bytes, "--inodes", &inodes],
                Some(&path),
            )?;
        }
        let volume = Volume {
            capacity_bytes: capacity_bytes.unwrap_or(0),
            volume_id: format!("/{}", path.display()),
        };
        Ok(CreatedVolume {
            volume: Some(volume),
        })
    }

    /// The record is removed last, so a failed call can be repeated.
    fn delete_volume(&self, request: &Deletion) -> Result<Empty, Status> {
        let path = parse_volume_id(&request.volume_id)?;
        let (name, is_present) = (
            path.file_name().unwrap_or_default(),
            self.volumes.has_directory(&path)?,
        );
        let is_in_directory = path.parent() == Some(&self.volume_directory)
            && self.volumes.has_directory(&self.volume_directory)?;
        let records = is_in_directory.then(|| self.open_records()).transpose()?;
        let records = match records {
            Some(records) if records.find_parameters(name)?.is_some() => records,
            _ if !is_present => return Ok(Empty {}),
            _ => {
                return Err(Status::failed_precondition(format!(
                    "{path:?} is a static volume, because CreateVolume has not created it"
                )));
            }
        };
        if is_present {
            let mounted_path = self.volumes.mount_point.join(&path);
            let run_tree_command = |verb: &str| {
                self.run_program(&["tree".as_ref(), verb.as_ref(), mounted_path.as_os_str()])
            };
            run_tree_command("unseal")?;
            self.run_quota_command(&["remove"], Some(&path))?;
            run_tree_command("remove")?;
        }
        records.remove_record(name)?;
        Ok(Empty {})
    }

    /// It never lowers a limit, and sets none on a volume without one.
    fn expand_volume(&self, request: &Expansion) -> Result<ExpandedVolume, Status> {
        let (path, range) = (
            parse_volume_id(&request.volume_id)?,
            request.capacity.unwrap_or_default(),
        );
        let expected_bytes = range
            .choose_bytes()?
            .ok_or_else(|| Status::invalid_argument("capacity_range is missing"))?;
        self.volumes.open_volume(&path)?;
        let actual_bytes = self
            .find_quota(&path)?
            .and_then(|quota| quota.limit_bytes)
            .unwrap_or(expected_bytes);
        if actual_bytes < expected_bytes {
            self.run_quota_command(
                &["set", "--bytes", &expected_bytes.to_string()],
                Some(&path),
            )?;
        }
        Ok(ExpandedVolume {
            capacity_bytes: actual_bytes.max(expected_bytes),
        })
    }

    fn validate_accesses(&self, request: &Validation) -> Result<ValidationResult, Status> {
        let (path, accesses) = (
            parse_volume_id(&request.volume_id)?,
            request.accesses.clone(),
        );
        require_field(!accesses.is_empty(), "volume_capabilities")?;
        self.volumes.open_volume(&path)?;
        let refusal = accesses
            .iter()
            .find_map(|access| parse_access(access).err());
        Ok(ValidationResult {
            confirmation: refusal.is_none().then_some(Confirmation { accesses }),
            message: refusal
                .map(|status| status.message().into())
                .unwrap_or_default(),
        })
    }

    async fn run_call<R: Send + 'static, T: Send + 'static>(
        &self,
        volume_id: String,
        request: Request<R>,
        call: fn(&Self, &R) -> Result<T, Status>,
    ) -> Reply<T> {
        let service = self.clone();
        self.volumes
            .run_call(format!("volume {volume_id}"), move |_| {
                call(&service, request.get_ref())
            })
            .await
    }
}

#[tonic::async_trait]
impl Controller for ControllerService {
    async fn controller_get_capabilities(&self, _: Request<Empty>) -> Reply<Capabilities> {
        Ok(Capabilities::from_services(&[CREATE_DELETE_VOLUME, EXPAND_VOLUME]).into())
    }

    async fn create_volume(&self, request: Request<Creation>) -> Reply<CreatedVolume> {
        let path = get_volume_path(&self.volume_directory, &request.get_ref().name);
        let volume_id = format!("/{}", path.display());
        self.run_call(volume_id, request, Self::create_volume).await
    }

    async fn delete_volume(&self, request: Request<Deletion>) -> Reply<Empty> {
        self.run_call(
            request.get_ref().volume_id.clone(),
            request,
            Self::delete_volume,
        )
        .await
    }

    async fn controller_expand_volume(&self, request: Request<Expansion>) -> Reply<ExpandedVolume> {
        self.run_call(
            request.get_ref().volume_id.clone(),
            request,
            Self::expand_volume,
        )
        .await
    }

    async fn validate_volume_capabilities(
        &self,
        request: Request<Validation>,
    ) -> Reply<ValidationResult> {
        self.run_call(
            request.get_ref().volume_id.clone(),
            request,
            Self::validate_accesses,
        )
        .await
    }
}
