//! Recognizes the files that readers are likely to follow. It does no I/O.

use std::sync::atomic::Ordering;

use shinglefs_protocol::file::{Attributes, Timestamp};

use crate::{File, PAGE_BYTES};

/// Longer than the flush intervals of common loggers, of which TensorBoard's is 120 s.
const MAX_IDLE_SECONDS: u64 = 300;

/// Each commit raises the data version, and a bulk writer's commits, except its last, hold whole cells.
fn may_be_growing(attributes: &Attributes, now: Timestamp, cell_bytes: u64) -> bool {
    let min_bulk_bytes = attributes
        .data_version
        .saturating_sub(1)
        .saturating_mul(cell_bytes / 2);
    attributes.size_bytes < min_bulk_bytes.max(PAGE_BYTES as u64)
        && now.seconds.abs_diff(attributes.modification_time.seconds) < MAX_IDLE_SECONDS
}

impl File {
    /// Whether this mount writes the file, or another has recently changed it in small steps.
    pub fn is_volatile(&self) -> bool {
        let (inode, client) = (&self.inode, &self.inode.client);
        let cell_bytes = client
            .cluster()
            .get_map()
            .parameters
            .max_cell_payload_bytes() as u64;
        inode.is_writable()
            || may_be_growing(&self.get_cached_attributes(), client.get_time(), cell_bytes)
    }

    /// Lets small reads of the inode use the mount's own cache, because the kernel's is bypassed.
    pub fn enable_small_read_cache(&self) {
        self.inode
            .has_small_read_cache
            .store(true, Ordering::Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use shinglefs_protocol::InodeId;

    use super::*;
    use crate::namespace::attributes::tests::create_attributes;

    #[test]
    fn only_recent_small_steps_indicate_growth() {
        for (size_bytes, data_version, seconds, expected) in [
            (0, 0, 1, true),
            (50, 1, 1, true),
            (1 << 30, 100_000, 1, true),
            (1 << 30, 100_000, 3600, false),
            (1 << 30, 129, 1, false),
            (100_000, 1, 1, false),
        ] {
            let attributes = Attributes {
                size_bytes,
                data_version,
                ..create_attributes(InodeId(2))
            };
            let actual = may_be_growing(
                &attributes,
                Timestamp {
                    seconds,
                    nanoseconds: 0,
                },
                8 << 20,
            );
            assert_eq!(actual, expected, "{attributes:?}");
        }
    }
}
