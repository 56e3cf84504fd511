//! File content that is generated from a seed, and the POSIX calls that write and verify it.
//!
//! The content is a function of the seed and the offset, so data from another file, another
//! generation or another offset is detected without a stored copy.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::os::fd::AsFd;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use rustix::fs::{Advice, CWD, Mode, OFlags, fadvise, openat};
use rustix::io::retry_on_intr;

/// Size of the reads and writes of fill, churn and verification.
pub const TRANSFER_SIZE_BYTES: usize = 1 << 20;
pub const WORD_BYTES: usize = size_of::<u64>();
/// Odd, so the words of one file are distinct.
const WORD_INCREMENT: u64 = 0xd1b5_4a32_d192_ed03;

/// A bijective integer hash.
pub fn mix_bits(value: u64) -> u64 {
    let value = (value ^ (value >> 31) ^ 1).wrapping_mul(0xc2b2_ae3d_27d4_eb4f);
    let value = (value ^ (value >> 29)).wrapping_mul(0x1656_67b1_9e37_79f9);
    value ^ (value >> 32)
}

/// Fills `buffer` with the content at `offset_bytes`, which is a multiple of 8.
/// The first word of a file is its seed.
fn generate_content(seed: u64, offset_bytes: u64, buffer: &mut [u8]) {
    assert_eq!(offset_bytes % WORD_BYTES as u64, 0);
    let increment = WORD_INCREMENT ^ (mix_bits(seed) << 1);
    let mut word = seed.wrapping_add((offset_bytes / WORD_BYTES as u64).wrapping_mul(increment));
    let (words, tail) = buffer.as_chunks_mut::<WORD_BYTES>();
    for bytes in words {
        *bytes = word.to_le_bytes();
        word = word.wrapping_add(increment);
    }
    tail.copy_from_slice(&word.to_le_bytes()[..tail.len()]);
}

/// A file's path on one mount and its expected content.
pub struct FileSpec {
    pub path: PathBuf,
    pub seed: u64,
    pub size_bytes: u64,
}

impl FileSpec {
    pub fn generate_content(&self) -> Vec<u8> {
        let mut content = vec![0; self.size_bytes as usize];
        generate_content(self.seed, 0, &mut content);
        content
    }

    /// Creates and fsyncs the file.
    pub fn write(&self) -> Result<()> {
        self.write_to(&self.path)
    }

    /// Replaces the file atomically, so an interrupted run leaves a complete generation.
    pub fn write_atomically(&self) -> Result<()> {
        let temporary_path = self.path.with_extension("tmp");
        self.write_to(&temporary_path)?;
        fs::rename(&temporary_path, &self.path)
            .with_context(|| format!("cannot rename {}", temporary_path.display()))
    }

    fn write_to(&self, path: &Path) -> Result<()> {
        let write_content = || {
            let mut file = File::create(path)?;
            let mut buffer = vec![0; TRANSFER_SIZE_BYTES.min(self.size_bytes as usize)];
            for offset_bytes in (0..self.size_bytes).step_by(TRANSFER_SIZE_BYTES) {
                buffer.truncate((self.size_bytes - offset_bytes) as usize);
                generate_content(self.seed, offset_bytes, &mut buffer);
                file.write_all(&buffer)?;
            }
            file.sync_all()
        };
        write_content().with_context(|| format!("cannot write {}", path.display()))
    }

    /// Opens the file and evicts it from this mount's page cache.
    pub fn open_cold(&self) -> Result<File> {
        self.open_cold_at(CWD, &self.path)
    }

    /// `relative_path` leads from `directory` to the file.
    fn open_cold_at(&self, directory: impl AsFd, relative_path: &Path) -> Result<File> {
        let open_file = || -> io::Result<File> {
            let flags = OFlags::RDONLY | OFlags::CLOEXEC;
            let descriptor =
                retry_on_intr(|| openat(&directory, relative_path, flags, Mode::empty()))?;
            let file = File::from(descriptor);
            fadvise(&file, 0, None, Advice::DontNeed)?;
            Ok(file)
        };
        open_file().with_context(|| format!("cannot open {}", self.path.display()))
    }

    /// Compares `bytes` with the expected content at `offset_bytes`.
    pub fn verify_bytes(&self, offset_bytes: u64, bytes: &[u8]) -> Result<()> {
        let mut expected = [0; 4096];
        for (chunk, offset_bytes) in bytes.chunks(4096).zip((offset_bytes..).step_by(4096)) {
            let expected = &mut expected[..chunk.len()];
            generate_content(self.seed, offset_bytes, expected);
            if chunk != expected {
                let index = chunk
                    .iter()
                    .zip(&*expected)
                    .take_while(|(left, right)| left == right)
                    .count();
                bail!(
                    "wrong data in {} at offset {}: read {:#04x}, expected {:#04x}",
                    self.path.display(),
                    offset_bytes + index as u64,
                    chunk[index],
                    expected[index]
                );
            }
        }
        Ok(())
    }

    pub fn verify_size(&self, size_bytes: u64) -> Result<()> {
        let (path, expected_bytes) = (self.path.display(), self.size_bytes);
        ensure!(
            size_bytes == expected_bytes,
            "wrong size of {path}: read {size_bytes} bytes, expected {expected_bytes}"
        );
        Ok(())
    }
}

/// Reads a file sequentially from a cold page cache, and verifies its content and size.
pub struct VerifyingReader {
    spec: FileSpec,
    /// Bits of the seed that are taken from the file's first word.
    unknown_seed_mask: u64,
    file: File,
    offset_bytes: u64,
}

impl VerifyingReader {
    pub fn open(spec: FileSpec, unknown_seed_mask: u64) -> Result<Self> {
        Ok(Self::new(spec.open_cold()?, spec, unknown_seed_mask))
    }

    /// Looks up only the file's name in `parent`, which is the open directory of `spec.path`.
    pub fn open_in_directory(
        parent: &File,
        spec: FileSpec,
        unknown_seed_mask: u64,
    ) -> Result<Self> {
        let name = spec.path.file_name().expect("a file has a name");
        let file = spec.open_cold_at(parent, Path::new(name))?;
        Ok(Self::new(file, spec, unknown_seed_mask))
    }

    fn new(file: File, spec: FileSpec, unknown_seed_mask: u64) -> Self {
        Self {
            spec,
            unknown_seed_mask,
            file,
            offset_bytes: 0,
        }
    }

    pub fn remaining_bytes(&self) -> u64 {
        self.spec.size_bytes - self.offset_bytes
    }

    /// Reads and verifies the next `buffer.len()` bytes or the rest of the file; returns the count.
    pub fn read_chunk(&mut self, buffer: &mut [u8]) -> Result<u64> {
        // The last read asks for one extra byte, to detect a file that is too long.
        let expected_bytes = buffer.len().min(self.remaining_bytes() as usize);
        let requested_bytes = buffer.len().min(expected_bytes + 1);
        let mut read_bytes = 0;
        while read_bytes < expected_bytes {
            match self.file.read(&mut buffer[read_bytes..requested_bytes]) {
                Ok(0) => break,
                Ok(length_bytes) => read_bytes += length_bytes,
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                Err(error) => bail!(
                    "cannot read {} at offset {}: {error}",
                    self.spec.path.display(),
                    self.offset_bytes
                ),
            }
        }
        if read_bytes != expected_bytes {
            self.spec
                .verify_size(self.offset_bytes + read_bytes as u64)?;
        }
        if let (0, Some(word)) = (self.offset_bytes, buffer[..read_bytes].first_chunk()) {
            self.spec.seed ^= (self.spec.seed ^ u64::from_le_bytes(*word)) & self.unknown_seed_mask;
        }
        self.spec
            .verify_bytes(self.offset_bytes, &buffer[..read_bytes])?;
        self.offset_bytes += read_bytes as u64;
        if self.remaining_bytes() == 0 && requested_bytes == expected_bytes {
            self.spec.verify_size(self.file.metadata()?.len())?;
        }
        Ok(read_bytes as u64)
    }

    pub fn disable_readahead(&self) -> Result<()> {
        Ok(fadvise(&self.file, 0, None, Advice::Random)?)
    }

    /// Reads and verifies bytes anywhere. The first word must have been read.
    pub fn read_at(&self, offset_bytes: u64, buffer: &mut [u8]) -> Result<()> {
        (self.file.read_exact_at(buffer, offset_bytes)).with_context(|| {
            format!(
                "cannot read {} at offset {offset_bytes}",
                self.spec.path.display()
            )
        })?;
        self.spec.verify_bytes(offset_bytes, buffer)
    }

    pub fn verify_to_end(mut self) -> Result<()> {
        let mut buffer = vec![0; TRANSFER_SIZE_BYTES.min(self.spec.size_bytes as usize + 1)];
        while self.remaining_bytes() > 0 {
            self.read_chunk(&mut buffer)?;
        }
        Ok(())
    }
}

/// Creates one directory, unless it exists. It never creates parents, which would write into the
/// mount point's own directory after an unmount.
pub fn create_directory(path: &Path) -> Result<()> {
    match fs::create_dir(path) {
        Err(error) if error.kind() != io::ErrorKind::AlreadyExists => {
            Err(error).with_context(|| format!("cannot create {}", path.display()))
        }
        _ => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn verification_detects_wrong_content_and_size() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("file");
        for size_bytes in [
            4099,
            TRANSFER_SIZE_BYTES as u64,
            TRANSFER_SIZE_BYTES as u64 + 13,
        ] {
            let create_spec = |seed| FileSpec {
                path: path.clone(),
                seed,
                size_bytes,
            };
            let verify_file =
                |seed, mask| VerifyingReader::open(create_spec(seed), mask)?.verify_to_end();
            create_spec(0x105).write_atomically().unwrap();
            verify_file(0x105, 0).unwrap();
            verify_file(0x100, 0xff).unwrap();
            assert!(verify_file(0x104, 0).is_err());
            assert!(verify_file(0x205, 0xff).is_err());

            let content = create_spec(0x105).generate_content();
            let mut flipped = content.clone();
            *flipped.last_mut().unwrap() ^= 1;
            let mut shifted = content.clone();
            shifted.copy_within(8..16, 16);
            let extended = [&content[..], &[0]].concat();
            for (bytes, expected) in [
                (&flipped[..], format!("at offset {}:", size_bytes - 1)),
                (&shifted, "at offset 16:".to_owned()),
                (&content[..content.len() - 1], "wrong size".to_owned()),
                (&extended, "wrong size".to_owned()),
            ] {
                fs::write(&path, bytes).unwrap();
                let message = verify_file(0x105, 0).unwrap_err().to_string();
                assert!(message.contains(&expected), "{message}");
            }
        }
    }
}
