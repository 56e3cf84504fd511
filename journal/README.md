# Journal

Each file records one decision: the problem, the options with their numbers, and what failed. It describes the code of its time; [the manual](../README.md#documentation) describes the present.
[bugs/](bugs) has one file for each bug, named by its id.

## The checkpoint

- [The checkpoint's critical path](checkpoint-path.md)
- [The tail of a checkpoint with 1,500 mounts](checkpoint-tail.md)
- [A benchmark that cannot be fitted](checkpoint-shapes.md)
- [The start, the tail and the metadata of a burst](burst-latency.md)
- [The uneven end of a burst](burst-end.md)
- [The time under the kernel's directory lock](directory-lock.md)
- [Granting stripes instead of leasing segments](stripe-grants.md)
- [Ranks that write one file](shared-file.md)
- [Small flushes](small-flush.md)
- [Stalls of writers that wait for a segment](write-stalls.md)
- [The full topology on separate machines](full-topology.md)
- [Checkpoints of terabytes](frontier-checkpoints.md)

## Reading

- [The read path on timed drives](read-path.md)
- [Prefetching for selective reads](selective-reads.md)
- [The neighbors of small files](small-file-neighbors.md)
- [Reads of many mounts at once](read-overload.md)
- [The tail of restores](restore-tail.md)
- [One file on all mounts](hot-files.md)
- [TTLs in the kernel](kernel-ttls.md)
- [Sharing drives and shards among users](fair-sharing.md)
- [Who gets scarce space](space-sharing.md)
- [A decode waited 1.5 s although a healthy column was unused](decode-waits-behind-slow-spare.md)
- [Sealed trees](sealed-trees.md)

## CPU and latency

- [Baseline](baseline.md)
- [The release against a4452cf6, and the targets on an idle host](release-comparison.md)
- [Alternating runs against release 7321e86e](speed-comparison.md)
- [CPU per byte and latency per operation](cpu-and-latency.md)
- [The CPU cost on each host](host-cost.md)
- [The floor of small operations](latency-floors.md)
- [Serial small operations](small-operations.md)
- [Mount memory](mount-memory.md)
- [RPC transport](rpc.md)

## Space and cleaning

- [Log structure](log-structure.md)
- [Block format and encoding](block-format.md)
- [Cleaning policy](cleaning-policy.md)
- [Keeping the cleaner's reserve](cleaner-reserve.md)
- [Placement: greedy choice instead of copysets](placement.md)
- [Space beside slow and flapping nodes](stranded-zones.md)
- [Continuing a segment after a restart](resumed-segments.md)
- [Space and quota credit](credits.md)
- [Credit that the present drives can place](backed-credit.md)
- [What ENOSPC means](enospc.md)
- [Quotas](quotas.md)
- [Deleting without stopping a shard](deletion.md)
- [Trash](trash.md)
- [The cleaner's throughput on the full topology](cleaner-throughput.md)
- [What bounds the cleaner's copies](cleaner-copies.md)
- [Where the main job's time goes](time-breakdown.md)
- [The main job at full size, after the changes for speed](full-size-runs.md)

## Drives and repair

- [Drive scheduler](drive-scheduler.md)
- [One estimate of a drive's delay, and prefetching by pace](drive-health.md)
- [Faults of physical drives](drive-faults.md)
- [Rebuild](rebuild.md)
- [Undecodable blocks and wrong parity](lost-blocks.md)
- [What a restart verifies](restart-verification.md)
- [`scrub --wait` omitted damage that it had found](scrub-omits-early-damage.md)

## Faults

- [Failover, and leaders that are slow](failover.md)
- [Liveness under slow and flapping nodes](liveness.md)
- [Slow disks and partial partitions](partial-failures.md)
- [Slow and lossy links](slow-links.md)
- [Real power loss](power-loss.md)

## Metadata

- [Metadata memory](metadata-memory.md)
- [Metadata scale](metadata-scale.md)
- [The shard of a new inode](inode-placement.md)
- [Large directories and metadata capacity](large-directories.md)
- [Cross-shard transactions](cross-shard-transactions.md)
- [Leases, locks and handles](leases-and-handles.md)
- [Recalled leases](lease-recall.md)
- [Waits, and what they hold](session-window.md)
- [The order of lock waiters](lock-fairness.md)
- [The control plane at true size](control-plane.md)

## Replication and recovery

- [The Raft log on a zoned drive](raft-log.md)
- [Review of the replication crate against openraft 0.10.2](openraft-review.md)
- [Replicas that may have lost state](lost-state.md)
- [A node serves only while a majority confirms its record](node-confirmation.md)
- [Background work on the metadata drives](metadata-drive-pacing.md)
- [Metadata drives: hung, full, damaged and lost](metadata-last-resort.md)
- [Zones for the metadata copies](copy-space.md)
- [A leader without a quorum refused a recovery](recovery-refused-by-former-leader.md)
- [A repair made data unreadable for a later metadata recovery](repair-frees-exported-segment.md)

## The mount and the kernel

- [Range leases](range-leases.md)
- [Caching in the kernel and in the mount](fuse-caching.md)
- [A mount that watches no other process](fuse-contract.md)
- [What FUSE does not tell a mount](fuse-gaps.md)
- [Which wrong answers are limits of FUSE](fuse-limits.md)
- [A detached mount reaches its files through a private mount](private-mount.md)
- [The size of a growing file in the page cache](growing-files.md)
- [The kernel's zeros in the last page](last-page.md)
- [Stores to mappings beside other calls](mapped-files.md)
- [Writes whose system call the mount cannot read](unknown-calls.md)
- [POSIX conformance across mounts](posix-conformance.md)

## Operations

- [Monitoring and operator commands](operations.md)
- [Attribution, eviction and subdirectory mounts](attribution.md)
- [Rolling upgrades](rolling-upgrades.md)
- [A mount outlives its process](mount-supervisor.md)
- [A successor drops the mapped pages first](successor-pages.md)
- [Processes of a local cluster](local-cluster.md)
- [ACLs are enforced by the kernel and identified by a digest](acls.md)
- [Tree commands run in the caller's process, and batch only what the kernel serializes](tree-commands.md)
- [A batch gets its authority from the caller's descriptors](batch-authority.md)
- [Importing many files](import.md)
- [An incremental export compares with a manifest](export.md)
- [The CSI driver binds the host's mount](csi.md)
- [Clones share extents, and a segment counts references by address](clones.md)

## Tests and reviews

- [The layout of the code](layout.md)
- [The simulator](simulator.md)
- [Fault test on real mounts](fault-test.md)
- [A test suite that can fail, in less time](test-suite.md)
- [Review of the tests that two rewrites changed](test-review.md)
- [Are the tests as strict as before?](test-strictness.md)
- [Do the regression tests fail on the release?](regression-evidence.md)
- [Code review for wrong answers and data loss](code-review.md)
- [The independent checks of format 1](final-check.md)
- [Independent checks of the mechanisms since a4452cf6](independent-checks.md)
