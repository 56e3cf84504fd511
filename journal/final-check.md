# The independent checks of format 1

## Problem

The runs in [power-loss.md](power-loss.md) were shorter, at most 78% full, and older than much of the code. Two [earlier checks](#the-earlier-checks) ran on commits
6dfa8e1 and dd14e08. Unknown calls, mapped files, directory moves, pacing, and the handling of slow drives and partial partitions changed afterwards, so a third ran
and ended on commit 3b9204e. The author of each check, a model, wrote none of the filesystem.

**Result: no acknowledged byte or name was lost, and no read returned wrong or outdated bytes.** No fault of a storage node caused an error. The run found that a
killed mount could hang, and that a refused write can change the modification time; see [What went wrong](#what-went-wrong).

## Method

Twenty two-core virtual machines each ran a node with two emulated drives of 256 zones of 1 MiB, on a disk that drops unsynced writes at a power
loss. The cluster had 8 shards, `scale = 256`, no timing model and a `grace_period` of 60 s. Under load their median CPU use was 62 to 75%, network tunnels included.
Four more machines ran three mounts each. Five mounts could trace their callers, four lacked `CAP_SYS_PTRACE`, and three ran in a pid namespace of their own.

The cluster was filled to 85% with 33,000 files (7.2 GB), and aged by 2.6 GB of skewed churn, twice the free space. Three fixes landed during the run.
After each, all processes were restarted with the new binary, and the filesystem and the record continued:

| Commit | Minutes under faults | Destroyed nodes |
|---|---|---|
| 711bc6d | 9, after 2 without | One |
| 20f7fcb | 11 | |
| f64ebf7 | 10, then 8 without | One |
| 3b9204e | 30 | Two at once; later one machine disappeared, unplanned |

Removing and shrinking cold files held the fill at a median of 85.0%. On the last commit it stayed between 82.6 and 86.6%. Earlier it fell as low as 76% for two minutes,
probably because the recorder kept removing files while a dead mount's session delayed their deletion.

In 74 minutes users wrote 68 GB, the cleaner copied 270 GB, and repair wrote 8.5 GB.

| Workload | Machines | Operations, with the fill and the read-back |
|---|---|---|
| `shinglefs fault-test workload` | 3 | 1,485,716 |
| A Python recorder with its own checker, written for this run and not in the repository | 4 | 1,229,557; 410,290 in the last commit's 30 minutes |

The second recorder logs a digest of every file that it writes or reads. It writes through system calls, `io_uring` and `io_submit`, on all three kinds of mount.

| Load | Count |
|---|---|
| Files of 32-rank checkpoints; reads of them, nearly all from another machine | 6,968; 48,196 |
| Reads of the corpus; of the churn tree | 41,824; 117,366 |
| Replacements by `rename` in the churn tree | 23,669 |
| Replacements of 16 contended files, mostly across shards, half of them still open or mapped and not synced; reads of them | 15,730; 131,380 |
| Renames of a directory with an open file that was not synced | 4,493 |
| Small files; those read after another mount's `unlink` | 24,657; 9,801 |
| Changes in place: `pwrite`, `O_SYNC`, `O_DIRECT`, `RWF_NOAPPEND`, `mmap`, truncation, holes, modes, times, extended attributes | 38,927 |
| Writes of disjoint, unaligned ranges of one file by twelve mounts | 31,724 |
| Acknowledged appends; those of 0.5 to 3 MB; reads of the logs | 140,169; 765; 26,410 |
| Increments of a counter by twelve contenders, under `flock`; `fcntl`; open file description locks | 21,364; 16,390; 18,104 |
| Races of two to four mounts for `O_EXCL`; `rename`; `unlink`; each of `mkdir` and `rmdir` | 25,967; 25,990; 23,876; 2,643 |
| Listings | 11,093 |

The recorders' clocks were compared every 3 s. One drifted by 21 ppm, to 0.1 s. A linear fit of each offset was therefore subtracted from the recorded times. The remaining difference
was at most 5 ms, the round trip included. The second checker used that bound, and the first 8 ms.

At the end all 24 machines lost power, two nodes stayed off, and new mounts read back every path of both workloads.

## Faults and stalls

Most faults and their victims were drawn at random, 4 to 12 s apart. The table has the longest system call of either workload in seconds, over all four commits. A call belongs to the fault whose period
it overlaps most. The calls of a client during its own fault are omitted. Processor speeds differ between these machines by up to a factor of two.

| Fault, on one or two nodes unless it says otherwise | Count | `fsync`, `close` | `rename` | `open` | `read` | Lock |
|---|---|---|---|---|---|---|
| None, for 2 minutes | | 3.6 | 2.1 | 1.8 | 0.9 | 5.3 |
| Power loss, 1 to 13 s | 26 | 10.5 | 6.1 | 4.5 | 2.3 | 15.1 |
| Power loss on all nodes, 1 to 3 s | 19 | 10.0 | 9.0 | 7.7 | 6.9 | 19.1 |
| Pause, 3 to 16 s | 11 | 7.2 | 4.3 | 3.0 | 2.2 | 10.5 |
| Pause of two, 75 s | 2 | 6.5 | 4.1 | 2.8 | 2.6 | 10.8 |
| Partition for 8 to 14 s from all machines | 7 | 6.3 | 2.9 | 2.2 | 1.9 | 8.6 |
| The same from the mounts only | 18 | 6.4 | 4.4 | 3.4 | 3.1 | 9.3 |
| The same from the other nodes only | 11 | 10.4 | 5.7 | 6.3 | 1.9 | 10.6 |
| The same in one direction | 14 | 9.0 | 5.1 | 3.5 | 3.0 | 12.0 |
| Disks limited to 20 operations and 1 MiB per second, 12 to 20 s | 16 | 9.7 | 8.1 | 6.7 | 4.0 | 15.3 |
| Clock stepped by 45 s to a day, and back | 9 | 5.1 | 3.3 | 5.2 | 1.0 | 9.9 |
| 10% loss, reordering and duplication, and 50 ms of delay, 8 s | 7 | 2.5 | 3.7 | 2.6 | 1.1 | 5.4 |
| Two different faults on two nodes | 19 | 11.0 | 6.9 | 5.9 | 2.8 | 10.8 |
| One node destroyed, and replaced after 2 minutes | 2 | 5.3 | 6.5 | 3.0 | 4.3 | 11.4 |
| Two destroyed, and replaced after 3 minutes | 1 | 16.1 | 21.5 | 19.3 | 12.2 | 30.8 |
| Power loss on all others while one or two were destroyed, once twice within 14 s | 4 | 30.2 | 31.6 | 31.2 | 32.1 | 32.7 |
| Any of these while the machine that disappeared was absent, so up to three failed nodes | 15 | 18.7 | 19.4 | 16.5 | 16.4 | 24.8 |
| A client partitioned (6 s, 45 s), paused (6 s, 40 s) or powered off | 18 | 6.2 | 3.7 | 2.5 | 1.1 | 45.7 |

Of these 199 faults, 96 hit the last commit. A wait for a lock includes the commits of the holders before it. Two waits, of 33 and 46 s, began at a client's power loss
and count in the last row instead of the next fault's.

## Promises

| Promise | Evidence | Result |
|---|---|---|
| P1: acknowledged bytes and names survive two failures | Both checkers, and the read-back | Held |
| P2: `rename` is atomic and never undone; it publishes buffered writes and stores to mappings | Every replaced name was a linearizable register | Held |
| P3: close-to-open; disjoint writers do not disturb each other | Hand-offs, changes in place, disjoint ranges and checkpoint reads | Held |
| P4: sequential writes only | `rejected_write_count` was 0 in 11,661 polls of `status`. At most 80 zones were open | Held |
| P5: never wrong bytes | Every read, also while three nodes had failed | Held |
| Two failures cause a stall, never an error | No `ENOSPC`, although only 77 MB were available at the least | Held |
| Names are consistent at every moment; a retry takes effect once; no directory loop | Every group of names was linearizable | Held |
| `O_EXCL` and concurrent renames have one winner | The races. 17,909 renames had a caller that its mount could not trace | Held. With a caller outside the pid namespace, 414 renames had a further winner, as documented |
| An unknown `RWF_APPEND` never replaces another mount's bytes | 32,167 such records were acknowledged. 16,094 operations failed with `ESTALE`, each beside another mount's append | Held |
| An unknown `RWF_NOAPPEND` is refused | 2,014 refusals changed no byte | Held |
| Appends lose and split nothing | Each acknowledged record was in its log once and whole, in the same order for all readers. No read ended inside a record | Held |
| A size is never visible before its bytes | 67,674 comparisons | Held |
| Sizes, modes, explicit times and extended attributes are current on other mounts | 39,318 comparisons | Held; see below for times |
| Locks exclude and publish writes | No two holders overlapped, and each read its predecessor's value | Held |
| Locks are granted in arrival order | A request that was 100 ms later preceded 274 of 55,858 | Not decided; the 274 were not matched with changes of leader |
| `readdir` returns a lasting entry exactly once | Listings during replacements | Held |
| An unlinked file stays readable while open | The small files | Held, unless the session had expired |
| Lost nodes are rebuilt; the namespace, the extents and the zones agree | The cluster ended healthy. `fsck` was clean after the ageing, after the faults, and after the read-back with and without the two nodes | Held |
| A dead mount fails its calls, and blocked processes can be killed | Six power losses of a client | Violated once, on 711bc6d |

The collected logs show no node or mount that exited by itself. Those of the five lost machines end up to 14 minutes early.

## What went wrong

- **A killed mount could not exit** (711bc6d). One of its threads was invalidating a page, and waited for a request that the other, dead threads could not answer. It kept `/dev/fuse` open, so ten
  killed application threads still hung after five minutes. Aborting the connection freed them. Commit f64ebf7 adds a watchdog process that does so. The kill that caused this
  hit the whole cgroup, and would hit the watchdog too; [mount-failure.md](../docs/operations/mount-failure.md) has the manual remedy. This run did not exercise the watchdog.
- **A refused write can change the modification time.** After an asynchronous `RWF_NOAPPEND` write beyond the end of the file has failed with `EOPNOTSUPP`, the kernel truncates the file to its
  old size, which sets that time. The bytes and the size stay right. No promise covers it, and it is not fixed.
- **Calls stalled for 32 s** when all nodes lost power twice within 14 s beside a destroyed one. The groups with a voter on it waited for `recovery_timeout` after each restart. One such
  power loss cost 17 to 19 s.
- **Calls took up to 23 s, and a lock 31 s, while two destroyed nodes were rebuilt** and the data filled 95% of the others. That was not diagnosed.
- **The checker's first bounds on clock skew were wrong.** On partial records it used 20 and 25 ms, guessed from a short rehearsal, when the clocks differed by up to 55 ms. `fault-test check` then reported
  about 1,950 violations of ordering. They disappear with the measured offsets.

### What the checkers reported

Neither checker was changed or given an exemption after the run began.

`fault-test check` reported 95 violations of `NoErrors` and none of another rule. The second reported 110, and the same on the uncorrected times with their bound of 103 ms.

| First | Second | Cause |
|---|---|---|
| 87 | 59 | No completion was recorded, because the client lost power |
| 8 | 6 | `EIO` after the client's sessions had expired |
| | 2 | `ESTALE` from reading an unlinked or replaced file after the same |
| | 43 | The modification time after a refused write |

## Controls

The second checker detected each of 22 changes to a copy of its record, such as an outdated version, a wrong digest, a missing file, an overwritten append, an early lock grant
and two winners of a race. On a local cluster of commit e9ef178, which precedes the handling of unknown calls, it reported 485 violations by appends and nine renames
with several winners within a minute. The first checker's controls are the mutations in [fault-test.md](../docs/fault-test.md#what-it-can-detect), which were not repeated.

## Not covered

Physical drives, the Linux zoned back end and the timing model; corrupt, dead and old drives, which the simulator and the scenarios of the fault test cover; a full cluster; reads through
`io_uring`; mappings that race with other calls; permissions; and the operator's procedures. A power loss here tears no 4 KiB block, and an `fsync` also saves other
files' creates and renames. `rejected_write_count` was sampled, so a rejection just before a power loss could be missed. Both checkers let a failed operation take effect at any later
time, and the second stops judging a file after a failed change in place. Lost nodes were rebuilt within minutes, not hours.

## The earlier checks

Both used the same storage cluster, five client machines with two mounts each, and a recorder of their own. Neither found a lost, outdated or wrong byte or name.

| Commit | Minutes | Operations | Faults | Longest `fsync` | Errors |
|---|---|---|---|---|---|
| 6dfa8e1 | 31 | 712,149 | 119 | 54 s | 19 `EIO` and 3,865 `ENOSPC` while a machine had disappeared beside two paused ones; four after sessions had expired |
| dd14e08 | 33 | 839,369 | 121 | 20 s | 228 `ENOSPC` while the data took 96% of 18 nodes; two after sessions had expired |

| Check | What went wrong | Since then |
|---|---|---|
| First | With two nodes destroyed, an `fsync` took 54 s and a replacement 80 s, although 700 to 930 zones were empty. With two partitioned for 12 s, an `fsync` took 32 s | [write-stalls.md](write-stalls.md) |
| First | With three silent nodes, a read failed only after up to 74 s. After a 75 s pause, a node reported a drive as failed | The same |
| First | A wait for `flock` took 69 s among six contenders | [lock-fairness.md](lock-fairness.md) |
| First | `ESTALE` after a session's expiry was undocumented | Documented |
| First | A rehearsal on 20 drives of 168 zones got `ENOSPC` at 95% of the remaining capacity, and had a write amplification of 15 instead of 4 | Not repeated |
| Second | The fill rose to 89.6% once the cold files had run out | The third check held it |
| Second | A reader stopped at a size inside a record, which included its own mount's uncommitted append | [semantics.md](../docs/semantics.md) allows that only for `SEEK_END` |
| Second | `rename` took 14 s without a fault. The wrong guess was a wait for a segment | A rehearsal of the third check traced it to directory moves, which held the cluster-wide lock while they waited for leases. Commit 0114240 fixes it |
| Second | Two slow disks stalled writes and reads for 15 to 20 s. Two nodes that were cut off from the mounts stalled reads for 14 s | [partial-failures.md](partial-failures.md) |
| Second | Simulator seeds 200303 and 202286 failed through mistakes of the injector: it chose a crash step from an empty list, and revived a dead zone as an open one. The wrong guess was that the emulator kept a dead zone's slot | Commit f552376 |

## Review of changed tests

Each check reviewed every removed or changed line of a test. These became less strict:

| Commits | Test |
|---|---|
| 61086c8 to 6dfa8e1 | The checker's self-test on a local filesystem omits reads that overlap an append, which a local filesystem does not make atomic |
| | The 64-zone tests in `space.rs` allow `ENOSPC` at 91.5% instead of 94%, and the churn with a node down first deletes a twelfth of the files. The original limits run on 168 zones. The lowest measured fill on 64 zones is 93.76% |
| 6f245ac to dd14e08 | The credentials test no longer parses a printed serial back. Four POSIX tests are ignored without root |
| | With every class saturated, the scheduler's test expects a seventh of a drive for reads and maintenance instead of a quarter, because there are two write classes |
| e9ef178 to ae0ccca | `write_retries.rs` uses slow drives instead of a partition, which relays now bypass. It still passed when `write_buffers` was made to recurse on a failed append, and on a late one. Since commit 7092383 it fails for both |
| | The decode policy's test no longer checks that k sources are faster. That rule moved to `estimate_decode_latency`, which has no unit test |
| | The simulator restarts a node that is no victim within 100 ms if it crashes again before its first heartbeat, because seed 406928 made a third node lost. Its checks are unchanged |
