//! A self-describing record in one block: the format of drive labels, zone headers and the
//! emulator's file header.
//!
//! Layout: 8 bytes of magic, the format version (`u16`), the body length (`u16`), the MessagePack
//! body, zeros, and a CRC32C of everything before it. Integers are little-endian.

use bytes::{Buf, BufMut, Bytes};
use serde::Serialize;
use serde::de::DeserializeOwned;
use shinglefs_protocol::{BLOCK_SIZE_BYTES, FORMAT_VERSION, codec};

const CHECKSUM_OFFSET: usize = BLOCK_SIZE_BYTES - size_of::<u32>();

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RecordError {
    #[error("the block does not start with the expected magic number")]
    WrongMagic,
    #[error("the block is corrupt")]
    Corrupt,
    #[error("the format version is {version}, expected {FORMAT_VERSION}")]
    UnknownVersion { version: u16 },
}

pub fn encode_record<T: Serialize>(magic: &[u8; 8], record: &T) -> Bytes {
    encode_with_version(magic, FORMAT_VERSION, record)
}

/// Public so that tests can check the refusal of other versions.
pub fn encode_with_version<T: Serialize>(magic: &[u8; 8], version: u16, record: &T) -> Bytes {
    let body = codec::encode(record);
    let mut block = Vec::with_capacity(BLOCK_SIZE_BYTES);
    block.put_slice(magic);
    block.put_u16_le(version);
    block.put_u16_le(body.len() as u16);
    block.put_slice(&body);
    assert!(
        block.len() <= CHECKSUM_OFFSET,
        "a record body of {} bytes exceeds one block",
        body.len()
    );
    block.resize(CHECKSUM_OFFSET, 0);
    block.put_u32_le(crc_fast::crc32_iscsi(&block));
    block.into()
}

pub fn decode_record<T: DeserializeOwned>(magic: &[u8; 8], block: &[u8]) -> Result<T, RecordError> {
    let mut fields = block.strip_prefix(magic).ok_or(RecordError::WrongMagic)?;
    if block.len() != BLOCK_SIZE_BYTES
        || crc_fast::crc32_iscsi(&block[..CHECKSUM_OFFSET]).to_le_bytes()
            != block[CHECKSUM_OFFSET..]
    {
        return Err(RecordError::Corrupt);
    }
    let version = fields.get_u16_le();
    if version != FORMAT_VERSION {
        return Err(RecordError::UnknownVersion { version });
    }
    let body_length = usize::from(fields.get_u16_le());
    let body = fields.get(..body_length).ok_or(RecordError::Corrupt)?;
    codec::decode(body).map_err(|_| RecordError::Corrupt)
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    const MAGIC: &[u8; 8] = b"TESTTEST";

    #[test]
    fn decode_rejects_bit_flip_in_any_byte() {
        let block = encode_record(MAGIC, &(7u32, "body"));
        assert_eq!(decode_record(MAGIC, &block), Ok((7u32, "body".to_owned())));
        for index in 0..block.len() {
            let mut corrupt_block = block.to_vec();
            corrupt_block[index] ^= 1 << (index % 8);
            assert!(decode_record::<(u32, String)>(MAGIC, &corrupt_block).is_err());
        }
    }

    #[test]
    fn decode_returns_result_for_mutated_block_with_valid_checksum() {
        type Body = (u64, String, Vec<Option<u32>>);
        let valid_block = encode_record(MAGIC, &(7u64, "body", vec![Some(1u32), None]));
        let decode_mutation = |seed| {
            let (mut generator, mut block) =
                (ChaCha8Rng::seed_from_u64(seed), valid_block.to_vec());
            for _ in 0..generator.random_range(1..4) {
                block[generator.random_range(MAGIC.len()..28)] = generator.random();
            }
            let checksum = crc_fast::crc32_iscsi(&block[..CHECKSUM_OFFSET]);
            block[CHECKSUM_OFFSET..].copy_from_slice(&checksum.to_le_bytes());
            decode_record::<Body>(MAGIC, &block)
        };
        let error_count = (0..20_000)
            .map(decode_mutation)
            .filter(Result::is_err)
            .count();
        assert!(
            (1..20_000).contains(&error_count),
            "error_count={error_count}"
        );
    }

    #[test]
    fn decode_rejects_unknown_version() {
        let version = FORMAT_VERSION + 1;
        assert_eq!(
            decode_record::<u32>(MAGIC, &encode_with_version(MAGIC, version, &7)),
            Err(RecordError::UnknownVersion { version })
        );
    }
}
