# The independent check of format 1

## Problem

The runs in [power-loss.md](power-loss.md) were shorter, at most 78% full, and preceded the file leases, the TLS record layer and the
cleaner's lifetime prediction. This run checked commit 6dfa8e1. Its author, a model, wrote none of the filesystem.

**Result: no acknowledged byte or name was lost, and no read returned wrong or outdated bytes.** Writes stalled for up to 80 s within the
fault tolerance, and one errno was undocumented; see [What went wrong](#what-went-wrong).

## Method

Twenty two-core virtual machines each ran a node with two emulated drives of 256 zones of 1 MiB on a disk that drops unsynced writes at a power
loss. The cluster had 8 shards, `scale = 256`, no timing model and a `grace_period` of 60 s. Five more machines ran two mounts each.

The cluster was filled with 46,464 files (6.9 GB), and aged by skewed churn of twice the free space, with one power loss on all nodes. All
files were then verified. Two workloads ran for 30 minutes and 47 seconds. Live data stayed between 84.5 and 86.8% of the raw capacity, because cold files
were deleted as others grew. Users wrote 21 GiB, the cleaner copied 103 GiB, and repair wrote 5.7 GiB.

| Workload | Machines | Operations during the run |
|---|---|---|
| `shinglefs fault-test workload`, on four shards | 3 | 364,383: 82,414 on the overwritten file, 67,492 hand-offs, 57,783 on logs, 54,027 on contended names, 33,644 reads of replaced files, 25,865 on small files, 16,723 under `flock`, 10,650 on directories, 9,758 churn, 6,027 checkpoints |
| A Python recorder with its own checker, written for this run and not in the repository | 4 | 347,766, among them 5,721 files of 32-rank checkpoints, 11,506 reads of those from another machine, 10,912 corpus reads (46 GB), 23,934 replacements (16,595 renamed across shards) and 138,965 reads of the churn tree |

The second recorder logs a digest of every file that it writes or reads. It adds what the first lacks: the aged files; 15,071 changes in place (`pwrite`, `O_SYNC`,
`mmap`, truncation, holes), each followed by `stat`, `getxattr` and a read on another mount; 58,728 reads of growing files; 7,397 `fcntl` locks; and 3,443 listings.

The recorders' clocks were compared every 5 s. They differed by at most 16.6 ms, the round trip included, so both checkers used a bound of 17 ms.

At the end all nodes lost power, two stayed off, and new mounts read back every path of both workloads.

## Faults

94 of the 119 faults were drawn at random, 2 to 7 s apart. The others were scheduled, except for one.

| Count | Fault |
|---|---|
| 17 | Power loss on all nodes, for 1 to 3 s |
| 27 | Power loss on one or two nodes, for 1 to 15 s |
| 13 | One or two nodes paused, for 2 to 75 s |
| 27 | One or two nodes partitioned for 6 to 12 s: from all machines (12), from the mounts (4), from the other nodes (2), or in one direction (9) |
| 11 | The disks of one or two nodes limited to 20 or 30 operations and 1 or 2 MiB per second, for 10 to 20 s |
| 9 | The clocks of one or two nodes stepped by 30 minutes to a day, and back |
| 6 | 10% loss, reordering, duplication and 50 ms of delay on one node, for 8 s |
| 2 | One node destroyed, and later two at once. All others lost power meanwhile. Blank machines took the addresses after 3 to 4 minutes |
| 1 | Unplanned: one node's machine disappeared, and was replaced 3 minutes later |
| 6 | One client machine partitioned (8 s, 45 s), paused (10 s, 42 s), stepped by an hour, and powered off |

The unplanned loss overlapped the 75 s pause of two other nodes. **For those 75 s three nodes had failed**, and 54 segments lacked three columns.

## Promises

| Promise | Evidence | Result |
|---|---|---|
| P1: acknowledged bytes and names survive two failures | Both checkers. The final listing had exactly the expected 44,474 files of the second workload, each with its last content | Held |
| P2: `rename` is atomic and never undone | Both checkers, for every read of a replaced file | Held |
| P3: close-to-open | Hand-offs, changes in place and checkpoint reads | Held |
| P4: sequential writes only | `rejected_write_count` was 0 in 1,099 polls of `status`, 2 s apart. At most 79 zones were open | Held |
| P5: an error, never wrong bytes; stalls or `ENOSPC`, never corruption | With three failed nodes, 19 reads gave `EIO` and 3,865 writes `ENOSPC`. Everything was readable afterwards | Held |
| Names are consistent at every moment; `O_EXCL`; a retry takes effect once; no directory loop | Every group of names was linearizable | Held |
| Sizes, modes and extended attributes are current on other mounts | 48,126 comparisons | Held |
| A size is never visible before its bytes | Reads of growing files | Held |
| `O_APPEND` loses and splits nothing; overwrites replace exactly their bytes | The logs and the overwritten file | Held |
| Locks exclude and publish writes | One counter under `flock`, one under `fcntl` | Held |
| `readdir` returns a lasting entry exactly once | Listings during replacements | Held |
| An unlinked file stays readable while open | One read failed, on a mount whose session had expired | Held; the errno was undocumented |
| Two failures cause a stall, never an error | No operation failed outside the three failures and the client's expired sessions | Held |
| A node that returns blank catches up; lost nodes are rebuilt | The cluster became healthy after each loss and replacement | Held |
| The namespace, the extents and the zones agree | `fsck` was clean before the run, after it and after the read-back. A scrub of 8.8 GiB found no damage | Held |

No node or mount exited by itself. The simulator passed 10,000 new seeds (100000..110000) on the same commit, in 605,000 simulated seconds.

Without exemptions, `fault-test check` reports 3,417 violations of `NoErrors` and none of another rule:

| Operations | Outcome | When |
|---|---|---|
| 3,393 | `ENOSPC` | In the last 13 s of the three failures, when 85% of twenty nodes had to fit on seventeen. The last returned 0.07 s after the nodes resumed, so exemptions for exactly the pause leave 11 |
| 2 | `EIO` from a read | The three failures |
| 3, 1 | `EIO` from `rename`, `ESTALE` from a read | The client's sessions had expired |
| 18 | Never returned | The client lost power |

## Controls

One result of the final read-back was changed in a copy of each record. For the previous version of a file, `fault-test check` reported one violation each of
`AcknowledgedWrites` and `AtomicRename`. The second checker reported one violation each for the previous version, a wrong digest and a missing file.

## What went wrong

- **Long stalls within the tolerance.** With two nodes destroyed, an `fsync` on one client took 54 s, and one replacement of a file took 80 s, although
  700 to 930 zones were empty. `rename`, `link` and `open` on the same mount waited as long. With two nodes partitioned for 12 s, an `fsync` took 32 s. The cause was not
  determined. The pacing of segment grants is a guess, as is that the other calls waited behind a directory rename, which commits all of a mount's files.
  [write-stalls.md](write-stalls.md) has the later diagnosis of this and of the late `EIO` and the failed drive below.
- **`ESTALE`** was not in [semantics.md](../docs/semantics.md). It is now.
- **`EIO` came late.** With three silent nodes, reading a whole file failed after up to 74 s, although one attempt is retried for only 15 s.
- **A pause looked like a failed drive.** After its 75 s pause, one node reported a drive as failed, because a command had taken more than 15 s.
- **A wait for `flock` took 69 s**, among six contenders. Locks had no fairness; `lock-fairness.md` has the fix.
- **The cause of the unplanned loss is unknown**, and that node's last eight minutes of log went with it. Nodes used about 12% of their memory, so exhaustion is unlikely.
- **A smaller cluster did worse.** A rehearsal of commit bda26d6 on one loaded machine had 20 drives of 168 zones and 8 shards. With two nodes destroyed, 18 writes got `ENOSPC` at 95%
  of the remaining capacity. Its unpaced ageing had a write amplification of 15, against 4 on the 40 drives.

## Not covered

Physical drives, the Linux zoned back end and the timing model; corrupt, dead and old drives, which the simulator and the scenarios of the fault test cover; and the
operator's procedures. A power loss here tears no 4 KiB block, and an `fsync` also saves other files' creates and renames. `rejected_write_count` was sampled, so a rejection just
before a power loss could be missed. The second checker did not judge 56 reads that overlapped or followed an unfinished or failed change in place. The first lets a failed
operation take effect at any later time. Pairs of victims were mostly fixed neighbors, and the lost nodes were rebuilt within minutes, not hours.

## Review of changed tests

Every test that changed or was removed between commits 61086c8 and 6dfa8e1 was read. Each follows a change of the product, moved, or became stricter, with one exception:
the checker's self-test on a local filesystem now omits reads that overlap an append, which a local filesystem does not make atomic.

The 64-zone tests in `space.rs` are less strict than they first were: `ENOSPC` may come at 91.5% instead of 94%, and the churn with a node down first deletes a twelfth of the
files. The original limits and workload run on 168 zones. The lowest fill that was measured on 64 zones is 93.76%, so those tests would miss a loss of two points.
