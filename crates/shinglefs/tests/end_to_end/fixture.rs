//! A small local cluster, and helpers that run the binary.

use std::fs::{self, File};
use std::io::Write;
use std::ops::Deref;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::process::{Child, Command, Output, Stdio};
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use rand::{RngCore, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rustix::process::{Pid, Signal, kill_process};
use shinglefs_bench::{ClusterOptions, LocalCluster};
use tempfile::TempDir;
use tokio::sync::{Semaphore, SemaphorePermit};

pub const BINARY: &str = env!("CARGO_BIN_EXE_shinglefs");
pub const TIMEOUT: Duration = Duration::from_secs(120);
const CORES_PER_CLUSTER: usize = 4;

/// Waits until the host has cores for one more cluster. One cluster may always run.
pub fn reserve_cores() -> SemaphorePermit<'static> {
    static CLUSTERS: LazyLock<Semaphore> = LazyLock::new(|| {
        let core_count = std::thread::available_parallelism().unwrap().get();
        Semaphore::new((core_count / CORES_PER_CLUSTER).max(1))
    });
    futures::executor::block_on(CLUSTERS.acquire()).unwrap()
}

pub struct TestCluster {
    cluster: LocalCluster,
    _directory: TempDir,
    _cores: SemaphorePermit<'static>,
}

impl Deref for TestCluster {
    type Target = LocalCluster;

    fn deref(&self) -> &LocalCluster {
        &self.cluster
    }
}

impl TestCluster {
    pub fn start(node_count: usize, mount_count: usize) -> Self {
        Self::start_with_options(ClusterOptions {
            node_count,
            mount_count,
            ..ClusterOptions::default()
        })
    }

    pub fn start_with_options(options: ClusterOptions) -> Self {
        let (cores, directory) = (reserve_cores(), tempfile::tempdir().unwrap());
        let path = directory.path().join("cluster");
        Self {
            cluster: LocalCluster::start(Path::new(BINARY), &path, options).unwrap(),
            _directory: directory,
            _cores: cores,
        }
    }

    /// Runs `shinglefs local ARGUMENTS --dir DIR`.
    pub fn run_local(&self, arguments: &str) -> Output {
        run_binary(self.directory(), &format!("local {arguments} --dir ."))
    }

    /// Runs `shinglefs ARGUMENTS --config admin.toml`.
    pub fn run_admin(&self, arguments: &str) -> Output {
        run_binary(
            self.directory(),
            &format!("{arguments} --config admin.toml"),
        )
    }

    pub fn read_pid(&self, process_name: &str) -> String {
        fs::read_to_string(self.directory().join(format!("pids/{process_name}.pid"))).unwrap()
    }

    pub fn assert_consistent(&self) {
        self.admin().run_fsck().unwrap();
        assert_eq!(self.admin().get_status().unwrap().rejected_write_count, 0);
    }
}

/// Gets SIGTERM when it is dropped.
pub struct Server(Child);

impl Server {
    pub fn start(directory: &Path, arguments: &str) -> Self {
        Self::spawn(&mut create_command(directory, arguments))
    }

    pub fn spawn(command: &mut Command) -> Self {
        Self(command.stderr(Stdio::null()).spawn().unwrap())
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        kill_process(Pid::from_child(&self.0), Signal::TERM).unwrap();
        let status = self.0.wait().unwrap();
        assert!(status.success() || std::thread::panicking(), "{status}");
    }
}

pub fn create_command(working_directory: &Path, arguments: &str) -> Command {
    let mut command = Command::new(BINARY);
    command
        .current_dir(working_directory)
        .args(arguments.split(' '));
    command
}

pub fn run_binary(working_directory: &Path, arguments: &str) -> Output {
    create_command(working_directory, arguments)
        .output()
        .unwrap()
}

/// Returns stdout.
#[track_caller]
pub fn assert_success(output: Output) -> String {
    assert!(output.status.success(), "{output:?}");
    String::from_utf8(output.stdout).unwrap()
}

/// Expects an orderly failure with exactly one error message, which contains `expected`.
#[track_caller]
pub fn assert_error(output: Output, expected: &str) {
    let stderr = String::from_utf8_lossy(&output.stderr);
    assert!(matches!(output.status.code(), Some(1 | 2)), "{output:?}");
    let errors: Vec<_> = stderr
        .lines()
        .filter(|line| line.starts_with("error: "))
        .collect();
    assert!(
        errors.len() == 1 && errors[0].contains(expected),
        "expected {expected:?} in: {stderr}"
    );
}

/// Expects that no process has `directory` on its command line, and that nothing is mounted in it.
#[track_caller]
pub fn assert_nothing_running(directory: &Path) {
    let path = directory.canonicalize().unwrap();
    let path_bytes = path.as_os_str().as_bytes();
    let command_lines = fs::read_dir("/proc")
        .unwrap()
        .map(|entry| entry.unwrap().path().join("cmdline"));
    for file in command_lines.chain(["/proc/self/mounts".into()]) {
        let content = fs::read(&file).unwrap_or_default();
        let has_path = content
            .windows(path_bytes.len())
            .any(|window| window == path_bytes);
        assert!(!has_path, "{} mentions {}", file.display(), path.display());
    }
}

#[track_caller]
pub fn wait_until(mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !condition() {
        assert!(
            Instant::now() < deadline,
            "the condition is false after {TIMEOUT:?}"
        );
        std::thread::sleep(Duration::from_millis(50));
    }
}

pub fn generate_content(seed: usize, size_bytes: usize) -> Vec<u8> {
    let mut content = vec![0; size_bytes];
    ChaCha8Rng::seed_from_u64(seed as u64).fill_bytes(&mut content);
    content
}

/// Writes a temporary file, fsyncs it and renames it to `path`.
pub fn save_file(path: &Path, content: &[u8]) {
    let temporary_path = path.with_extension("tmp");
    let mut file = File::create(&temporary_path).unwrap();
    file.write_all(content).unwrap();
    file.sync_all().unwrap();
    fs::rename(temporary_path, path).unwrap();
}

#[track_caller]
pub fn assert_content(path: &Path, expected: &[u8]) {
    let actual = fs::read(path).unwrap_or_else(|error| panic!("{}: {error}", path.display()));
    assert!(
        actual == expected,
        "{} differs; its size is {}, expected {}",
        path.display(),
        actual.len(),
        expected.len()
    );
}
