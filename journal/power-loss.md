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

## Twenty minutes of random faults

Commit 679e488 ran on twelve two-core virtual machines, each with two emulated drives of 112 zones of 1 MiB, and a `grace_period` of 60 s.
Two four-core machines ran two mounts each. Live data grew from 35 to 50% of the capacity, and the cleaner copied 11.4 GiB for 14.4 GiB
written. The workload ran for 22 minutes: first through the [operator procedures](operations.md#the-procedures-on-separate-machines), then
through 70 faults, mostly drawn at random and 3 to 9 s apart.

| Count | Fault |
|---|---|
| 9 | Power loss on all nodes, for 2 s |
| 11 | Power loss on one or two nodes, for 1 to 8 s |
| 4 | One or two nodes paused, for 3 to 40 s |
| 25 | Two nodes partitioned for 10 to 12 s: from all machines (10), from the other nodes only (8), or from the mounts only (7) |
| 11 | Two nodes unable to send, or unable to receive, for 10 s |
| 3 | The disks of two nodes limited to 30 operations and 2 MiB per second, for 12 s |
| 5 | The clocks of one or two nodes stepped by one or two hours, and back |
| 2 | One node destroyed and, after the repair, two at once. Each time all others lost power before blank machines took the addresses |

Then all nodes lost power again, and new mounts read every path back with two nodes still off.

No operation of 382,181 failed. The longest took 18.6 s, when all nodes restarted without the two destroyed ones: their groups waited for
`recovery_timeout`. Afterwards the cluster was healthy, fsck was clean and `rejected_write_count` was 0.

The clocks of the two recording machines differed by 30 ms at the end, measured with a round trip of 2.4 ms. The one history was
checked with several bounds:

| `--clock-skew-ms` | Result |
|---|---|
| 10, 20 | 201 and 2 violations. These bounds are below the measured difference, so the order of operations that they assume is wrong |
| 30, 40, 50 | No violation and exit code 0, in 8, 12 and 27 s |
| 70 | No result: stopped after 65 s |
| 100, the planned bound | No result: stopped after 138 s. On another host it exhausted a limit of 20 GB of memory |

The bound lengthens every operation, so the search for a linearization of the contended names grows exponentially. A history that
is linearizable under a smaller bound is also linearizable under a larger one. [fault-test.md](fault-test.md#the-search-under-clock-skew) describes the search that replaced this one.

## Shared segments

Commit 37a06e1, which has stripe grants, ran on twelve one-core virtual machines, each with two emulated drives of 144 zones of 1 MiB. A four-core machine ran
the workload on three mounts for 15 minutes, the last six with faults. The cluster was half full, and the cleaner copied 5.3 GiB for 15.9 GiB written.

| Count | Power loss |
|---|---|
| 6 | One node, for 1 to 6 s |
| 4 | Two nodes, for 3 to 19 s. Six of these ten faults hit a leader |
| 8 | All nodes, for about 6 s; once 6 s after a restart, and once while two were already off |

Then all nodes lost power again, and a new mount read every path back with two of them still off.

The checker found no violation and no error in 246,240 operations; the longest took 9.5 s. Afterwards a scrub found no damaged column, fsck was clean and `rejected_write_count` was 0.

A mount that dies leaves gaps in segments that other mounts share. So three storage nodes also ran a mount, which replaced one file by `fsync` and `rename` and lost power with its node.
After each of 26 restarts, that file was complete, and was the last acknowledged version or the next one. The control without flushes was not repeated.

## Range leases, commit marks and resumed segments

No real power loss has run since release 2004859. Commit marks, the rejoin without a timeout, resumed segments, credit and clones have all added writes whose flush matters.
The question is whether each of them is on the disk before its acknowledgement, which a kill on one machine cannot show. It needs twelve storage machines, so that 8+2 can be rebuilt, and two for the mounts.

Commit 88db1097 ran on twelve two-core virtual machines, each with two emulated drives of 160 zones of 512 KiB, and four shards. Two four-core machines ran three mounts each, with both workloads of the [final check](final-check.md#load), for eight minutes.
The cluster was 69 to 74% full. Users wrote 5.6 GB, the cleaner copied 5 GB, and 67 workers were upgraded. Each start after a power loss deleted the node's log mark, as a reboot does.

| Count | Fault |
|---|---|
| 7 | Power loss on all nodes: twice within 9 s, once while two were paused, and once while two were partitioned |
| 6 | Power loss on two nodes, for 2 to 18 s |
| 6 | Two nodes partitioned for 10 to 18 s: from all machines (2), from the mounts, from the other nodes, or in one direction (2) |
| 2 | One client machine cut off; the cluster split into halves with one client each. Both for 10 s |
| 4 | Two nodes paused (2), with slow disks, or with loss, delay, reordering and duplication |

Then all nodes lost power again. After their start two lost it once more, and new mounts read every path back without them.

**Neither checker found a violation or an unexpected error in 216,405 operations.** The longest took 21 s. The clients' clocks differed by 6 ms at the start and 4 ms at the end, and the bound was 15 ms.
`fsck` was clean, a scrub found no damage, no process panicked, and `rejected_write_count` was 0 in 212 samples. Ten restores from the trash were refused, because it no longer had the files.

For the control, the nodes ran with `fsync` and `fdatasync` as no-ops, and all lost power after 5 s of load. The checker then reported 74 lost writes, 47 violations of atomic rename and five others.

No node was destroyed, and no mount lost power. A power loss here tears no block, and processor speeds differ between these machines by up to a factor of two.
