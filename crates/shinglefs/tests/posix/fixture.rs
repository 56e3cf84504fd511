//! The shared cluster, and the functions that several tests use.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use memmap2::MmapMut;
use rand::{RngCore, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rustix::io::Errno;
use shinglefs_bench::{Admin, ClusterOptions, LocalCluster};
use shinglefs_protocol::InodeId;
use tempfile::TempDir;

use crate::mount::Mount;

pub const BINARY_PATH: &str = env!("CARGO_BIN_EXE_shinglefs");
/// Names a directory with the `mount.toml` and `admin.toml` of a running cluster, which the tests then use.
pub const CLUSTER_VARIABLE: &str = "SHINGLEFS_TEST_CLUSTER";
pub const MOUNT_COUNT: usize = 3;
const WAIT_TIMEOUT: Duration = Duration::from_secs(90);

pub struct Fixture {
    mounts: Vec<Mount>,
    /// `None` with [`CLUSTER_VARIABLE`].
    pub cluster: Option<LocalCluster>,
    /// It holds the mount points and the cluster, so it is dropped after them.
    pub directory: TempDir,
    pub config_directory: PathBuf,
}

/// One test's directory. Its subdirectories `a` and `b` are on different shards.
pub struct Workspace<'a> {
    pub fixture: &'a Fixture,
    pub mounts: &'a [Mount],
    pub name: &'a str,
}

impl Fixture {
    /// The mounts in `SHINGLEFS_ISOLATED_MOUNTS` get their own pid namespaces. Root's default is mount 1.
    pub fn start() -> Result<Self> {
        let directory = tempfile::tempdir()?;
        fs::set_permissions(&directory, fs::Permissions::from_mode(0o755))?;
        let options = ClusterOptions {
            drives_per_node: 1,
            zones_per_drive: 96,
            zone_size_bytes: 1 << 20,
            mount_count: 0,
            ..ClusterOptions::default()
        };
        let (cluster, config_directory) = match std::env::var_os(CLUSTER_VARIABLE) {
            Some(path) => (None, path.into()),
            None => {
                let path = directory.path().join("cluster");
                (
                    Some(LocalCluster::start(BINARY_PATH.as_ref(), &path, options)?),
                    path,
                )
            }
        };
        let is_isolated = |index: usize| match std::env::var("SHINGLEFS_ISOLATED_MOUNTS") {
            Ok(indexes) => indexes
                .split_whitespace()
                .any(|word| word.parse() == Ok(index)),
            Err(_) => index == 1 && rustix::process::geteuid().is_root(),
        };
        let start_mount = |index: usize| {
            Mount::start(
                config_directory.join("mount.toml"),
                directory.path().join(index.to_string()),
                is_isolated(index),
            )
        };
        let mounts = (0..MOUNT_COUNT).map(start_mount).collect::<Result<_>>()?;
        Ok(Self {
            mounts,
            directory,
            config_directory,
            cluster,
        })
    }

    pub fn create_workspace<'a>(&'a self, name: &'a str) -> Result<Workspace<'a>> {
        let workspace = Workspace {
            fixture: self,
            mounts: &self.mounts,
            name,
        };
        let create_directory = |name| -> Result<_> {
            let path = workspace.get_path(0, name);
            fs::create_dir_all(&path)?;
            Ok(InodeId(fs::metadata(path)?.ino()).shard())
        };
        let first_shard = create_directory("a")?;
        // Empty directories count towards the size of their shard, until another one is chosen.
        let mut rejected_paths = Vec::new();
        while create_directory("b")? == first_shard {
            let path = workspace.get_path(0, format!("rejected-{}", rejected_paths.len()));
            fs::rename(workspace.get_path(0, "b"), &path)?;
            rejected_paths.push(path);
        }
        rejected_paths.into_iter().try_for_each(fs::remove_dir)?;
        Ok(workspace)
    }
}

impl Workspace<'_> {
    pub fn get_path(&self, mount: usize, relative_path: impl AsRef<Path>) -> PathBuf {
        self.mounts[mount].path.join(self.name).join(relative_path)
    }

    /// Starts a further mount, with `settings` as its `mount_settings`.
    pub fn start_mount(&self, settings: toml::Table) -> Result<Mount> {
        let [default_path, config_path] =
            ["mount.toml", "custom.toml"].map(|name| self.fixture.config_directory.join(name));
        let mut config: toml::Table = std::fs::read_to_string(default_path)?.parse()?;
        config.insert("mount_settings".into(), settings.into());
        std::fs::write(&config_path, config.to_string())?;
        Mount::start(
            config_path,
            self.fixture.directory.path().join(self.name),
            false,
        )
    }

    /// Opens a file for reading and writing, and creates it if it is absent.
    pub fn open_writable(&self, mount: usize, relative_path: &str) -> io::Result<File> {
        let mut options = File::options();
        options.read(true).write(true).create(true).truncate(false);
        options.open(self.get_path(mount, relative_path))
    }

    /// Opens a file for reading through the page cache, which a recently changed file can bypass.
    pub fn open_cached(&self, mount: usize, relative_path: &str) -> io::Result<File> {
        let path = self.get_path(mount, relative_path);
        File::open(&path)?.set_modified(std::time::UNIX_EPOCH)?;
        File::open(path)
    }

    pub fn get_admin(&self) -> Admin {
        Admin {
            binary: BINARY_PATH.into(),
            config: self.fixture.config_directory.join("admin.toml"),
        }
    }

    pub fn get_live_bytes(&self) -> Result<u64> {
        Ok(self.get_admin().get_status()?.live_bytes)
    }
}

pub fn wait_until(condition: &str, mut is_met: impl FnMut() -> Result<bool>) -> Result<()> {
    let deadline = Instant::now() + WAIT_TIMEOUT;
    while !is_met()? {
        ensure!(
            Instant::now() < deadline,
            "timeout of {WAIT_TIMEOUT:?} while waiting until {condition}"
        );
        std::thread::sleep(Duration::from_millis(20));
    }
    Ok(())
}

/// Calls `run_task` with each index below `thread_count`, each in its own thread.
pub fn run_threads<T: Send>(
    thread_count: usize,
    run_task: impl Fn(usize) -> Result<T> + Sync,
) -> Result<Vec<T>> {
    let run_task = &run_task;
    std::thread::scope(|scope| {
        let threads: Vec<_> = (0..thread_count)
            .map(|index| scope.spawn(move || run_task(index)))
            .collect();
        (threads.into_iter())
            .map(|thread| thread.join().expect("the thread does not panic"))
            .collect()
    })
}

/// Calls `run_step` repeatedly in another thread, until `run_task` ends.
pub fn repeat_during(
    mut run_step: impl FnMut() -> Result<()> + Send,
    run_task: impl FnOnce() -> Result<()>,
) -> Result<()> {
    let is_finished = AtomicBool::new(false);
    std::thread::scope(|scope| {
        let thread = scope.spawn(|| {
            while !is_finished.load(Ordering::Relaxed) {
                run_step()?;
            }
            Ok(())
        });
        let guard = scopeguard::guard((), |()| is_finished.store(true, Ordering::Relaxed));
        run_task()?;
        drop(guard);
        thread.join().expect("the thread does not panic")
    })
}

pub fn generate_bytes(seed: u64, length_bytes: usize) -> Vec<u8> {
    let mut bytes = vec![0; length_bytes];
    ChaCha8Rng::seed_from_u64(seed).fill_bytes(&mut bytes);
    bytes
}

/// Reads from offset 0 to the end of the file.
pub fn read_all(file: &File) -> io::Result<Vec<u8>> {
    let (mut content, mut buffer) = (Vec::new(), vec![0; 256 << 10]);
    loop {
        match file.read_at(&mut buffer, content.len() as u64)? {
            0 => return Ok(content),
            length_bytes => content.extend(&buffer[..length_bytes]),
        }
    }
}

pub fn map_shared(file: &File) -> Result<MmapMut> {
    // SAFETY: no test changes a file while it holds a reference into its mapping.
    Ok(unsafe { MmapMut::map_mut(file) }?)
}

pub fn get_errno<T>(result: Result<T, impl Into<io::Error>>) -> Option<Errno> {
    Errno::from_io_error(&result.err()?.into())
}

#[track_caller]
pub fn assert_same_bytes(actual: &[u8], expected: &[u8]) {
    let offset = actual.iter().zip(expected).position(|(a, b)| a != b);
    assert!(
        actual == expected,
        "{} bytes, expected {}; first difference at offset {offset:?}",
        actual.len(),
        expected.len()
    );
}
