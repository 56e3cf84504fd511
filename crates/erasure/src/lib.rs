//! The block format and the Reed-Solomon P+Q code, as specified in `docs/internals/format.md`.
//!
//! Columns `0..k` of a segment hold data, column `k` holds P and column `k + 1` holds Q. Block
//! indexes are per column, start at 0 and exclude the zone header. This crate does no I/O.
//!
//! Invariants:
//! - Block `i` of the `k + 2` columns is one codeword, so decoding needs no stripe boundaries (I2).
//! - Every returned data byte has passed its writer's hash, also after a decode (I9).

mod block;
mod code;
mod digest;
mod encode;
mod reconstruct;

pub use block::{
    BlockAddress, CorruptBlock, add_outer_trailers, check_block_versions, convert_to_payload,
    create_placeholder, extract_payload, find_crc_failure, is_placeholder, verify_block,
};
pub use digest::{ColumnDigest, DIGEST_BYTES, find_suspect_parity};
pub use encode::{StripeEncoder, encode_stripe};
pub use reconstruct::reconstruct_column;
