//! The record of an open file.

use serde::{Deserialize, Serialize};
use shinglefs_protocol::file::Attributes;

/// What a successor needs to continue a [`File`].
#[derive(Clone, Serialize, Deserialize)]
pub struct FileDescription {
    pub id: u64,
    /// They serve if the file has been deleted during the takeover.
    pub attributes: Attributes,
    pub(super) is_writable: bool,
    pub(super) drop_count: u64,
    /// Set it if the next write through the handle would repeat bytes of an append.
    #[serde(skip)]
    pub is_append_interrupted: bool,
}
