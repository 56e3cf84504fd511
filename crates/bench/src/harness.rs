//! The steps that all benchmarks share: start a cluster, fill it, age it, verify it, clean up.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use bytesize::ByteSize;
use procfs::{Current, Meminfo};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use serde::{Deserialize, Serialize};

use crate::admin::{Admin, ClusterStatus, DriveFault};
use crate::checkpoint_store::CheckpointStore;
use crate::content::create_directory;
use crate::dataset::{ChurnDistribution, Dataset, Layout};
use crate::hosts::HostGroup;
use crate::local_cluster::LocalCluster;
use crate::parallel::Progress;
use crate::report::{Report, format_bytes};
use crate::settings::{LINK_BYTES_PER_SECOND, RAW_BYTES_PER_BYTE, Settings, SetupArguments};

pub const SHARED_MEMORY_DIRECTORY: &str = "/dev/shm";
/// All files of a benchmark are in this directory of the filesystem under test.
const ROOT_NAME: &str = "shinglefs-bench";
const STATUS_TIMEOUT: Duration = Duration::from_secs(30);
/// After this time the counters in the status include all earlier transfers.
const STATUS_DELAY: Duration = Duration::from_secs(2);
/// Of `--slow-drives`.
const SLOW_FACTOR: u32 = 10;
const CONVERSION_POLL_INTERVAL: Duration = Duration::from_secs(3);

/// The benchmark's root directory, as each group of clients sees it.
pub struct Mounts {
    /// The mounts that fill, age and verify: the same for every shape.
    pub all: Vec<PathBuf>,
    /// Of the standard shape.
    pub ranks: Vec<PathBuf>,
    /// `ranks`, followed by the further mounts that other shapes use.
    pub savers: Vec<PathBuf>,
    pub readers: Vec<PathBuf>,
    pub churn: Vec<PathBuf>,
    /// The last of `savers`.
    pub competitors: Vec<PathBuf>,
}

impl Mounts {
    /// Assigns `paths` to ranks, churn and readers in turn; they are reused if there are too few.
    /// Those that are left become further savers.
    fn new(settings: &Settings, paths: &[PathBuf]) -> Self {
        let mut all: Vec<PathBuf> = paths.iter().map(|path| path.join(ROOT_NAME)).collect();
        let [start, end] = [
            settings.count_standard_mounts(),
            settings.cluster.mount_count,
        ]
        .map(|count| count.min(all.len()));
        let further_savers: Vec<_> = all.drain(start..end).collect();
        let ranks = all[..settings.rank_mount_count.min(all.len())].to_vec();
        let assigned_count = usize::from(settings.hosts.has_ranks()) * ranks.len();
        let mut roots = all.iter().cycle().skip(assigned_count).cloned();
        let mut take_roots = |count: usize| roots.by_ref().take(count).collect::<Vec<_>>();
        let churn = take_roots(settings.churn_mount_count);
        let readers = match settings.has_readers_on_rank_mounts {
            true => ranks.clone(),
            false => take_roots(settings.reader_mount_count),
        };
        let savers = [ranks.clone(), further_savers].concat();
        Self {
            competitors: savers[savers.len() - ranks.len()..].to_vec(),
            savers,
            all,
            ranks,
            readers,
            churn,
        }
    }
}

/// The highest transfer rates under the timing model, in bytes per second.
#[derive(Clone, Copy)]
pub struct Rates {
    pub drive: f64,
    /// Of one mount or node, in each direction.
    pub link: f64,
    /// Of all nodes, each limited by its drives and its link.
    pub cluster: f64,
}

/// Records what earlier runs left in the root directory.
#[derive(Serialize, Deserialize)]
struct Manifest {
    layout: Layout,
    /// Completed churn, as a multiple of the free space.
    age: f64,
}

pub struct Harness {
    pub settings: Settings,
    pub mounts: Mounts,
    pub hosts: HostGroup,
    pub raw_capacity_bytes: u64,
    arguments: SetupArguments,
    admin: Option<Admin>,
    cluster: Option<LocalCluster>,
    deletes_root: bool,
}

impl Harness {
    /// Starts a cluster or attaches to existing mounts. The run stores up to `extra_bytes` of
    /// files beyond the fill level.
    pub fn start(arguments: &SetupArguments, settings: Settings, extra_bytes: u64) -> Result<Self> {
        // Each of several thousand threads holds one open file.
        let maximum = getrlimit(Resource::Nofile).maximum;
        setrlimit(
            Resource::Nofile,
            Rlimit {
                current: maximum,
                maximum,
            },
        )?;
        let binary = std::env::current_exe()?;
        let cluster = (arguments.existing_mounts.is_empty())
            .then(|| start_cluster(&binary, arguments, &settings, extra_bytes))
            .transpose()?;
        let (paths, admin) = match &cluster {
            Some(cluster) => (cluster.list_mount_paths(), Some(cluster.admin().clone())),
            None => (
                arguments.existing_mounts.clone(),
                arguments
                    .config
                    .clone()
                    .map(|config| Admin { binary, config }),
            ),
        };
        let raw_capacity_bytes = match (arguments.raw_capacity, &cluster, &admin) {
            (Some(size), _, _) => size.0,
            (None, Some(cluster), _) => cluster.options().raw_capacity_bytes(),
            (None, None, Some(admin)) => admin.get_status()?.raw_capacity_bytes,
            (None, None, None) if settings.fill == 0.0 => 0,
            (None, None, None) => bail!(
                "--fill {} on existing mounts needs --raw-capacity or --config",
                settings.fill
            ),
        };
        let mounts = Mounts::new(&settings, &paths);
        // Other hosts may still read this host's last value when it ends.
        let keeps_root = arguments.keep || settings.hosts.host_count > 1;
        let deletes_root = cluster.is_none() && !keeps_root && !mounts.all[0].exists();
        create_directory(&mounts.all[0])?;
        let options = format!(
            "{} hosts, {} ranks of {} bytes each on hosts {:?}, fill {}",
            settings.hosts.host_count,
            settings.rank_count,
            settings.rank_size_bytes,
            settings.hosts.get_rank_hosts(),
            settings.fill
        );
        let hosts = HostGroup::join_run(&settings.hosts, &mounts.all[0], options)?;
        let arguments = arguments.clone();
        let harness = Self {
            settings,
            mounts,
            hosts,
            raw_capacity_bytes,
            arguments,
            admin,
            cluster,
            deletes_root,
        };
        let mut roots = harness.mounts.all.iter().chain(&harness.mounts.savers);
        if let Some(root) = roots.find(|root| !root.is_dir()) {
            bail!(
                "{} does not exist; all mounts must show the same filesystem",
                root.display()
            );
        }
        if harness.arguments.emulated_drives
            && let Some(status) = harness.get_status()?
        {
            let expected_count = harness.settings.cluster.drive_count();
            ensure!(
                status.drives.len() == expected_count,
                "--emulated-drives needs the profile's {expected_count} data drives, but the \
                 cluster has {}",
                status.drives.len()
            );
        }
        Ok(harness)
    }

    pub fn require_admin(&self) -> Result<&Admin> {
        self.admin
            .as_ref()
            .context("this benchmark needs --config when it runs on existing mounts")
    }

    pub fn require_cluster(&self) -> Result<&LocalCluster> {
        self.cluster
            .as_ref()
            .context("faults need a cluster that the benchmark started, not --mount")
    }

    /// Returns `None` on existing mounts without `--config`.
    pub fn get_status(&self) -> Result<Option<ClusterStatus>> {
        (self.admin.as_ref())
            .map(|admin| admin.wait_for_status(STATUS_TIMEOUT, |_| true))
            .transpose()
    }

    fn has_profile_drives(&self) -> bool {
        self.cluster.is_some() || self.arguments.emulated_drives
    }

    fn has_timing_model(&self) -> bool {
        self.has_profile_drives() && self.settings.cluster.has_timing_model()
    }

    pub fn get_rates(&self) -> Option<Rates> {
        let options = &self.settings.cluster;
        let model = options.drive_model.get_timing_model(options.scale as u32)?;
        let drive = model.transfer_bytes_per_second;
        let link = LINK_BYTES_PER_SECOND / options.scale as f64;
        let cluster = options.node_count as f64 * link.min(options.drives_per_node as f64 * drive);
        self.has_profile_drives().then_some(Rates {
            drive,
            link,
            cluster,
        })
    }

    /// Runs `work` with the drives' timing model switched off.
    pub fn run_untimed<T>(&self, work: impl FnOnce() -> Result<T>) -> Result<T> {
        if !self.has_timing_model() {
            return work();
        }
        let admin = self.require_admin()?;
        let mut drive_count = 0;
        (self.hosts).run_once(|| {
            admin
                .set_drive_timing(false, 1)
                .map(|count| drive_count = count)
        })?;
        let result = work()?;
        self.hosts.run_once(|| {
            admin.set_drive_timing(true, drive_count)?;
            std::thread::sleep(STATUS_DELAY);
            Ok(())
        })?;
        Ok(result)
    }

    /// A background host's share of the file bytes that occupy `fraction` of the raw capacity.
    pub fn convert_to_file_bytes(&self, fraction: f64) -> u64 {
        let share = fraction / self.settings.hosts.get_background_hosts().len() as f64;
        (share * self.raw_capacity_bytes as f64 / RAW_BYTES_PER_BYTE) as u64
    }

    /// Fills and ages the cluster, or reuses the files of an earlier run. The fill level includes
    /// `retained_count` checkpoints. There is no dataset if the fill level is 0, and a host without background load has an empty one.
    pub fn prepare_data(
        &self,
        retained_count: usize,
    ) -> Result<(Option<Dataset>, CheckpointStore<'_>)> {
        let settings = &self.settings;
        let data = self.run_untimed(|| {
            let mut store =
                CheckpointStore::create(settings, &self.mounts, &self.hosts, retained_count)?;
            if settings.fill == 0.0 {
                return Ok((None, store));
            }
            if !settings.hosts.has_background_load() {
                store.save_placeholders()?;
                return Ok((Some(Dataset::default()), store));
            }
            let reserved_bytes =
                store.get_max_stored_bytes() / settings.hosts.get_background_hosts().len() as u64;
            let layout = Layout::new(
                settings,
                self.convert_to_file_bytes(settings.fill),
                reserved_bytes,
            )?;
            let dataset = Dataset::new(&layout, &settings.hosts);
            let mut manifest = self.load_or_create_files(&dataset, layout)?;
            store.save_placeholders()?;
            if manifest.age < settings.age {
                let start = Instant::now();
                let total_bytes = self
                    .convert_to_file_bytes((settings.age - manifest.age) * (1.0 - settings.fill));
                let progress = Progress::new("age", total_bytes);
                let (roots, thread_count) = (&self.mounts.all, settings.fill_thread_count);
                dataset.tree.churn_files(
                    ChurnDistribution::Skewed,
                    total_bytes,
                    roots,
                    thread_count,
                    &progress,
                )?;
                manifest.age = settings.age;
                self.save_manifest(&manifest)?;
                progress.print_line(&format!(
                    "aged by {} in {:.1?}",
                    format_bytes(total_bytes as f64),
                    start.elapsed()
                ));
            }
            self.wait_for_conversion()?;
            Ok((Some(dataset), store))
        })?;
        let drives_per_node = settings.cluster.drives_per_node;
        for index in 0..self.arguments.slow_drive_count {
            let fault = DriveFault::Slow {
                factor: SLOW_FACTOR,
            };
            self.require_admin()?.set_drive_fault(
                index / drives_per_node,
                index % drives_per_node,
                fault,
            )?;
        }
        Ok(data)
    }

    /// A fill at full speed leaves many small files in 1+2 staging. Under the timing model their
    /// conversion would load the drives for minutes.
    fn wait_for_conversion(&self) -> Result<()> {
        let mut previous_bytes = u64::MAX;
        while self.has_timing_model()
            && let Some(status) = self.get_status()?
            && status.live_raw_bytes < previous_bytes
        {
            previous_bytes = status.live_raw_bytes;
            std::thread::sleep(CONVERSION_POLL_INTERVAL);
        }
        Ok(())
    }

    fn get_manifest_path(&self) -> PathBuf {
        let name = self.settings.hosts.format_private_name("manifest");
        self.mounts.all[0].join(name).with_extension("json")
    }

    fn load_or_create_files(&self, dataset: &Dataset, layout: Layout) -> Result<Manifest> {
        let path = self.get_manifest_path();
        if path.try_exists()? {
            let manifest: Manifest = serde_json::from_slice(&fs::read(&path)?)
                .with_context(|| format!("cannot parse {}", path.display()))?;
            ensure!(
                manifest.layout == layout,
                "the existing files have {:?}, but these options need {layout:?}; \
                 repeat the earlier fill, capacity and checkpoint sizes, or use a new directory",
                manifest.layout
            );
            eprintln!(
                "reusing files that were aged by {} times the free space",
                manifest.age
            );
            return Ok(manifest);
        }
        for (name, files) in [("corpus", &dataset.corpus), ("churn tree", &dataset.tree)] {
            let start = Instant::now();
            files.create_files(&self.mounts.all, self.settings.fill_thread_count)?;
            let size = format_bytes(files.total_bytes() as f64);
            eprintln!(
                "wrote the {name}: {} files, {size}, in {:.1?}",
                files.count_files(),
                start.elapsed()
            );
        }
        let manifest = Manifest { layout, age: 0.0 };
        self.save_manifest(&manifest).map(|()| manifest)
    }

    fn save_manifest(&self, manifest: &Manifest) -> Result<()> {
        let path = self.get_manifest_path();
        let temporary_path = path.with_extension("tmp");
        fs::write(&temporary_path, serde_json::to_vec(manifest)?)
            .and_then(|()| fs::rename(&temporary_path, &path))
            .with_context(|| format!("cannot write {}", path.display()))
    }

    pub fn create_report(&self, benchmark: &str) -> Report {
        Report::new(
            benchmark,
            &self.settings,
            self.cluster.is_some(),
            self.has_profile_drives(),
            self.arguments.json,
        )
    }

    /// Verifies all stored files and the zone rules, and adds the cluster's state to `report`.
    pub fn verify_final_state(
        &self,
        dataset: Option<&Dataset>,
        store: &CheckpointStore,
        report: &mut Report,
    ) -> Result<()> {
        self.run_untimed(|| {
            store.verify_stored()?;
            let verified = dataset.filter(|_| !self.arguments.skip_final_verification);
            let file_sets = verified
                .into_iter()
                .flat_map(|dataset| [&dataset.corpus, &dataset.tree]);
            let mut verified_bytes = 0;
            for files in file_sets {
                files.verify_files(&self.mounts.all, self.settings.fill_thread_count)?;
                verified_bytes += files.total_bytes();
            }
            let verified_bytes: u64 = self.hosts.gather_values(verified_bytes)?.iter().sum();
            let size = format_bytes(verified_bytes as f64);
            report.add_row(
                "verified",
                format!("every byte read, the retained checkpoints and {size} of other files"),
            );
            report.add_field("final_verified_bytes", verified_bytes);
            Ok(())
        })?;
        if let Some(status) = self.get_status()? {
            let rejected_count = status.rejected_write_count;
            ensure!(
                rejected_count == 0,
                "rejected_write_count is {rejected_count}, expected 0"
            );
            let fill = status.get_fill();
            report.add_row(
                "cluster",
                format!(
                    "{}, {:.1}% full, rejected_write_count 0, at most {} open zones",
                    status.health,
                    100.0 * fill,
                    status.max_open_zone_count
                ),
            );
            report.add_field("final_fill", fill);
            report.add_field("rejected_write_count", rejected_count);
            report.add_field("max_open_zone_count", status.max_open_zone_count);
        }
        self.hosts.finish_run()
    }
}

impl Drop for Harness {
    fn drop(&mut self) {
        let root = &self.mounts.all[0];
        if self.deletes_root
            && let Err(error) = fs::remove_dir_all(root)
        {
            eprintln!("cannot delete {}: {error}", root.display());
        }
    }
}

/// An upper estimate of the host space that the sparse drive files will occupy.
pub fn estimate_space_bytes(settings: &Settings, extra_bytes: u64) -> u64 {
    let options = &settings.cluster;
    let capacity_bytes = options.raw_capacity_bytes() as f64;
    let used_fraction = settings.fill + settings.age * (1.0 - settings.fill);
    // Partly dead segments and three-copy staging add to the live data.
    let data_bytes =
        1.5 * (used_fraction * capacity_bytes + extra_bytes as f64 * RAW_BYTES_PER_BYTE);
    let metadata_bytes =
        (options.node_count as u64 * options.metadata_drive_size_bytes / 4).min(data_bytes as u64);
    data_bytes.min(capacity_bytes) as u64 + metadata_bytes
}

/// Free space of the filesystem that holds or will hold `directory`.
pub fn get_available_bytes(directory: &Path) -> Result<u64> {
    let directory = std::path::absolute(directory)?;
    let ancestor = directory
        .ancestors()
        .find(|path| path.exists())
        .unwrap_or(&directory);
    let statistics = rustix::fs::statvfs(ancestor)
        .with_context(|| format!("cannot inspect {}", ancestor.display()))?;
    let free_bytes = statistics.f_bavail * statistics.f_frsize;
    if !directory.starts_with(SHARED_MEMORY_DIRECTORY) {
        return Ok(free_bytes);
    }
    // The size of a tmpfs may exceed the memory that is left for it.
    let memory_bytes =
        (Meminfo::current()?.mem_available).context("/proc/meminfo has no MemAvailable")?;
    Ok(free_bytes.min(memory_bytes))
}

pub fn generate_directory_path(parent: &Path) -> PathBuf {
    parent.join(format!("shinglefs-{:08x}", rand::random::<u32>()))
}

fn start_cluster(
    binary: &Path,
    arguments: &SetupArguments,
    settings: &Settings,
    extra_bytes: u64,
) -> Result<LocalCluster> {
    let directory = (arguments.directory.clone())
        .unwrap_or_else(|| generate_directory_path(Path::new(SHARED_MEMORY_DIRECTORY)));
    if !LocalCluster::exists(&directory) {
        let (required_bytes, available_bytes) = (
            estimate_space_bytes(settings, extra_bytes),
            get_available_bytes(&directory)?,
        );
        ensure!(
            required_bytes <= available_bytes,
            "the drives need {}, but {} has {} available; choose another --dir, or reduce \
             --zones-per-drive, --fill or --rank-size",
            ByteSize(required_bytes),
            directory.display(),
            ByteSize(available_bytes)
        );
    }
    let options = settings.cluster.clone();
    eprintln!(
        "starting {} nodes and {} mounts in {}",
        options.node_count,
        options.mount_count,
        directory.display()
    );
    let cluster = LocalCluster::start(binary, &directory, options)?;
    if arguments.keep {
        cluster.keep_directory();
    }
    Ok(cluster)
}
