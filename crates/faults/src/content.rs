//! File content that identifies itself.
//!
//! Every 8-byte word encodes the id of the write that produced it and its offset in that write. A
//! reader therefore records what it read without knowing what was written, and stale, misplaced or
//! corrupt bytes decode to another id or offset. All offsets and lengths are whole words.

use serde::{Deserialize, Serialize};

pub const WORD_BYTES: u64 = 8;
const INDEX_BITS: u32 = 24;
const MULTIPLIER: u64 = 0xd1b5_4a32_d192_ed03;
/// The inverse of `MULTIPLIER` modulo 2^64, by Newton's iteration.
const INVERSE_MULTIPLIER: u64 = {
    let mut inverse = MULTIPLIER;
    while MULTIPLIER.wrapping_mul(inverse) != 1 {
        inverse = inverse.wrapping_mul(2u64.wrapping_sub(MULTIPLIER.wrapping_mul(inverse)));
    }
    inverse
};
/// Bounds the record of a file of garbage; the remaining bytes become one `Source::Invalid` run.
const MAX_RUN_COUNT: usize = 10_000;

/// Unique to one write. It has at most 40 bits and is not zero.
pub type ContentId = u64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Source {
    /// A content id and an offset in bytes.
    Content(ContentId, u64),
    Zeros,
    /// `read` failed with `EIO`.
    Unreadable,
    Invalid,
}

impl Source {
    pub fn advance(self, length_bytes: u64) -> Self {
        match self {
            Self::Content(content, offset_bytes) => {
                Self::Content(content, offset_bytes + length_bytes)
            }
            other => other,
        }
    }
}

/// Consecutive bytes of a file that have one source.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Run {
    pub source: Source,
    pub length_bytes: u64,
}

pub fn generate_content(content: ContentId, offset_bytes: u64, length_bytes: u64) -> Vec<u8> {
    let end_index = (offset_bytes + length_bytes) / WORD_BYTES;
    assert!(end_index <= 1 << INDEX_BITS, "end_index={end_index}");
    let words: Vec<_> = (offset_bytes / WORD_BYTES..end_index)
        .map(|index| (content << INDEX_BITS | index).wrapping_mul(MULTIPLIER))
        .map(u64::to_le_bytes)
        .collect();
    words.into_flattened()
}

pub fn append_run(runs: &mut Vec<Run>, mut source: Source, length_bytes: u64) {
    if runs.len() >= MAX_RUN_COUNT {
        source = Source::Invalid;
    }
    match runs.last_mut() {
        Some(last) if last.source.advance(last.length_bytes) == source => {
            last.length_bytes += length_bytes;
        }
        _ => runs.push(Run {
            source,
            length_bytes,
        }),
    }
}

/// Appends the runs of `bytes` to `runs`.
pub fn decode_content(bytes: &[u8], runs: &mut Vec<Run>) {
    let (words, remainder) = bytes.as_chunks();
    for word in words {
        let source = match u64::from_le_bytes(*word).wrapping_mul(INVERSE_MULTIPLIER) {
            0 => Source::Zeros,
            value => Source::Content(value >> INDEX_BITS, value % (1 << INDEX_BITS) * WORD_BYTES),
        };
        append_run(runs, source, WORD_BYTES);
    }
    if !remainder.is_empty() {
        append_run(runs, Source::Invalid, remainder.len() as u64);
    }
}

pub fn sum_lengths(runs: &[Run]) -> u64 {
    runs.iter().map(|run| run.length_bytes).sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn decode_sources(bytes: &[u8]) -> Vec<(Source, u64)> {
        let mut runs = Vec::new();
        decode_content(bytes, &mut runs);
        (runs.iter().map(|run| (run.source, run.length_bytes))).collect()
    }

    #[test]
    fn decode_identifies_content_zeros_and_partial_words() {
        let bytes = [
            generate_content(7, 16, 64),
            vec![0; 24],
            generate_content(9, 0, 8),
            vec![1; 3],
        ];
        let expected = [
            (Source::Content(7, 16), 64),
            (Source::Zeros, 24),
            (Source::Content(9, 0), 8),
            (Source::Invalid, 3),
        ];
        assert_eq!(decode_sources(&bytes.concat()), expected);
    }

    #[test]
    fn decode_detects_every_bit_flip() {
        for bit in 0..24 * 8 {
            let mut bytes = generate_content(7, 0, 24);
            bytes[bit / 8] ^= 1 << (bit % 8);
            assert!(decode_sources(&bytes).len() > 1, "bit={bit}");
        }
    }
}
