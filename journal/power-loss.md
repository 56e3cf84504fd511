# Real power loss

## Problem

SIGKILL keeps the page cache, so no test on one machine shows that a flush reaches the disk, or that the emulator
writes data before the pointer that covers it.

## Method

Twelve one-core virtual machines each ran a node with two emulated drives of 64 zones of 1 MiB on ext4. Two two-core machines ran
two mounts each, and `shinglefs fault-test workload` on them. The cluster was 60 to 78% full and the cleaner copied throughout. A power loss kills
the node and discards its unsynced writes at the block device.

| Time | Fault |
|---|---|
| 8 s, 78 s, 235 s | Power loss on all twelve nodes |
| 35 s | Power loss on two nodes, for 8 s |
| 55 s | Two nodes cut off for 12 s |
| 102 s | Two nodes can receive but not send, for 10 s |
| 120 s | One node paused for 10 s |
| 135 s | One node destroyed, and power loss on another. A blank machine took the first one's address at 195 s |

## Result

The checker found no violation in 50,707 operations, with a clock skew bound of 100 ms. No operation failed; the longest took 14.6 s.
Afterwards the cluster was healthy, fsck was clean and `rejected_write_count` was 0.

## Control

The nodes were then restarted with `fsync` and `fdatasync` replaced by no-ops through `LD_PRELOAD`, and all lost power after 10 s of load. The checker
reported 151 lost writes and 102 violations of atomic rename. So this test does depend on the flushes.
