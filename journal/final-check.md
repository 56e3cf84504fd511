# The independent checks of format 1

The first part is the check of commit 88db1097. The sections from [Problem](#problem) on are the earlier one, of 393c0f9.

## The check of 88db1097

**Result: in 687,717 operations under 111 faults, on one machine and on fourteen, no acknowledged byte or name was lost, and no read returned wrong or outdated bytes.**
Apart from documented refusals, calls failed only on a mount whose worker had been killed or whose sessions had expired. On nearly full clusters, [calls can wait for minutes](#what-remains). The author of the check, a model, wrote none of the filesystem.

### Load

`shinglefs fault-test workload` ran on three mounts, beside a second recorder for the features that it lacks. That one logs each call with a digest of its result, and a separate program replays the log on a model. Neither is in the repository.

| Promise | The second recorder's load |
|---|---|
| P1, P3: of two changes by different mounts, the later wins, without a lock or `fsync` | 25 overlapping writes, holes, reservations and truncations through three open descriptors |
| Disjoint ranges never disturb each other | Nine ranks write unaligned ranges of one file |
| P2: a directory's `rename` publishes the files below it | Checkpoints of 12 ranks, some through `O_TMPFILE`, with an index that is still open and not synced |
| A lock shows other mounts' stores | Stores to a mapping under `flock`, by the mounts in turn |
| A clone or copy equals its source, with buffered writes, and then changes alone | `tree clone`, `copy`, `remove` and `usage`, `copy_file_range`, and `trash restore` |
| A seal keeps earlier writes and refuses later changes, and no mount has an old state after `unseal` | Writes, creates and unlinks on each mount, before, during and after a seal |
| Each call is checked against the current ACL | Two users open a file, after each change of its ACL or its directory's on another mount |
| Only `write` is refused for a quota; usage stays within it, and all of it is usable | Three mounts fill a new quota at once, and again after an unlink |
| P3, P5: prefetching returns only current bytes | Sequential, strided and random reads of one file on all mounts, and series of small files of which one has just been replaced |

P4 was sampled from `status`. `fault-test check` judged the namespace, appends and locks.

### Runs on one machine

Each had 12 nodes and four shards, at load averages of 50 to 700. One or two nodes, usually leaders, were killed, paused, slowed or partitioned for up to 8 s, or lost their log marks as in a reboot. Mounts were paused and cut off, and
their workers were killed and upgraded meanwhile. The runs with a rolling upgrade also had two restarts of all nodes, one or two dead drives, a blank node and a mount that was paused for 36 s.
Each ended with `fsck`, a kill of all processes, a read of everything without two nodes, and a scrub.

| Build | Fill | Faults | Workers killed; upgraded | Rolling upgrade | Operations | Permitted errors | Violations |
|---|---|---|---|---|---|---|---|
| **88db1097** | 68 to 86% | 54 | 29; 19 | To the same build | 254,812 | 188 | None |
| **From 3efab005 to 88db1097** | 56 to 71% | 32 | 17; 8 | After a minute of faults on mixed builds | 216,500 | 69 | None |
| 3efab005 | 56 to 74% | 46 | 18; 18 | To the same build | 271,898 | 95 | None |
| 3efab005, ten drives per node | 78 to 86% | 24 | 6; 12 | | 59,789 | 57 | None |
| From 3efab005 to a development build of 45bad60f | 57 to 72% | 40 | 14; 19 | As above | 200,122 | 59 | None |
| A development build of 80136906 | 72 to 82% | 31 | 14; 8 | | 71,427 | 121 | None |
| A development build of ffc802c4 | 26 to 34% | 21 | 55; 33 | | 51,847 | 261 | None |

In the first, users wrote 11 GB and the cleaner copied 22 GB. The second recorder's longest operation took 8 s, except beside the paused mount. [power-loss.md](power-loss.md#range-leases-commit-marks-and-resumed-segments) has the run on separate machines.

After each run, the second checker got copies of its record with one planted violation each, such as a wrong digest, a missing name, a lost write, an accepted change of a sealed tree, an outdated ACL, an exceeded quota and a call that never returns. It reported all 13.

### Upgrades of killed clusters

The test suite opens stored drives of each release in the simulator. Here real processes of 8881a29, 2004859 and a4452cf6, as unoptimized builds, ran the fault test's workload until all nodes and mounts were killed, and 88db1097 started on their drives.
Each cluster was read back, ran both workloads through a restart of all nodes, and was read again without two. A tree with links, holes, owners and an extended attribute was compared too. All three passed both checkers, `fsck` and a scrub, in about 21,000 operations each.

The first trial reported a violation of the namespace for 8881a29. The checker identifies files by inode number, and the changelog documents that those changed with a4452cf6. The older half of such a history is now converted.

### The demo

`scripts/demo` passed in a fresh clone, with a build of 54 CPU minutes. `shinglefs demo` passed from the Debian package, installed in an overlay of this host. Each took 14 s. The host already had Rust and all packages, so their installation was not tested.

### What remains

| Finding | State on 88db1097 |
|---|---|
| [K570](bugs/K570-many-fills-displace-refill.md): a cached write was silently lost. A [review](test-review.md#three-fixes-that-their-finder-wrote) found it, and no run did | Fixed; the reproducer passes |
| K571: a random reader of many files took eight times its share | Fixed; it keeps about half of its rate beside a writer, who keeps 28% |
| K415: on 12 drives of 64 zones, 88% full and with a node down, `close` waits for over 160 s | Reproduced |
| K413: with 12 shards on those drives, a `write` waited for over 115 s | Not run. One later run, of 80136906, passed |
| With 8 shards, 94% full, and two nodes that restart every 8 s, a `close` still waited after 143 s on 80136906 | Not run or diagnosed. On 3efab005 the longest call took 71 s |
| Two users who write through one mount get rates in proportion to their threads | Not run; no change was aimed at it |

[independent-checks.md](independent-checks.md#mechanisms-that-those-checks-had-left-out) has those runs. On 88db1097, the checks of resumed segments and of relays passed again. With timed drives, three fills of four shards each ended in `ENOSPC` at 95 to 96%, and no call took over 28 s.

The second checker excuses `EIO`, `ESTALE` or a failed command on a mount whose worker died during that series of calls, and then ignores the affected paths: 63 in the first run. Its calls on one file are sequential or disjoint.
Not covered: physical drives, other kernels, three failures, old drives, unknown callers, exports, the CSI driver, revoked credentials, a rollback, and two different protocol versions.

## Problem

The runs in [power-loss.md](power-loss.md) were shorter, at most 78% full, and older than much of the code. The last of three [earlier checks](#the-earlier-checks) ended on commit
3b9204e. The merge of mapped pages, cached reads beside truncations, replication and the reconciliation of drives changed afterwards, so a fourth ran, entirely on one
release build of commit 393c0f9. The author of each check, a model, wrote none of the filesystem.

**Result: in 33 minutes with 96 faults, no acknowledged byte or name was lost, and no read returned wrong or outdated bytes.** No fault of a storage node caused an error.
One valid append was refused, and a refused write can still change the modification time; see [What went wrong](#what-went-wrong).

## Method

Twenty two-core virtual machines each ran a node with two emulated drives of 256 zones of 1 MiB, on a disk that drops unsynced writes at a power
loss. The cluster had 8 shards, `scale = 256`, no timing model and a `grace_period` of 60 s. Four more machines ran three mounts each, on Linux 7.3. Five mounts could trace their
callers, four lacked `CAP_SYS_PTRACE`, and three ran in a pid namespace of their own. In four samples, the machines' median CPU use was 52 to 72%, network tunnels included.

The cluster was filled to 85% with 33,000 files (7.2 GB), and aged by 2.6 GB of skewed churn, twice the free space. Removing cold files held the fill between 84.4 and 85.7%.
In 34 minutes of load, users wrote 29 GB, the cleaner copied 122 GB, and repair wrote 3 GB.

| Workload | Machines | Operations, with the fill and the read-back |
|---|---|---|
| `shinglefs fault-test workload` | 3 | 619,873 |
| A Python recorder with its own checker, written for these checks and not in the repository | 4 | 626,950 |

The second recorder logs a digest of every file that it writes or reads. It writes through system calls, `io_uring` and `io_submit`, on all three kinds of mount.

| Load | Count |
|---|---|
| Files of 32-rank checkpoints; reads of them from another machine | 3,232; 21,145 |
| Reads of the corpus; of the churn tree | 18,569; 50,572 |
| Replacements by `rename` in the churn tree | 10,182 |
| Replacements of 16 contended files, mostly across shards, half of them still open or mapped and not synced; reads of them | 6,868; 57,531 |
| Renames of a directory with an open file that was not synced | 2,046 |
| Small files; those read after another mount's `unlink` | 10,827; 4,363 |
| Changes in place: `pwrite`, `O_SYNC`, `O_DIRECT`, `RWF_NOAPPEND`, `mmap`, truncation, holes, modes, times, extended attributes | 16,489 |
| Writes of disjoint, unaligned ranges of one file by twelve mounts | 14,407 |
| Stores to shared pages by twelve mounts without a lock, in adjacent slices; in interleaved rows | 4,115; 3,652 |
| Pairs of conflicting stores by two mounts | 1,329 |
| Truncations; appends beside them; cached reads beside them | 4,081; 5,420; 141,930 |
| Acknowledged appends to logs; those of 0.5 to 3 MB; reads of the logs | 63,025; 315; 11,818 |
| Increments of a counter by twelve contenders, under `flock`; `fcntl`; open file description locks | 8,984; 6,482; 8,326 |
| Races of two to four mounts for `O_EXCL`; `rename`; `unlink`; each of `mkdir` and `rmdir` | 11,788; 11,797; 10,808; 1,251 |
| Listings | 5,022 |

The recorders' clocks were compared every 3 s, and a linear fit of each offset was subtracted from the recorded times. Both checkers allowed 8 ms of skew: the largest remaining
difference, the round trip included, plus 1 ms.

At the end all 24 machines lost power, two nodes stayed off, and new mounts read back every path of both workloads.

## Faults and stalls

Most faults and their victims were drawn at random, 4 to 12 s apart. The table has the longest system call of either workload in seconds. A call belongs to the fault whose period
it overlaps most. The calls of a client during its own fault are omitted. Processor speeds differ between these machines by up to a factor of two.

| Fault, on one or two nodes unless it says otherwise | Count | `fsync`, `close` | `rename` | `open` | `read` | Lock |
|---|---|---|---|---|---|---|
| None, for 23 s | | 2.2 | 2.0 | 1.2 | 1.2 | 4.5 |
| Power loss, 1 to 11 s | 10 | 4.9 | 4.2 | 4.3 | 1.5 | 15.7 |
| Power loss on all nodes, 1 to 3 s, once three times within 24 s | 11 | 9.8 | 8.8 | 8.3 | 6.5 | 24.6 |
| Pause, 2 to 16 s | 7 | 5.6 | 5.2 | 4.0 | 3.2 | 11.1 |
| Pause of two, 75 s | 1 | 7.0 | 4.5 | 2.9 | 1.6 | 11.3 |
| Partition for 8 to 14 s from all machines | 4 | 8.0 | 7.1 | 4.4 | 2.9 | 12.7 |
| The same from the mounts only | 6 | 5.6 | 3.4 | 2.4 | 2.6 | 10.5 |
| The same from the other nodes only | 4 | 8.4 | 5.8 | 3.7 | 2.4 | 11.0 |
| The same in one direction | 6 | 9.8 | 6.8 | 3.5 | 4.4 | 9.0 |
| Disks limited to 20 operations and 1 MiB per second, 15 to 20 s | 7 | 12.1 | 10.9 | 6.0 | 4.4 | 14.8 |
| Clock stepped by 45 s to a day, and back | 6 | 2.2 | 2.5 | 1.4 | 2.3 | 10.0 |
| 10% loss, reordering and duplication, and 50 ms of delay, 8 s | 3 | 5.2 | 15.2 | 9.1 | 1.3 | 7.9 |
| Two different faults on two nodes | 17 | 10.6 | 4.7 | 5.5 | 11.0 | 12.8 |
| One node destroyed, and replaced after 2 minutes | 1 | 8.8 | 3.7 | 4.4 | 1.7 | 10.4 |
| Two destroyed, and replaced after 3 minutes | 1 | 8.6 | 5.1 | 4.1 | 3.4 | 59.7 |
| Power loss on all others while one or two were destroyed | 2 | 17.5 | 20.3 | 17.3 | 16.0 | 26.7 |
| A client partitioned (6 s, 45 s), paused (6 s, 40 s) or powered off | 10 | 1.9 | 2.5 | 1.8 | 1.5 | 31.8 |

A wait for a lock includes the commits of the holders before it. The waits of 32 and 60 s began at a client's power loss, after which its sessions keep their locks for 30 s. The longer one
also spanned a power loss of all nodes beside two destroyed ones. The `rename` of 15 s began during the recovery from the other such power loss. The `read` of 11 s began on a client about 2 s
after its own partition of 45 s, and was not diagnosed.

## Promises

| Promise | Evidence | Result |
|---|---|---|
| P1: acknowledged bytes and names survive two failures | Both checkers, and the read-back | Held |
| P2: `rename` is atomic and never undone; it publishes buffered writes and stores to mappings | Every replaced name was a linearizable register | Held |
| P3: close-to-open; disjoint writers do not disturb each other | Hand-offs, changes in place, disjoint ranges and checkpoint reads | Held |
| P4: sequential writes only | `rejected_write_count` was 0 in 2,085 polls of `status`. At most 81 zones were open | Held |
| P5: never wrong bytes | Every read. The run did not lose too much to decode | Held |
| Two failures cause a stall, never an error | No `ENOSPC`, although only 98 MB were available at the least | Held |
| Names are consistent at every moment; a retry takes effect once; no directory loop | Every group of names was linearizable | Held |
| `O_EXCL` and concurrent renames have one winner | The races. 8,006 renames had a caller that its mount could not trace | Held. With a caller outside the pid namespace, 203 renames had a further winner, as documented |
| Mounts can store to disjoint bytes of one page | 7,763 acknowledged stores, 2,536 of them with another mount's commit after their load | Held |
| Of two stores to one byte, the first commit stays and the other gets `ESTALE` | All 1,329 pairs | Held |
| A cached read beside a truncation returns no zeros | 141,930 reads, of which 7,243 were shorter than their predecessor | Held, even in the last page, where zeros are allowed |
| An unknown `RWF_APPEND` never replaces another mount's bytes | 14,116 such records were acknowledged. 7,616 operations failed with `ESTALE`, each beside another mount's append | Held |
| An unknown `RWF_NOAPPEND` is refused | 813 refusals changed no byte | Held |
| An unknown write with only `O_APPEND` is never refused | All appends | **Violated once** |
| Appends lose and split nothing | Each acknowledged record was in its log once and whole, in the same order for all readers. No read ended inside a record | Held |
| A size is never visible before its bytes | 29,948 comparisons | Held |
| Sizes, modes, explicit times and extended attributes are current on other mounts | 16,652 comparisons | Held, except for 13 modification times after a refused write |
| Locks exclude and publish writes | No two holders overlapped, and each read its predecessor's value | Held |
| Locks are granted in arrival order | A request that was 100 ms later preceded 125 of 23,792. Of those, 113 overlapped a change of some shard's leader, nine were near their client's own fault, and three near a node's partition from the mounts | Not decided, because arrivals are not recorded |
| `readdir` returns a lasting entry exactly once | Listings during replacements | Held |
| An unlinked file stays readable while open | The small files | Held, unless the session had expired |
| Lost nodes are rebuilt; the namespace, the extents and the zones agree | The cluster ended healthy. `fsck` was clean after the ageing, after the faults, and after the read-back with and without the two nodes | Held |

No node or mount exited by itself or panicked. The logs of the three destroyed machines were collected seconds before their end.

## What went wrong

- **A plain `write` with `O_APPEND` failed with `EOPNOTSUPP`**, in one of the 5,420 appends beside truncations. Its mount lacked `CAP_SYS_PTRACE`, and took the call for `RWF_NOAPPEND`.
  It needs no fault: open the file beside a cached reader while another mount appends to it and truncates it. On a local cluster that failed in 7 of 2,876 rounds, each time for the next write too,
  and in none of 1,198 on a mount that may trace. By reading the code, `raise_size` leaves the kernel's size alone if the file has been truncated since the `open`, but `opened_size_bytes`
  keeps the larger size, so `is_below_kernel_size` holds. Commit 229130b fixes it: its regression test failed 6 of 6 runs before and none of 18 after, and the
  reproducer none of 2,625 rounds. The check on separate machines was not repeated on that commit.
- **A refused write can change the modification time.** After an asynchronous `RWF_NOAPPEND` write beyond the end of the file has failed with `EOPNOTSUPP`, the kernel truncates the file to its
  old size, which sets that time. The bytes and the size stay right. The third check found it. No promise covers it, and it is not fixed.
- **A mount without `CAP_SYS_PTRACE` returned zeros** to a cached reader beside truncations, in a rehearsal on commit d38750f: 41 of 18,844 reads. [mapped-files.md](mapped-files.md) has the fix.
  On 393c0f9 the same script found none in 15,850 reads.
- **The scenario `old-data+old-data` failed** in a separate, local run of the fault test on commit e8cd217; see [lost-state.md](lost-state.md#a-late-commit-to-an-old-data-drive). All 58 scenarios passed on 393c0f9.

### What the checkers reported

Neither checker was changed or given an exemption after the run began. `fault-test check` reported 49 violations of `NoErrors` and none of another rule. The second reported 41.

| First | Second | Cause |
|---|---|---|
| 43 | 24 | No completion was recorded, because the client lost power within 3 s |
| 3 | 3 | `EIO` from `rename`, `unlink` or `fsync` across the client's pause of 40 s or partition of 45 s, which expired its sessions |
| 3 | | `ESTALE` from reading an unlinked or replaced file across the same |
| | 13 | The modification time after a refused write |
| | 1 | The refused append |

## Controls

The second checker detected each of 27 changes to a copy of its record, such as an outdated version, a wrong digest, a missing file, an overwritten append, a lost store, an early lock grant
and two winners of a race. It also found real faults of older builds, each within a minute on a local cluster:

| Build | Reports |
|---|---|
| Commit e9ef178, before the handling of unknown calls | 485 violations by appends, and nine renames with several winners |
| Before the merge of mapped pages | 424 violations by 206 stores, all 38 conflicting stores, and zeros in 7 of 26 series of reads beside truncations |

The first checker's controls are the mutations in [fault-test.md](fault-test.md#mutations-that-it-caught), which were not repeated.

## Not covered

Physical drives, the Linux zoned back end and the timing model; three failures, and corrupt, dead and old drives, which the simulator and the scenarios of the fault test cover; a full cluster; reads through
`io_uring`; a merge after its page's copy was evicted, and stores under locks; `O_TMPFILE`, `SEEK_HOLE`, `sendfile`, `splice` and `copy_file_range`; permissions; the mount's watchdog; and the operator's procedures.
A power loss here tears no 4 KiB block, and an `fsync` also saves other
files' creates and renames. `rejected_write_count` was sampled, so a rejection just before a power loss could be missed. Both checkers let a failed operation take effect at any later
time. Lost nodes were rebuilt within minutes, not hours.

## The earlier checks

All used the same storage cluster. The first two had five client machines with two mounts each, and a recorder of their own. The third restarted its processes after each of three fixes, and
spent its last 30 minutes and 96 faults on commit 3b9204e. None found a lost, outdated or wrong byte or name, although unplanned losses of a machine left the first and the third with three failed nodes at times.

| Commit | Minutes | Operations | Faults | Longest `fsync` | Errors |
|---|---|---|---|---|---|
| 6dfa8e1 | 31 | 712,149 | 119 | 54 s | 19 `EIO` and 3,865 `ENOSPC` while a machine had disappeared beside two paused ones; four after sessions had expired |
| dd14e08 | 33 | 839,369 | 121 | 20 s | 228 `ENOSPC` while the data took 96% of 18 nodes; two after sessions had expired |
| 711bc6d, 20f7fcb, f64ebf7, 3b9204e | 74 | 2,715,273 | 199 | 30 s | 14 `EIO` and two `ESTALE` after sessions had expired |

| Check | What went wrong | Since then |
|---|---|---|
| First | With two nodes destroyed, an `fsync` took 54 s and a replacement 80 s, although 700 to 930 zones were empty. With two partitioned for 12 s, an `fsync` took 32 s | [write-stalls.md](write-stalls.md) |
| First | With three silent nodes, a read failed only after up to 74 s. After a 75 s pause, a node reported a drive as failed | The same |
| First | A wait for `flock` took 69 s among six contenders | [lock-fairness.md](lock-fairness.md) |
| First | `ESTALE` after a session's expiry was undocumented | Documented |
| First | A rehearsal on 20 drives of 168 zones got `ENOSPC` at 95% of the remaining capacity, and had a write amplification of 15 instead of 4 | Not repeated |
| Second | The fill rose to 89.6% once the cold files had run out | The third check held it |
| Second | A reader stopped at a size inside a record, which included its own mount's uncommitted append | [semantics.md](../docs/reference/semantics.md) allows that only for `SEEK_END` |
| Second | `rename` took 14 s without a fault. The wrong guess was a wait for a segment | A rehearsal of the third check traced it to directory moves, which held the cluster-wide lock while they waited for leases. Commit 0114240 fixes it |
| Second | Two slow disks stalled writes and reads for 15 to 20 s. Two nodes that were cut off from the mounts stalled reads for 14 s | [partial-failures.md](partial-failures.md) |
| Second | Simulator seeds 200303 and 202286 failed through mistakes of the injector: it chose a crash step from an empty list, and revived a dead zone as an open one. The wrong guess was that the emulator kept a dead zone's slot | Commit f552376 |
| Third | A killed mount could not exit (711bc6d). One thread was invalidating a page, waited for a request that the dead threads could not answer, and kept `/dev/fuse` open. Ten killed application threads still hung after five minutes | Commit f64ebf7 adds a watchdog that aborts the connection. A kill of the whole cgroup, as here, hits it too; [mount-failure.md](../docs/operations/mount-failure.md) has the remedy |
| Third | Calls stalled for 32 s when all nodes lost power twice within 14 s beside a destroyed one. The groups with a voter on it waited for `recovery_timeout` after each restart | One such power loss cost 17 to 19 s then, and up to 20 s in the fourth check |
| Third | Calls took up to 23 s, and a lock 31 s, while two destroyed nodes were rebuilt and the data filled 95% of the others | Not diagnosed. In the fourth check they took 9 s and 14 s |
| Third | The fill fell to 76% for two minutes, probably because the recorder kept removing files while a dead mount's session delayed their deletion | Not repeated |
| Third | The first bounds on clock skew, 20 and 25 ms, were guessed from a short rehearsal, but one clock drifted by 21 ppm. `fault-test check` reported about 1,950 false violations of ordering | They disappear with the measured offsets |

## Review of changed tests

Each check reviewed every removed or changed line of a test. From commit c214785 to 393c0f9, tests were only added. These became less strict:

| Commits | Test |
|---|---|
| 61086c8 to 6dfa8e1 | The checker's self-test on a local filesystem omits reads that overlap an append, which a local filesystem does not make atomic |
| | The 64-zone tests in `space.rs` allow `ENOSPC` at 91.5% instead of 94%, and the churn with a node down first deletes a twelfth of the files. The original limits run on 168 zones. The lowest measured fill on 64 zones is 93.76% |
| 6f245ac to dd14e08 | The credentials test no longer parses a printed serial back. Four POSIX tests are ignored without root |
| | With every class saturated, the scheduler's test expects a seventh of a drive for reads and maintenance instead of a quarter, because there are two write classes |
| e9ef178 to ae0ccca | `write_retries.rs` uses slow drives instead of a partition, which relays now bypass. It still passed when `write_buffers` was made to recurse on a failed append, and on a late one. Since commit 7092383 it fails for both |
| | The decode policy's test no longer checks that k sources are faster. That rule moved to `estimate_decode_latency`, which has no unit test |
| | The simulator restarts a node that is no victim within 100 ms if it crashes again before its first heartbeat, because seed 406928 made a third node lost. Its checks are unchanged |
| 8ddb483 to c214785 | In `leader_with_full_drive_hands_over_to_a_voter_with_free_space`, the other voters have 8 MiB instead of 3, which they also filled, against the test's premise. It now asserts that only one node is full |
| | `hole_remains_beside_overlaid_write` was removed with its subject. `entry_survives_only_while_it_is_used` no longer exercises the key that is derived from an extent |

## Summary of the run on separate machines

On commit 393c0f9, the workload ran under faults for 33 minutes on 20 storage and four client virtual machines, aged and 85% full, beside a second workload with its own checker.
Processor speeds differed by up to a factor of two.

| Quantity | Result |
|---|---|
| Faults | 96: power loss, pauses, partitions, slow disks, packet loss, clock steps, and three destroyed nodes, two of them at once |
| Operations of both workloads | 1,246,823 |
| Lost, outdated or wrong data or names | None |
| Errors caused by faults | Six `EIO` and three `ESTALE`, all on a client whose sessions had expired |
| Defects | One `EOPNOTSUPP` from an untraceable append beside a truncation, which commit 229130b fixes; a refused `RWF_NOAPPEND` write can change the modification time |
| Longest `fsync`, `rename` and wait for a lock, in 23 s without a fault | 2 s, 2 s, 5 s |
| The same with faults of one or two nodes, destroyed ones included | 12 s, 11 s, 16 s |
| The same when all nodes lost power | 10 s, 9 s, 25 s |
| The same when all nodes lost power beside destroyed ones | 18 s, 20 s, 27 s |
| Longest wait for a lock after a client's power loss; if all nodes then lost power too | 32 s; 60 s |
| The 58 scenarios, on one machine | All pass. On the preceding commit, [`old-data+old-data` failed](lost-state.md#a-late-commit-to-an-old-data-drive) |
