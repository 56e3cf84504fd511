//! The inodes and directory entries that the kernel holds.

pub(crate) mod aliases;
pub(crate) mod limit;
pub(crate) mod link_counts;
pub(crate) mod moved_directories;
pub(crate) mod permissions;
pub(crate) mod recent_lookups;
pub(crate) mod table;
pub(crate) mod ttls;
