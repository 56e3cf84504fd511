//! Fits the memory budgets of all processes of a local cluster within half of the host's RAM.

use anyhow::{Result, bail};
use bytesize::ByteSize;
use shinglefs_metadata::MetadataConfig;
use shinglefs_replication::VOTER_COUNT;

use crate::config::{Budget, Budgets, MountSettings, NodeSettings, Size};

/// Node budgets serve background work, so they shrink by this factor before mount budgets do.
const NODE_SHRINK_LEAD: f64 = 8.0;
const SHRINK_STEP: f64 = 0.9;
const MIN_FACTOR: f64 = 1e-6;

/// Shard replicas may use a third of the limit, and buffers and caches the rest.
pub fn fit_memory(
    budgets: Budgets,
    (node_count, mount_count, shard_count): (u64, u64, u64),
    host_memory_bytes: u64,
) -> Result<(NodeSettings, MountSettings)> {
    let limit_bytes = host_memory_bytes / 2;
    let replica_count = shard_count * VOTER_COUNT as u64;
    let shard_bytes =
        (limit_bytes / 3 / replica_count).min(MetadataConfig::default().shard_memory_cap_bytes);
    let shrink_budget = |budget: Budget, factor: f64| {
        let size_bytes = (budget.default_bytes as f64 * factor.min(1.0)) as u64;
        (size_bytes >> 10 << 10).max(budget.min_bytes)
    };
    let mut factor = 1.0;
    loop {
        let node_sizes = [
            budgets.read_cache,
            budgets.cleaner_memory,
            budgets.repair_memory,
        ]
        .map(|budget| shrink_budget(budget, factor));
        let mount_sizes = [budgets.write_buffer, budgets.read_buffer]
            .map(|budget| shrink_budget(budget, factor * NODE_SHRINK_LEAD));
        let total_bytes = node_count * node_sizes.iter().sum::<u64>()
            + mount_count * mount_sizes.iter().sum::<u64>()
            + replica_count * shard_bytes;
        if total_bytes <= limit_bytes {
            let [read_cache, cleaner_memory, repair_memory] = node_sizes.map(Size).map(Some);
            let [write_buffer, read_buffer] = mount_sizes.map(Size).map(Some);
            let shard_memory = Some(Size(shard_bytes));
            return Ok((
                NodeSettings {
                    read_cache,
                    cleaner_memory,
                    repair_memory,
                    shard_memory,
                    ..NodeSettings::default()
                },
                MountSettings {
                    write_buffer,
                    read_buffer,
                    ..MountSettings::default()
                },
            ));
        }
        if factor < MIN_FACTOR {
            bail!(
                "{node_count} nodes and {mount_count} mounts need at least {} of memory, but half \
                 of this host's is {}; reduce --zone-size, --nodes or --mounts",
                ByteSize(total_bytes),
                ByteSize(limit_bytes)
            );
        }
        factor *= SHRINK_STEP;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::config::ZoneSize;

    fn create_budgets(zone_size_bytes: u64, scale: u32) -> Budgets {
        Budgets::new(ZoneSize(zone_size_bytes), scale.try_into().unwrap())
    }

    #[test]
    fn budgets_are_divided_by_scale() {
        let (node, mount) = fit_memory(create_budgets(4 << 20, 64), (20, 12, 4), 24 << 30).unwrap();
        assert_eq!(node.read_cache, Some(Size(4 << 20)));
        assert_eq!(mount.write_buffer, Some(Size(4 * (608 << 20) / 64)));
        assert_eq!(mount.read_buffer, Some(Size(48 << 20)));
    }

    #[test]
    fn budgets_fit_half_of_memory() {
        for memory_gib in [2, 8, 24, 128] {
            let (node, mount) =
                fit_memory(create_budgets(16 << 20, 1), (12, 8, 4), memory_gib << 30).unwrap();
            let sum_sizes =
                |sizes: &[Option<Size>]| sizes.iter().map(|size| size.unwrap().0).sum::<u64>();
            let total_bytes = 12
                * sum_sizes(&[node.read_cache, node.cleaner_memory, node.repair_memory])
                + 8 * sum_sizes(&[mount.write_buffer, mount.read_buffer])
                + 20 * sum_sizes(&[node.shard_memory]);
            assert!(
                total_bytes <= memory_gib << 29,
                "{memory_gib} GiB: {total_bytes}"
            );
        }
    }

    #[test]
    fn fit_fails_if_minimum_budgets_exceed_limit() {
        let error = fit_memory(create_budgets(256 << 20, 1), (80, 64, 4), 8 << 30).unwrap_err();
        assert!(error.to_string().contains("reduce --zone-size"), "{error}");
    }
}
