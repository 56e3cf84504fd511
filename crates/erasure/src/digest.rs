//! Compares parity with data through a small digest of each column.
//!
//! A digest is the XOR of a column's coded bytes, with each block shifted by an offset that depends
//! on its index alone. That is linear over GF(2^8), so the digests of correct columns form a
//! codeword. An error in one block always shows. Errors in several blocks cancel with a probability
//! of at most 1/4,096, independently for each seed.

use bytes::Bytes;
use shinglefs_protocol::{BLOCK_SIZE_BYTES, PARITY_COLUMN_COUNT};
use twox_hash::XxHash3_64;

use crate::block::CODED_BYTES;
use crate::code::Code;

pub const DIGEST_BYTES: usize = 2 * BLOCK_SIZE_BYTES;

pub struct ColumnDigest {
    seed: u64,
    sum: Vec<u8>,
}

impl ColumnDigest {
    pub fn new(seed: u64) -> Self {
        let sum = vec![0; DIGEST_BYTES];
        Self { seed, sum }
    }

    pub fn add_blocks(&mut self, first_block: u32, blocks: &[u8]) {
        for (index, block) in (first_block..).zip(blocks.as_chunks::<BLOCK_SIZE_BYTES>().0) {
            let hash = XxHash3_64::oneshot_with_seed(self.seed, &index.to_le_bytes());
            let sum = &mut self.sum[hash as usize % BLOCK_SIZE_BYTES..];
            std::iter::zip(sum, &block[..CODED_BYTES]).for_each(|(sum, byte)| *sum ^= byte);
        }
    }

    pub fn into_bytes(self) -> Bytes {
        self.sum.into()
    }
}

/// Returns the parity columns that may not match the data columns. `None` is an absent column.
///
/// If all data columns are present, each returned column is wrong. If one is absent, a mismatch
/// returns both P and Q. Without two columns, of which one holds data, nothing can be compared.
///
/// # Panics
/// Unless `digests` has k+2 entries, with k in `1..=8`, and each digest has [`DIGEST_BYTES`].
pub fn find_suspect_parity(digests: &[Option<Bytes>]) -> Vec<u8> {
    let (data, parity) = digests.split_at(digests.len() - PARITY_COLUMN_COUNT);
    let code = Code::get(data.len() as u8).expect("k is in 1..=8");
    let is_data_absent = data.contains(&None);
    let mut absent_digest = [0; DIGEST_BYTES];
    if is_data_absent {
        if digests.iter().flatten().count() <= data.len() {
            return Vec::new();
        }
        // P is the XOR of the data columns.
        for digest in digests[..=data.len()].iter().flatten() {
            std::iter::zip(&mut absent_digest, digest).for_each(|(sum, byte)| *sum ^= byte);
        }
    }
    let data = data.iter().map(|digest| digest.as_deref());
    let data = Vec::from_iter(data.map(|digest| digest.unwrap_or(&absent_digest)));
    let mut expected = [[0; DIGEST_BYTES]; PARITY_COLUMN_COUNT];
    code.compute_parity(&data, &mut expected);
    let parity_columns = data.len() as u8..digests.len() as u8;
    let mismatched_columns: Vec<u8> = (parity_columns.clone())
        .zip(parity.iter().zip(&expected))
        .filter_map(|(column, (actual, expected))| {
            (actual.as_deref()? != expected).then_some(column)
        })
        .collect();
    if is_data_absent && !mismatched_columns.is_empty() {
        return parity_columns.collect();
    }
    mismatched_columns
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;
    use shinglefs_protocol::SegmentId;

    use super::*;
    use crate::encode_stripe;

    #[test]
    fn digests_expose_one_stuck_bit_in_any_number_of_parity_blocks() {
        let mut generator = ChaCha8Rng::seed_from_u64(1);
        for (data_column_count, wrong_block_count) in (1..=8).zip(1..) {
            let mut data = vec![0; 30_000 * usize::from(data_column_count)];
            generator.fill(&mut data[..]);
            let cells = encode_stripe(SegmentId(1), 5, 8, data_column_count, &[data.into()]);
            let mut columns = Vec::from_iter(cells.iter().map(|cell| cell.concat()));
            let seed = generator.random();
            let check_columns = |columns: &[Vec<u8>], absent_columns: &[u8]| {
                let digests = (0..).zip(columns).map(|(column, blocks)| {
                    let mut digest = ColumnDigest::new(seed);
                    digest.add_blocks(5, blocks);
                    (!absent_columns.contains(&column)).then(|| digest.into_bytes())
                });
                find_suspect_parity(&Vec::from_iter(digests))
            };
            assert!(check_columns(&columns, &[]).is_empty());
            let (p_column, q_column) = (data_column_count, data_column_count + 1);
            for first_column in 0..=q_column {
                for second_column in first_column..=q_column {
                    assert!(check_columns(&columns, &[first_column, second_column]).is_empty());
                }
            }
            let column = data_column_count + generator.random_range(0..2);
            let offset = generator.random_range(0..CODED_BYTES);
            for index in 0..wrong_block_count {
                columns[usize::from(column)][index * BLOCK_SIZE_BYTES + offset] ^= 4;
            }
            assert_eq!(check_columns(&columns, &[]), [column]);
            let other_parity_column = p_column + q_column - column;
            assert_eq!(check_columns(&columns, &[other_parity_column]), [column]);
            assert!(check_columns(&columns, &[column]).is_empty());
            for data_column in 0..data_column_count {
                assert_eq!(
                    check_columns(&columns, &[data_column]),
                    [p_column, q_column]
                );
            }
        }
    }
}
