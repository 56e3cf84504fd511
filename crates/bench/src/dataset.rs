//! The data that fills the cluster: the corpus of large files and the churn tree.
//!
//! Invariants:
//! - Names and sizes are a function of the [`Layout`], so a later run can reuse the files.
//! - A replacement has the size of the file that it replaces, so churn holds the fill level.
//! - Neither its directory nor its creation time tells whether a file is frequently replaced.

use std::collections::HashMap;
use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::{Distribution, LogNormal};
use serde::{Deserialize, Serialize};

use crate::content::{FileSpec, VerifyingReader, create_directory, mix_bits};
use crate::hosts::HostArguments;
use crate::parallel::{Progress, StopFlag, for_each_index, run_threads};
use crate::settings::Settings;

const FILES_PER_DIRECTORY: usize = 512;
/// The standard deviation of the logarithm of a file's size.
const SIZE_SIGMA: f64 = 1.0;
/// One file in this many is frequently replaced under skewed churn.
const HOT_FILE_STRIDE: usize = 10;
const HOT_REPLACEMENT_PROBABILITY: f64 = 0.9;
/// The low half of a content seed is the generation, and the high half identifies the file.
const GENERATION_MASK: u64 = u32::MAX as u64;

/// A directory tree of files with known sizes and content.
#[derive(Default)]
pub struct FileSet {
    name: String,
    sizes_bytes: Vec<u64>,
    /// `None` for a file from an earlier run. Locked while the file is being replaced.
    generations: Vec<Mutex<Option<u32>>>,
}

impl FileSet {
    pub fn new(name: &str, sizes_bytes: Vec<u64>) -> Self {
        let generations = sizes_bytes.iter().map(|_| Mutex::new(None)).collect();
        Self {
            name: name.to_owned(),
            sizes_bytes,
            generations,
        }
    }

    pub fn count_files(&self) -> usize {
        self.sizes_bytes.len()
    }

    pub fn size_bytes(&self, index: usize) -> u64 {
        self.sizes_bytes[index]
    }

    pub fn total_bytes(&self) -> u64 {
        self.sizes_bytes.iter().sum()
    }

    fn directory_count(&self) -> usize {
        self.count_files().div_ceil(FILES_PER_DIRECTORY)
    }

    fn hash_file(&self, index: usize) -> u64 {
        let name_hash = self
            .name
            .bytes()
            .fold(0, |hash, byte| mix_bits(hash ^ u64::from(byte)));
        mix_bits(name_hash ^ index as u64)
    }

    /// Consecutive files are in different directories: the kernel serializes creates in one.
    fn get_directory_index(&self, index: usize) -> usize {
        (self.hash_file(index) % self.directory_count() as u64) as usize
    }

    fn get_spec(&self, root: &Path, index: usize, generation: u32) -> FileSpec {
        let directory = self.get_directory_index(index);
        FileSpec {
            path: root.join(format!("{}/{directory}/{index}", self.name)),
            seed: self.hash_file(index) & !GENERATION_MASK | u64::from(generation),
            size_bytes: self.sizes_bytes[index],
        }
    }

    /// Returns the file's current spec, and the mask of its seed's unknown bits.
    fn get_expected_content(&self, root: &Path, index: usize) -> (FileSpec, u64) {
        let generation = *self.generations[index].lock();
        let spec = self.get_spec(root, index, generation.unwrap_or(0));
        (spec, generation.map_or(GENERATION_MASK, |_| 0))
    }

    pub fn open_file(&self, root: &Path, index: usize) -> Result<VerifyingReader> {
        let (spec, unknown_seed_mask) = self.get_expected_content(root, index);
        VerifyingReader::open(spec, unknown_seed_mask)
    }

    pub fn replace_file(&self, root: &Path, index: usize) -> Result<()> {
        let mut generation = self.generations[index].lock();
        let next_generation = rand::random();
        self.get_spec(root, index, next_generation)
            .write_atomically()?;
        *generation = Some(next_generation);
        Ok(())
    }

    pub fn create_files(&self, roots: &[PathBuf], thread_count: usize) -> Result<()> {
        create_directory(&roots[0].join(&self.name))?;
        for_each_index(roots.len(), roots.len(), |_, root_index| {
            let directories = (root_index..self.directory_count()).step_by(roots.len());
            let root = roots[root_index].join(&self.name);
            directories
                .map(|directory| root.join(directory.to_string()))
                .try_for_each(|path| create_directory(&path))
        })?;
        self.for_each_file("write", roots, thread_count, |root, index| {
            let generation = rand::random();
            *self.generations[index].lock() = Some(generation);
            self.get_spec(root, index, generation).write()
        })
    }

    pub fn verify_files(&self, roots: &[PathBuf], thread_count: usize) -> Result<()> {
        // Each directory is read through another mount than the one that filled it.
        let mut roots = roots.to_vec();
        roots.rotate_left(1);
        // Each directory is opened once, because every walk of a whole path loads the root's shard.
        let directories = Mutex::new(HashMap::<PathBuf, Arc<File>>::new());
        let open_directory = |path: &Path| {
            if let Some(directory) = directories.lock().get(path) {
                return anyhow::Ok(directory.clone());
            }
            let directory =
                File::open(path).with_context(|| format!("cannot open {}", path.display()))?;
            let directory = Arc::new(directory);
            directories.lock().insert(path.into(), directory.clone());
            Ok(directory)
        };
        self.for_each_file("verify", &roots, thread_count, |root, index| {
            let (spec, unknown_seed_mask) = self.get_expected_content(root, index);
            let parent = open_directory(spec.path.parent().expect("a file has a directory"))?;
            VerifyingReader::open_in_directory(&parent, spec, unknown_seed_mask)?.verify_to_end()
        })
    }

    /// Gives each directory to the mount that created it, and to several only if mounts are left.
    /// A mount that wrote one file at a time to every shard would lease a segment for each file.
    fn for_each_file(
        &self,
        action: &str,
        roots: &[PathBuf],
        thread_count: usize,
        work: impl Fn(&Path, usize) -> Result<()> + Sync,
    ) -> Result<()> {
        let progress = Progress::new(&format!("{action} {}", self.name), self.total_bytes());
        for_each_index(self.count_files(), thread_count, |thread, index| {
            let offset =
                thread % roots.len().div_ceil(self.directory_count()) * self.directory_count();
            work(
                &roots[(self.get_directory_index(index) + offset) % roots.len()],
                index,
            )?;
            progress.add_bytes(self.sizes_bytes[index]);
            Ok(())
        })
    }

    pub fn choose_file(&self, distribution: ChurnDistribution, random: &mut impl Rng) -> usize {
        let hot_count = self.count_files().div_ceil(HOT_FILE_STRIDE);
        let cold_count = self.count_files() - hot_count;
        match distribution {
            ChurnDistribution::Uniform => random.random_range(0..self.count_files()),
            _ if cold_count == 0 || random.random_bool(HOT_REPLACEMENT_PROBABILITY) => {
                random.random_range(0..hot_count) * HOT_FILE_STRIDE
            }
            ChurnDistribution::Skewed => {
                let cold_index = random.random_range(0..cold_count);
                cold_index + cold_index / (HOT_FILE_STRIDE - 1) + 1
            }
        }
    }

    /// Replaces files at full speed until `total_bytes` are written.
    pub fn churn_files(
        &self,
        distribution: ChurnDistribution,
        total_bytes: u64,
        roots: &[PathBuf],
        thread_count: usize,
        progress: &Progress,
    ) -> Result<()> {
        let (started_bytes, stop) = (AtomicU64::new(0), StopFlag::default());
        let run_worker = |thread: usize| {
            loop {
                let index = self.choose_file(distribution, &mut rand::rng());
                let size_bytes = self.sizes_bytes[index];
                if stop.is_set() || started_bytes.fetch_add(size_bytes, Relaxed) >= total_bytes {
                    return Ok(());
                }
                self.replace_file(&roots[thread % roots.len()], index)?;
                progress.add_bytes(size_bytes);
            }
        };
        run_threads(thread_count, &stop, run_worker).map(drop)
    }
}

#[derive(Clone, Copy, Debug)]
pub enum ChurnDistribution {
    /// 90% of the replacements hit 10% of the files.
    Skewed,
    Uniform,
}

/// The parameters that determine every name and size of a [`Dataset`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Layout {
    large_file_count: u64,
    large_file_size_bytes: u64,
    tree_bytes: u64,
    mean_file_size_bytes: u64,
}

impl Layout {
    /// Divides `live_bytes` between the corpus (a tenth), `reserved_bytes` and the churn tree.
    pub fn new(settings: &Settings, live_bytes: u64, reserved_bytes: u64) -> Result<Self> {
        let corpus_bytes = live_bytes / 10;
        // With two files per reader, no reader finds its file in a cache that another one filled.
        let large_file_count =
            (corpus_bytes / settings.large_file_size_bytes).max(2 * settings.reader_count as u64);
        let large_file_size_bytes = corpus_bytes / large_file_count;
        ensure!(
            large_file_size_bytes >= 8 && 2 * corpus_bytes + reserved_bytes <= live_bytes,
            "--fill {} allows {live_bytes} live bytes, too few for a corpus, a churn tree and \
             {reserved_bytes} bytes of retained checkpoints",
            settings.fill
        );
        Ok(Self {
            large_file_count,
            large_file_size_bytes,
            tree_bytes: live_bytes - corpus_bytes - reserved_bytes,
            mean_file_size_bytes: settings.mean_file_size_bytes,
        })
    }
}

#[derive(Default)]
pub struct Dataset {
    pub corpus: FileSet,
    pub tree: FileSet,
}

impl Dataset {
    pub fn new(layout: &Layout, hosts: &HostArguments) -> Self {
        let mu = (layout.mean_file_size_bytes as f64).ln() - SIZE_SIGMA * SIZE_SIGMA / 2.0;
        let distribution = LogNormal::new(mu, SIZE_SIGMA).expect("SIZE_SIGMA is finite");
        let mut random = ChaCha8Rng::seed_from_u64(0);
        let (mut sizes_bytes, mut total_bytes) = (Vec::new(), 0);
        while total_bytes < layout.tree_bytes {
            // A file holds at least its seed.
            let size_bytes = (distribution.sample(&mut random) as u64).max(8);
            sizes_bytes.push(size_bytes);
            total_bytes += size_bytes;
        }
        let large_sizes_bytes =
            vec![layout.large_file_size_bytes; layout.large_file_count as usize];
        Self {
            corpus: FileSet::new(&hosts.format_private_name("corpus"), large_sizes_bytes),
            tree: FileSet::new(&hosts.format_private_name("tree"), sizes_bytes),
        }
    }
}

#[cfg(test)]
mod tests {
    use rustix::fs::inotify;

    use super::*;
    use crate::settings::{Profile, SetupArguments};

    #[test]
    fn skewed_churn_sends_nine_tenths_to_one_tenth_and_reaches_every_file() {
        let files = FileSet::new("tree", vec![8; 205]);
        let mut random = ChaCha8Rng::seed_from_u64(1);
        let mut counts = [0; 205];
        for _ in 0..100_000 {
            counts[files.choose_file(ChurnDistribution::Skewed, &mut random)] += 1;
        }
        let hot_count: u32 = counts.iter().step_by(10).sum();
        assert!(
            (89_500..90_500).contains(&hot_count),
            "hot_count={hot_count}"
        );
        assert!(counts.iter().all(|&count| count > 0));
    }

    #[test]
    fn verification_opens_each_directory_once_and_reports_wrong_bytes() {
        let root = tempfile::tempdir().unwrap();
        let roots = [root.path().to_owned()];
        let files = FileSet::new("tree", vec![16; FILES_PER_DIRECTORY + 1]);
        create_directory(&roots[0].join("tree")).unwrap();
        for directory in ["tree/0", "tree/1"] {
            create_directory(&roots[0].join(directory)).unwrap();
        }
        let list_specs =
            || (0..files.count_files()).map(|index| files.get_spec(&roots[0], index, 0));
        for spec in list_specs() {
            std::fs::write(&spec.path, spec.generate_content()).unwrap();
        }
        files.verify_files(&roots, 4).unwrap();
        let watcher = inotify::init(inotify::CreateFlags::NONBLOCK).unwrap();
        let flags = inotify::WatchFlags::OPEN | inotify::WatchFlags::CLOSE_NOWRITE;
        inotify::add_watch(&watcher, roots[0].join("tree"), flags).unwrap();
        files.verify_files(&roots, 1).unwrap();
        let mut buffer = [std::mem::MaybeUninit::uninit(); 4096];
        let mut events = inotify::Reader::new(&watcher, &mut buffer);
        let event_count = std::iter::from_fn(|| events.next().ok().map(drop)).count();
        assert_eq!(event_count, 4, "each directory is opened and closed once");
        for spec in list_specs().take(8) {
            let mut content = spec.generate_content();
            content[15] ^= 1;
            std::fs::write(&spec.path, content).unwrap();
            let error = files.verify_files(&roots, 4).unwrap_err().to_string();
            let expected = format!("wrong data in {} at offset 15", spec.path.display());
            assert!(error.starts_with(&expected), "{error}");
            std::fs::write(&spec.path, spec.generate_content()).unwrap();
        }
    }

    #[test]
    fn dataset_has_expected_total_and_mean_size() {
        let settings = Settings::new(&SetupArguments::default(), Profile::ModelSmall).unwrap();
        let layout = Layout::new(&settings, 10_000_000_000, 1_000_000_000).unwrap();
        let dataset = Dataset::new(&layout, &settings.hosts);
        assert!(dataset.corpus.total_bytes().abs_diff(1_000_000_000) < 1000);
        assert!(dataset.tree.total_bytes().abs_diff(8_000_000_000) < 10_000_000);
        let mean_bytes = dataset.tree.total_bytes() / dataset.tree.count_files() as u64;
        assert!(
            mean_bytes.abs_diff(3_000_000 / 64) < 500,
            "mean_bytes={mean_bytes}"
        );
    }
}
