//! The names and content of one checkpoint's files, and the POSIX calls that ranks make on them.

use std::fs::{self, File};
use std::io::{self, Seek, SeekFrom, Write};
use std::ops::Range;
use std::os::unix::fs::{FileExt, OpenOptionsExt, symlink};
use std::path::{Path, PathBuf};
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use rustix::fs::{OFlags, XattrFlags, fsetxattr};
use shinglefs_protocol::file::LINK_XATTR;

use crate::content::{FileSpec, TRANSFER_SIZE_BYTES, WORD_BYTES, mix_bits};
use crate::shape::{Publication, Rank, Workload};

pub const DIRECTORY_NAME: &str = "checkpoints";
const SHARED_FILE_NAME: &str = "all-ranks";
const LATEST_LINK_NAME: &str = "latest";

#[derive(Clone, Copy)]
pub struct RankId {
    pub job: usize,
    /// Within the job.
    pub index: usize,
}

pub struct Checkpoint {
    /// Numbers below 1 are placeholders for the checkpoints of an earlier job.
    pub number: i64,
    pub seed: u64,
    pub workload: Workload,
}

impl Checkpoint {
    pub fn get_rank(&self, id: RankId) -> &Rank {
        &self.workload.jobs[id.job].ranks[id.index]
    }

    pub fn list_ranks(&self) -> impl Iterator<Item = RankId> {
        (self.workload.jobs.iter().enumerate())
            .flat_map(|(job, info)| (0..info.ranks.len()).map(move |index| RankId { job, index }))
    }

    pub fn get_directory(&self, root: &Path, job: usize) -> PathBuf {
        let path = format!("{DIRECTORY_NAME}/step{:+05}", self.number);
        root.join(match job {
            0 => path,
            _ => format!("{path}-job{job}"),
        })
    }

    /// The directory of `job` until its publication.
    pub fn get_save_directory(&self, root: &Path, job: usize) -> PathBuf {
        let directory = self.get_directory(root, job);
        match self.workload.jobs[job].publication {
            Publication::Directory => directory.with_extension("tmp"),
            _ => directory,
        }
    }

    /// Lists what rank `id` writes into `directory`, in order.
    pub fn list_parts(&self, directory: &Path, id: RankId) -> Vec<FilePart> {
        let job = &self.workload.jobs[id.job];
        let (size_bytes, file_count) = (self.get_rank(id).size_bytes, job.files_per_rank as u64);
        let is_shared = job.publication == Publication::SharedFile;
        let create_part = |file: u64| {
            let size_bytes = size_bytes * (file + 1) / file_count - size_bytes * file / file_count;
            let (name, offset_bytes, file_size_bytes) = match file_count {
                _ if is_shared => (
                    SHARED_FILE_NAME.to_owned(),
                    (job.ranks[..id.index].iter().map(|rank| rank.size_bytes)).sum(),
                    job.size_bytes(),
                ),
                1 => (format!("rank-{:05}", id.index), 0, size_bytes),
                _ => (format!("rank-{:05}-{file:02}", id.index), 0, size_bytes),
            };
            let identity = [self.number as u64, id.job as u64, id.index as u64, file];
            FilePart {
                spec: FileSpec {
                    path: directory.join(name),
                    seed: (identity.iter()).fold(self.seed, |hash, value| mix_bits(hash ^ value)),
                    size_bytes,
                },
                offset_bytes,
                file_size_bytes,
                publication: job.publication,
            }
        };
        (0..file_count).map(create_part).collect()
    }

    /// Lists what rank `id` restores: one of `slice_count` slices from each of as many ranks.
    /// Together the ranks of a job read every byte once.
    pub fn list_slices(
        &self,
        root: &Path,
        id: RankId,
        slice_count: usize,
    ) -> Vec<(FilePart, Range<u64>)> {
        let directory = self.get_directory(root, id.job);
        let rank_count = self.workload.jobs[id.job].ranks.len();
        let mut slices = Vec::new();
        for slice in 0..slice_count {
            let index = (id.index + slice * rank_count.div_ceil(slice_count)) % rank_count;
            for part in self.list_parts(&directory, RankId { index, ..id }) {
                let size_bytes = part.spec.size_bytes;
                let [start, end] = [slice, slice + 1].map(|boundary| {
                    let offset_bytes = size_bytes * boundary as u64 / slice_count as u64;
                    size_bytes.min(offset_bytes.next_multiple_of(WORD_BYTES as u64))
                });
                slices.push((part, start..end));
            }
        }
        slices
    }

    pub fn needs_publication(&self) -> bool {
        (self.workload.jobs.iter()).any(|job| {
            matches!(
                job.publication,
                Publication::Directory | Publication::SharedFile
            )
        })
    }

    /// Makes the renames that follow the last rank's save.
    pub fn publish_jobs(&self, root: &Path) -> io::Result<()> {
        for (index, job) in self.workload.jobs.iter().enumerate() {
            let directory = self.get_directory(root, index);
            match job.publication {
                Publication::RankFiles | Publication::UnnamedFiles => {}
                Publication::SharedFile => rename_temporary(&directory.join(SHARED_FILE_NAME))?,
                Publication::Directory => {
                    rename_temporary(&directory)?;
                    let link = directory.with_file_name(LATEST_LINK_NAME);
                    let name = directory.file_name().expect("the path ends in a name");
                    symlink(name, link.with_extension("tmp"))?;
                    rename_temporary(&link)?;
                }
            }
        }
        Ok(())
    }

    /// Deletes the files of rank `id`. A shared file belongs to rank 0.
    pub fn delete_files(&self, root: &Path, id: RankId) -> Result<()> {
        let parts = self.list_parts(&self.get_directory(root, id.job), id);
        (parts
            .iter()
            .filter(|part| !part.is_shared() || id.index == 0))
        .try_for_each(|part| {
            let path = &part.spec.path;
            fs::remove_file(path).with_context(|| format!("cannot delete {}", path.display()))
        })
    }
}

fn rename_temporary(path: &Path) -> io::Result<()> {
    fs::rename(path.with_extension("tmp"), path)
}

/// The bytes that one rank writes into one file. Ranges are relative to `offset_bytes`.
pub struct FilePart {
    pub spec: FileSpec,
    offset_bytes: u64,
    file_size_bytes: u64,
    publication: Publication,
}

impl From<FileSpec> for FilePart {
    fn from(spec: FileSpec) -> Self {
        Self {
            offset_bytes: 0,
            file_size_bytes: spec.size_bytes,
            publication: Publication::RankFiles,
            spec,
        }
    }
}

impl FilePart {
    fn is_shared(&self) -> bool {
        self.publication == Publication::SharedFile
    }

    fn create_file(&self) -> io::Result<File> {
        let (path, mut options) = (&self.spec.path, File::options());
        if self.publication == Publication::UnnamedFiles {
            (options
                .write(true)
                .custom_flags(OFlags::TMPFILE.bits() as i32))
            .open(path.parent().expect("the path has a directory"))
        } else {
            (options.write(true).create(true).truncate(false))
                .create_new(!self.is_shared())
                .open(path.with_extension("tmp"))
        }
    }

    /// Returns the seconds from `start` to the end of create, write, fsync and rename.
    pub fn save_content(
        &self,
        content: &[u8],
        write_size_bytes: usize,
        start: Instant,
    ) -> io::Result<[f64; 4]> {
        let get_seconds = || start.elapsed().as_secs_f64();
        let mut file = self.create_file()?;
        let create_seconds = get_seconds();
        file.seek(SeekFrom::Start(self.offset_bytes))?;
        (content.chunks(write_size_bytes)).try_for_each(|chunk| file.write_all(chunk))?;
        let write_seconds = get_seconds();
        file.sync_all()?;
        let fsync_seconds = get_seconds();
        if self.publication == Publication::UnnamedFiles {
            let name = self.spec.path.file_name().expect("the path ends in a name");
            fsetxattr(
                &file,
                LINK_XATTR,
                name.as_encoded_bytes(),
                XattrFlags::empty(),
            )?;
        }
        drop(file);
        if matches!(
            self.publication,
            Publication::RankFiles | Publication::Directory
        ) {
            rename_temporary(&self.spec.path)?;
        }
        Ok([create_seconds, write_seconds, fsync_seconds, get_seconds()])
    }

    /// Opens the file and fills `content` from `start_bytes` on.
    pub fn load_content(
        &self,
        start_bytes: u64,
        content: &mut [u8],
        read_size_bytes: usize,
    ) -> Result<()> {
        let path = &self.spec.path;
        let file = File::open(path).with_context(|| format!("cannot open {}", path.display()))?;
        (content.chunks_mut(read_size_bytes))
            .zip((start_bytes..).step_by(read_size_bytes))
            .try_for_each(|(chunk, start_bytes)| self.read_chunk(&file, start_bytes, chunk))
    }

    fn read_chunk(&self, file: &File, start_bytes: u64, chunk: &mut [u8]) -> Result<()> {
        let (path, offset_bytes) = (self.spec.path.display(), self.offset_bytes + start_bytes);
        (file.read_exact_at(chunk, offset_bytes))
            .with_context(|| format!("cannot read {path} at offset {offset_bytes}"))
    }

    pub fn verify_file_size(&self) -> Result<()> {
        let (path, expected_bytes) = (&self.spec.path, self.file_size_bytes);
        let size_bytes = path.metadata()?.len();
        ensure!(
            size_bytes == expected_bytes,
            "{} has {size_bytes} bytes, expected {expected_bytes}",
            path.display()
        );
        Ok(())
    }

    pub fn verify_content(&self) -> Result<()> {
        let (file, size_bytes) = (self.spec.open_cold()?, self.spec.size_bytes);
        let mut buffer = vec![0; TRANSFER_SIZE_BYTES.min(size_bytes as usize)];
        for start_bytes in (0..size_bytes).step_by(TRANSFER_SIZE_BYTES) {
            buffer.truncate((size_bytes - start_bytes) as usize);
            self.read_chunk(&file, start_bytes, &mut buffer)?;
            self.spec.verify_bytes(start_bytes, &buffer)?;
        }
        self.verify_file_size()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;
    use crate::settings::{Profile, Settings, SetupArguments};
    use crate::shape::Shape;

    #[test]
    fn slices_cover_every_byte_once() {
        let settings = Settings::new(&SetupArguments::default(), Profile::ModelSmall).unwrap();
        for (shape, slice_count) in [
            (Shape::SharedFile, 1),
            (Shape::Random, 3),
            (Shape::Narrow, 11),
        ] {
            let checkpoint = Checkpoint {
                number: 1,
                seed: 0,
                workload: Workload::new(shape, &settings, 1),
            };
            let mut ranges: Vec<_> = (checkpoint.list_ranks())
                .flat_map(|id| checkpoint.list_slices(Path::new("/"), id, slice_count))
                .map(|(part, range)| {
                    let offset_bytes = part.offset_bytes;
                    (
                        offset_bytes + range.start,
                        offset_bytes + range.end,
                        part.spec.path,
                    )
                })
                .collect();
            ranges.sort();
            let mut ends = BTreeMap::new();
            for (start, end, path) in ranges {
                assert_eq!(ends.insert(path, end).unwrap_or(0), start, "{shape}");
            }
            assert_eq!(ends.values().sum::<u64>(), checkpoint.workload.size_bytes());
        }
    }
}
