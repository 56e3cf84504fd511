//! The constants of the memory estimate, on which the results of stored commands depend.

/// The estimated memory of one item of an `OrdMap`, without its variable-length parts.
pub const TABLE_ROW_BYTES: u64 = 192;
/// The estimated memory of one segment with ten columns.
pub const SEGMENT_ROW_BYTES: u64 = 416;
/// The estimated memory of one packed item of the trees or the seals.
pub const TREE_ROW_BYTES: u64 = 4;
/// The estimated memory of one item of `inodes`, `entries`, `extents` and `segment_index`, with an
/// eighth for the allocator. Packed pages usually need much less.
pub const INODE_ROW_BYTES: u64 = 90;
pub const ENTRY_ROW_BYTES: u64 = 63;
pub const EXTENT_ROW_BYTES: u64 = 45;
pub const SEGMENT_INDEX_ROW_BYTES: u64 = 27;
/// The estimated memory of one recorded response.
pub const RESPONSE_BYTES: u64 = 128;
/// The estimated size of one row of `removed_ranges` or `explicit_times` in a snapshot.
pub const HISTORY_ROW_BYTES: u64 = 48;
