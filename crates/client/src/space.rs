//! Free space, from the map leader's usage summary.

use shinglefs_protocol::cluster::ClusterUsage;
use shinglefs_protocol::{FileError, Result};

use crate::Client;

/// Sizes are file bytes, without parity.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SpaceStatistics {
    pub capacity_bytes: u64,
    /// `available_bytes` and the reserve.
    pub free_bytes: u64,
    pub available_bytes: u64,
    pub inode_count: u64,
}

impl Client {
    pub async fn get_space_statistics(&self) -> SpaceStatistics {
        let usage = self.cluster().fetch_usage().await;
        SpaceStatistics {
            capacity_bytes: usage.capacity_bytes,
            free_bytes: usage.capacity_bytes.saturating_sub(usage.live_bytes()),
            available_bytes: usage.available_bytes(),
            inode_count: usage.shards.iter().map(|shard| shard.inode_count).sum(),
        }
    }

    /// Whether the cached summary has space for `length_bytes`.
    pub(crate) fn has_space(&self, length_bytes: u64) -> bool {
        can_store(&self.cluster().get_usage(), length_bytes)
    }

    /// Fails with `NoSpace` if a fresh summary confirms that `length_bytes` do not fit.
    pub(crate) async fn check_space(&self, length_bytes: u64) -> Result<()> {
        if self.has_space(length_bytes)
            || can_store(&*self.cluster().fetch_usage().await, length_bytes)
        {
            Ok(())
        } else {
            Err(FileError::NoSpace.into())
        }
    }
}

/// A capacity of zero means that the map leader has no drive reports yet.
fn can_store(usage: &ClusterUsage, length_bytes: u64) -> bool {
    usage.capacity_bytes == 0 || usage.available_bytes() >= length_bytes
}
