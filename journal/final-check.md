# The independent checks of format 1

## Problem

The runs in [power-loss.md](power-loss.md) were shorter, at most 78% full, and older than much of the code. The first check ran on commit 6dfa8e1.
The lock queue, appends, mapped files, placement, hang detection, the drive scheduler and Raft's threading changed afterwards, so the second ran on
commit dd14e08. The author of each check, a model, wrote none of the filesystem.

**Result of both: no acknowledged byte or name was lost, and no read returned wrong or outdated bytes.** In the second, `fsync` took up to 20 s
within the fault tolerance instead of 54 s. Writes got `ENOSPC` while two nodes were lost, and one size was undocumented; see [What went wrong](#what-went-wrong).

## Method

Twenty two-core virtual machines each ran a node with two emulated drives of 256 zones of 1 MiB, on a disk that drops unsynced writes at a power
loss. The cluster had 8 shards, `scale = 256`, no timing model and a `grace_period` of 60 s. Five more machines ran two mounts each.
Under load the storage machines' median CPU use was 49 to 74%, network tunnels included.

The cluster was filled to 85% with 34,500 files (7.2 GB), and aged by 2.7 GB of skewed churn, twice the free space. Two workloads then ran for
32 minutes and 49 seconds, the last 30 minutes under faults. Users wrote 22 GB, the cleaner copied 124 GB, and repair wrote 3.8 GB. Deleting cold files held
the fill at 85 to 86% for 18 minutes. They then ran out, and it rose to 89.6%.

| Workload | Machines | Operations during the run |
|---|---|---|
| `shinglefs fault-test workload` | 3 | 475,119 |
| A Python recorder with its own checker, written for this run and not in the repository | 4 | 364,250 |

The second recorder logs a digest of every file that it writes or reads:

| Load | Count |
|---|---|
| Files of 32-rank checkpoints; reads of them from another machine | 5,996; 24,768 |
| Reads of the corpus (49 GB); of the churn tree | 12,266; 55,819 |
| Replacements by `rename`, each read at once on another mount | 7,722: 6,540 across shards, 3,109 written through a mapping without `msync`, 1,533 still open and not synced |
| Renames of a directory with an open file that was not synced | 1,135 |
| Small files; those read after another mount's `unlink` | 9,584; 6,669 |
| Changes in place: `pwrite`, `O_SYNC`, `RWF_NOAPPEND`, `mmap`, truncation, rewrites, holes | 9,024 |
| Appends from eight mounts, by `write`, `writev` and `RWF_APPEND`; reads of those logs | 35,646, 532 of them of 1.1 to 3 MB; 1,917 |
| Increments of a counter by eight contenders, under `flock`; `fcntl`; open file description locks | 14,884; 11,392; 10,095 |
| Races of two mounts, each for `O_EXCL`, `rename` and `unlink` | 3,006 |
| Listings | 3,468 |

The recorders' clocks were compared every 5 s. They differed by at most 15.5 ms during the run and 28.3 ms during the fill, the round trip included. Both checkers
used a bound of 29 ms. Checks between the two mounts of one machine need none.

At the end all 25 machines lost power, two nodes stayed off, and new mounts read back every path of both workloads.

## Faults

104 of the 121 faults were drawn at random, 2 to 6 s apart. The others were scheduled. Apart from the power losses on all nodes, at most two nodes had failed at a time.

| Count | Fault |
|---|---|
| 17 | Power loss on all nodes, for 1 to 3 s |
| 27 | Power loss on one or two nodes, for 1 to 12 s |
| 17 | One or two nodes paused for 2 to 18 s, and once two for 75 s |
| 24 | One or two nodes partitioned for 7 to 12 s: from all machines (6), from the mounts (5), from the other nodes (3), or in one direction (10) |
| 10 | The disks of one or two nodes limited to 20 operations and 1 MiB per second, for 10 to 20 s |
| 8 | The clocks of one or two nodes stepped by 30 minutes to a day, and back |
| 3 | 10% loss, reordering and duplication, and 50 ms of delay on one node, for 8 s |
| 2 | One node destroyed, and later two at once. All others lost power meanwhile. Blank machines took the addresses after 2 to 4 minutes |
| 13 | A client machine partitioned (6 s, 45 s), paused (6 s, 40 s) or powered off |

## Promises

| Promise | Evidence | Result |
|---|---|---|
| P1: acknowledged bytes and names survive two failures | Both checkers. The read-back found each file of the second workload with its last content | Held |
| P2: `rename` is atomic and never undone; it publishes buffered writes and stores to mappings | Every read of a replaced file or a renamed directory | Held |
| P3: close-to-open | Hand-offs, changes in place and checkpoint reads | Held |
| P4: sequential writes only | `rejected_write_count` was 0 in 1,074 polls of `status`. At most 78 zones were open | Held |
| P5: never wrong bytes; stalls or `ENOSPC`, never corruption | 228 operations got `ENOSPC`. No read failed | Held |
| Names are consistent at every moment; a retry takes effect once; no directory loop | Every group of names was linearizable | Held |
| `O_EXCL` and concurrent renames have one winner | The races | Held |
| Sizes, modes and extended attributes are current on other mounts, also of new files and directories | 34,063 comparisons | Held |
| A size is never visible before its bytes | 30,980 reads of growing files | Held |
| Appends lose and split nothing | Each acknowledged record was in its log once and whole, in the same order for all readers | Held; see below for sizes |
| Locks exclude and publish writes | No two holders overlapped, and each counter equals its successful increments | Held |
| Locks are granted in arrival order | In the first 23 minutes, later requests preceded 195 of 28,618: at most seven each, unless the waiter's machine was partitioned | Consistent; the 195 were not matched with changes of leader |
| `readdir` returns a lasting entry exactly once | Listings during replacements | Held |
| An unlinked file stays readable while open | The small files | Held |
| Two failures cause a stall, never an error | The `ENOSPC` below. Two `EIO` were on the client whose sessions had expired | Held only while the data fitted |
| A node that returns blank catches up; lost nodes are rebuilt | The cluster became healthy after each replacement | Held |
| The namespace, the extents and the zones agree | `fsck` was clean after the ageing, and after the read-back with and without the two nodes. A scrub of 8.9 GiB found no damage | Held |

No node or mount exited by itself. Only the drives of destroyed machines were marked as failed, and none after the pause of 75 s.

## Stalls

The longest call of either workload, in seconds. The first five rows omit calls that overlap a power loss on all nodes or a fault of a client.

| Condition | `fsync` | `rename` | `flock` | `fcntl` lock | Replacement of a file |
|---|---|---|---|---|---|
| No fault, for 2.5 minutes | 3.8 | 13.8 | 3.9 | 4.7 | 13.7 |
| Two nodes paused for 75 s | 6.8 | 9.8 | 9.9 | 10.8 | 10.5 |
| Two slow disks for 20 s | 19.7 | 20.1 | 19.9 | 28.1 | 22.6 |
| Two nodes destroyed, the first 60 s | 4.9 | 12.4 | 13.0 | 8.2 | 12.4 |
| The same, during the rebuild at 96% of the remaining capacity | 19.9 | 19.3 | 19.5 | 34.1 | 26.3 |
| Three power losses on all nodes within 18 s | 21.2 | 31.9 | 42.6 | 34.8 | 29.2 |
| The first check, at worst | 54 | | 69 | 67 | 80 |

A wait for a lock includes the commits of the holders before it. With a client cut off for longer than its session, another client's `flock` took 44 s.

## What went wrong

- **`ENOSPC` within the fault tolerance.** Two of twenty nodes were destroyed at 86% full. Once they were declared lost, the data took 96% of the remaining
  capacity, which is the limit. Writes failed in two bursts of 2 and 4 s. P5 allows that, but a cluster of this size needs more free space to lose two nodes without errors.
  Five unlocks failed then, and their holders' increments were not committed.
- **A size inside a record.** One reader stopped at a size of 3,745,067 bytes, which the file never had. That is the committed size plus an append of 1,366 bytes by the
  reader's own mount, and other mounts' appends were committed before that one. All bytes were right. [semantics.md](../docs/semantics.md) now lists this.
- **`rename` and `open` took 14 s without any fault.** The cause was not determined. A guess: the `rename` commits buffered data and waits for a segment, which takes up to 10 s more after
  heavy writing ([write-stalls.md](write-stalls.md)), while the kernel holds the directories' locks.
- **Two slow disks stalled some writes and reads for as long as they were slow**, 15 to 20 s. Reads also took up to 14 s when two nodes were cut off from only the mounts for 10 s.
  Neither was diagnosed.
- **Two of 10,000 new simulator seeds failed** (200000..210000). Both were mistakes of the fault injector, which commit f552376 fixes. Seed 200303 chose a crash step from an empty list.
  Seed 202286 revived a dead zone as an open one, so a drive refused to open another. The checker's wrong guess was that the emulator kept a dead zone's slot.

### What the checkers reported

Neither checker was changed or given an exemption after the run. `fault-test check` reported 161 violations of `NoErrors` and none of another rule. The second reported 132.

| First | Second | Cause |
|---|---|---|
| 143 | 85 | `ENOSPC` |
| | 33 | Temporary files that those failed writes left, which have no version in the record |
| | 4 | `ENOENT` from removing a checkpoint file whose write had failed |
| | 8 | The five failed unlocks, and therefore the three counters' totals |
| | 1 | The size inside a record |
| | 1 | A mistake of the checker: it expected a log from before the run, to which nothing was appended |
| 2 | | `EIO` from `flock` and `rename`, after the client's sessions had expired |
| 16 | | Never returned, because the client lost power |

## Controls

One result was changed in a copy of each record. For the previous version of a file in the read-back, `fault-test check` reported one violation each of
`AcknowledgedWrites` and `AtomicRename`. The second checker reported one more violation for each of eight changes: the previous version, a wrong digest, a missing file,
a lost append, a duplicate append, a repeated counter value, an early lock grant and a wrong listing.

## Not covered

Physical drives, the Linux zoned back end and the timing model; corrupt, dead and old drives, which the simulator and the scenarios of the fault test cover; three failed
nodes, which the first check had; mounts that may not trace their callers; and the operator's procedures. A power loss here tears no 4 KiB block, and an `fsync` also saves other
files' creates and renames. `rejected_write_count` was sampled, so a rejection just before a power loss could be missed. The second checker did not judge 1,350 reads that overlapped a
change in place or followed a failed one. The first lets a failed operation take effect at any later time. Pairs of victims were mostly fixed neighbors, and lost nodes
were rebuilt within minutes, not hours.

## The first check

Commit 6dfa8e1 ran on the same configuration for 31 minutes, with 712,149 operations and 119 faults. Its second recorder was another program, without appends, mapped files
before a rename, or races. One machine disappeared for an unknown reason during the 75 s pause of two others, so three nodes had failed for that time. Then 19 reads gave `EIO` and
3,865 writes `ENOSPC`, and everything was readable afterwards. The only other errors were four on a client whose sessions had expired. Seeds 100000..110000 passed.

| What went wrong | Since then |
|---|---|
| With two nodes destroyed, an `fsync` took 54 s and a replacement 80 s, although 700 to 930 zones were empty. With two partitioned for 12 s, an `fsync` took 32 s | [write-stalls.md](write-stalls.md) |
| With three silent nodes, reading a file failed after up to 74 s, although one attempt is retried for only 15 s | The same |
| After its 75 s pause, a node reported a drive as failed | The same |
| A wait for `flock` took 69 s among six contenders | [lock-fairness.md](lock-fairness.md) |
| `ESTALE` after a session's expiry was undocumented | Documented |
| A rehearsal on 20 drives of 168 zones got `ENOSPC` at 95% of the remaining capacity. Its unpaced ageing had a write amplification of 15, against 4 on 40 drives of 256 zones | Not repeated |

## Review of changed tests

Between commits 61086c8 and 6dfa8e1, two became less strict:

- The checker's self-test on a local filesystem omits reads that overlap an append, which a local filesystem does not make atomic.
- The 64-zone tests in `space.rs` allow `ENOSPC` at 91.5% instead of 94%, and the churn with a node down first deletes a twelfth of the files. The original limits and workload run
  on 168 zones. The lowest fill that was measured on 64 zones is 93.76%, so those tests would miss a loss of two points.

Between 6f245ac and dd14e08, every removed or changed line of a test was reviewed. Most were renamed, moved, or follow a change of the product. These check less:

- The credentials test asserts the format of a printed serial, but no longer parses it back.
- Four POSIX tests are ignored without root, one of them older.
- With every class saturated, the scheduler's test expects a seventh of a drive for reads and maintenance instead of a quarter, because there are now two write classes.
