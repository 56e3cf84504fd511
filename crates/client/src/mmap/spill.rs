//! An unnamed file on the host for user data that exceeds a memory limit.
//!
//! Invariant: the host's disk receives only ciphertext. Each file has a random key, which exists only in
//! the mount's memory, so its blocks are useless to anyone who reads them, also after a crash.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};

use ring::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, Tag, UnboundKey};
use ring::rand::{SecureRandom, SystemRandom};

pub struct SpillFile {
    file: File,
    key: LessSafeKey,
    next_nonce: AtomicU64,
}

/// What decrypts and authenticates one record.
pub struct RecordSeal {
    nonce: u64,
    tag: Tag,
}

fn to_nonce(number: u64) -> Nonce {
    let mut bytes = [0; NONCE_LEN];
    bytes[..size_of::<u64>()].copy_from_slice(&number.to_le_bytes());
    Nonce::assume_unique_for_key(bytes)
}

impl SpillFile {
    pub fn create(directory: &Path) -> io::Result<Self> {
        let mut secret = [0; 32];
        (SystemRandom::new().fill(&mut secret))
            .map_err(|_| io::Error::other("cannot generate the key of a spill file"))?;
        let key = UnboundKey::new(&AES_256_GCM, &secret).expect("the secret has 256 bits");
        Ok(Self {
            file: tempfile::tempfile_in(directory)?,
            key: LessSafeKey::new(key),
            next_nonce: AtomicU64::new(0),
        })
    }

    /// Writes `data` at `offset`, as records of `record_bytes` that can be read separately.
    pub fn write_records(
        &self,
        offset: u64,
        data: &[u8],
        record_bytes: usize,
    ) -> io::Result<Vec<RecordSeal>> {
        let mut ciphertext = data.to_vec();
        let seal_record = |record| {
            let nonce = self.next_nonce.fetch_add(1, Ordering::Relaxed);
            let tag = (self.key).seal_in_place_separate_tag(to_nonce(nonce), Aad::empty(), record);
            let tag = tag.expect("a record is shorter than 64 GiB");
            RecordSeal { nonce, tag }
        };
        let seals = Vec::from_iter(ciphertext.chunks_mut(record_bytes).map(seal_record));
        self.file.write_all_at(&ciphertext, offset)?;
        Ok(seals)
    }

    /// Fails if the file no longer has the bytes that were written.
    pub fn read_record(&self, offset: u64, seal: &RecordSeal, record: &mut [u8]) -> io::Result<()> {
        self.file.read_exact_at(record, offset)?;
        let nonce = to_nonce(seal.nonce);
        match (self.key).open_in_place_separate_tag(nonce, Aad::empty(), seal.tag, record, 0..) {
            Ok(_) => Ok(()),
            Err(_) => Err(io::Error::other(format!(
                "the record at offset {offset} of a spill file is corrupt"
            ))),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RECORD: &[u8; 32] = b"the weights of a private model. ";

    #[test]
    fn equal_records_differ_on_disk_and_return_intact() {
        let spill = SpillFile::create(&std::env::temp_dir()).unwrap();
        let seals = spill.write_records(0, &RECORD.repeat(2), 32).unwrap();
        let (mut stored, mut actual) = ([[0; 32]; 2], [0; 32]);
        (spill.file.read_exact_at(stored.as_flattened_mut(), 0)).unwrap();
        assert!(stored[0] != stored[1] && !stored.contains(RECORD));
        spill.read_record(32, &seals[1], &mut actual).unwrap();
        assert_eq!(actual, *RECORD);
    }

    #[test]
    fn read_fails_after_record_was_overwritten() {
        let spill = SpillFile::create(&std::env::temp_dir()).unwrap();
        let seals = spill.write_records(0, RECORD, 32).unwrap();
        spill.file.write_all_at(&[0; 16], 8).unwrap();
        assert!(spill.read_record(0, &seals[0], &mut [0; 32]).is_err());
    }
}
