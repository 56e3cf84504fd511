# Fault test on real mounts

The simulator calls the client library, so it never meets the kernel's dentry cache, page cache or signals. This test does, and its
checker was written without sharing code with the filesystem. All runs were on a 32-core machine with a load average of 100 to 270.

## Design

- **Self-identifying words** instead of a hash per file: a reader records which write each byte came from, so overwrites, appends and
  partly unreadable files are judged offline. The cost is that all lengths are multiples of 8.
- **porcupine-rs only for names.** File versions are unique, so a pairwise test decides their linearizability without a search. The
  contended names change every 4 s, which bounds each search. The crate depends on `criterion`, which lengthens the build.
- **Partitions by group id.** Ports identify only a node's incoming connections. Each node runs under its own group id, and
  nftables marks every connection with both ends.

## The search under clock skew

porcupine-rs exhausted 20 GB on a history of 382,181 operations at a skew bound of 100 ms ([power-loss.md](power-loss.md)). It needs an interval order, so the bound had to lengthen every
operation, also relative to the same thread's next ones. Our own search replaced it. It orders the operations of one client exactly, takes read-only operations at once, and counts
interchangeable failed operations. A test compares it with an enumeration of all orders on 5,000 histories.

| Generated rounds of 200 operations per mount, 100 ms, loaded machine | Slowest of 30 |
|---|---|
| 2 hosts with 2 mounts each | 8 ms; 62 ms if 2% of the operations fail |
| 4 hosts with 1 mount each | 28 ms; 156 ms if 2% fail |
| 4 hosts with 2 mounts each | 355 ms |

The whole check of 942,770 operations, from two clients with two mounts each on tmpfs, took 9 s of CPU and 0.8 GB, at 100 ms and at 1,000 ms. It found 108 reads that saw part of an
append in progress. tmpfs allows that, so the checker's own test on a local filesystem could have failed by chance; that test now leaves out reads that overlap an append.

## Faults found in the system

1. **`rename` of a directory failed with `ESTALE`, on every attempt,** after another mount had moved it to another parent. It needed no
   injected fault and failed almost every scenario of the first run. The kernel has one dentry per directory, and moves it on a lookup
   only if it gets the rename mutex, which `rename` itself holds. Invalidating the old entry needs a lock that the rename may hold; a new
   generation would fail every descriptor in the directory. The mount now gives the moved directory a new node id. The price is that
   `getcwd` can fail for a process that was already inside it.
2. **A mount resolved a directory by a name that it no longer had** (P2), 100 ms after another mount's rename had returned. The first
   mount had renamed the directory to that name, and the kernel kept the old entry's TTL for it, while the shard held a lease only for the
   old name. The shard now leases the new entry to the renaming mount. Waiting out the mount's own lease would have cost each rename 1 s.
3. **`fsck` reported zones shared by two segments** after a crash of all nodes. One of each pair was a segment with no committed block, whose
   bindings the crash had erased. It was a false report; `fsck` now ignores such segments.
4. **`fsync` failed with `ENOSPC` at 45% fill** in `three-dead`. By the capacity formula, when nine whole nodes and one with a single drive
   remain, every 8+2 segment needs that drive and the capacity halves. A ten-node cluster would meet this after one lost drive. The full
   width is now the one that stores the most.
5. **The cleaner copied without gain while three nodes' drives were dead:** 2.8 and 3.3 GB in two runs, against 0.1 to 0.3 GB in most
   scenarios. The likely cause is bug 11 in [simulator.md](simulator.md): stripes for eight data columns went into segments with seven, and
   their padding made each copy a victim again. Later builds did not repeat the 3 GB: two runs of `three-dead` copied 254 and 282 MB
   without that fix, and 184 and 205 MB with it.

## Faults in the test

- Nine scenarios of the second run timed out, all after the driver had restarted every node. The first guess was a slow serial rebuild. But
  `local up` gives each node its own session, and so its own scheduler autogroup, while the driver's restarts shared one. With a session
  each, and the same timeouts, all nine passed.
- The four directories were on only two shards, because a mount keeps quick `mkdir` calls together. They are now on four.

A review of these two changes found the checker and all timeouts unchanged, and the new sessions equal to those of `local up`. The same commit
also changed the choice of victims: a shard leader is drawn on purpose for 60% of first and 40% of second victims instead of 75%, in favour of
the map leader and fellow voters. So a seed picks other victims than before, and that commit alone does not isolate the cause of the timeouts.

## Result

With fixes 1 to 4, all 54 scenarios passed with seed 1 in one run of a development build: 59 to 164 s each, six at a time.
They recorded 308,744 operations. `quick` took 137 s on two cores that other programs also used.

Without the data flush, `cluster-crash` had 774 failed operations when it was stopped after 220 s. Without the read hash,
`three-corrupt` had 874 wrong reads. Without the retry check, `leader-kills` had one history that was not linearizable and three errors.

Removing the lease check was missed at first. A mount that is paused beyond its session is stopped by the session check, a commit to a freed
segment is still refused, and a commit to a segment that is being cleaned only keeps it alive. The harmful history needs a live session, and
a rebuild between a stripe and its commit: the new column then ends before the stripe. `mount-pause-rebuild` builds it. With one round it caught
the mutation in three of five runs, because most late commits name a segment that is already freed. With six rounds it caught it in four of
four runs, and passed three of three without the mutation.

## Repeat after the later fixes

All 55 scenarios passed in one run on `67ef1dd` with the placement change of `2ed27a8`: 338,755 operations in 9 minutes, with seven jobs.
All 58 passed in one run on `dd14e08`: 441,051 operations, with six jobs.

## The check of each promise

| Promise in semantics.md | Load | Check |
|---|---|---|
| P1: acknowledged bytes and names survive two failures | Small files, overwrites and churn, ended by `fsync`, `fdatasync` or only `close` | `AcknowledgedWrites`, `CompleteReadBack` |
| P2: `rename` is atomic and never undone | Checkpoints and churn are renamed into place, mostly across shards, beside readers | `AtomicRename` |
| P3: close-to-open | One mount rewrites or overwrites a file that others have cached | `AcknowledgedWrites` |
| P4: sequential writes only | All | `rejected_write_count` is 0, `max_open_zone_count` at most 128 |
| P5: `EIO`, never wrong bytes | Every word that is written names its write and offset | `CorrectBytes`; scenarios `three-*` |
| Names are consistent at every moment; `O_EXCL`; retries take effect once; no directory loop | Create, open, unlink, link and three kinds of rename on five names in four shards; `mkdir`, `rmdir`; opposing directory renames | `LinearizableNamespace`, `fsck` |
| `O_APPEND` loses and splits nothing | All mounts append to one log | `AtomicAppends` |
| Locks span mounts and publish writes | A counter under `flock` | `ExclusiveLocks` |
| An unlinked file stays readable while open | A read after another mount's `unlink` | `AcknowledgedWrites`, `NoErrors` |
| Two failures cause a stall, never an error, if the data fits on the other nodes | All | `NoErrors`; every thread progresses before the faults are healed |
| Blocked processes can be killed, unmounting needs no cluster, open files continue | Scenario `outage` | The driver |

An operation that fails or never returns may take effect at any later time, or never. After `ENOSPC`, it changes no name and writes no further byte. Only these errors are allowed:

| Fault | Errors |
|---|---|
| A killed mount | On it: `ENOTCONN`, `ECONNABORTED`, `EIO` and `ESTALE` |
| A killed worker, or a mount paused beyond its session | On it: `EIO` and `ESTALE` |
| Three lost columns | `EIO` from reads of the files with such a segment |
| A long outage | `EIO` on a locked file |
| A full cluster | `ENOSPC` in operations that write |

Not covered: `mmap`, `fallocate`, `fcntl` locks, `readdir`, extended attributes, a partitioned mount, and nodes that stay down beyond the grace period.

## The scenarios

The cluster has 12 nodes with two drives of 128 zones of 256 KiB, four shards and three loaded mounts. It is about 45% full and
fragmented, and a scenario fails if the cleaner copies nothing. Most victims are leaders, or voters of the other victim's group.

| Name | Faults |
|---|---|
| `A+B` (45) | Each pair of `kill`, `pause`, `partition`, and `dead-`, `empty-` or `old-` with `data` or `metadata` drives, on two nodes |
| `slow-nodes` | Six pairs of nodes in turn have drives 3 to 400 times slower, or are paused or partitioned with a period of 0.1 to 10 s. No call may take over 5 s; a lock's wait counts from the previous unlock |
| `leader-links` | Four times, two leaders lose their link to each other |
| `blocked-ports` | Two nodes accept no connection for 35 s, while their own work |
| `slow-mount-links` | The mounts share 100 Mbit/s; then `kill+pause` |
| `many-shards` | 47 shards, so 20 replicas on each drive: `empty-metadata+old-metadata`, then `cluster-crash-two-lost` |
| `full-cluster` | `kill+empty-data` at 85% full. Then writes until `ENOSPC`, which must come above 90%; then reads and deletions with two nodes killed |
| `leader-kills` | 20 kills and restarts |
| `transaction-crashes` | A node is killed at each of the 11 steps of a two-phase commit, under the whole workload with its opposing renames |
| `cleaning-crashes` | A node is killed at each of the 13 steps of one copy. Before the copy is repeated, its files are overwritten, truncated and unlinked. A reader holds the old locations |
| `cleaning-races` | The same changes while the worker is stopped with the old bytes read, or written. It then continues, in half of the cases after a node of the victim has returned blank |
| `cluster-crash` | All nodes are killed twice, then with all mounts |
| `cluster-crash-two-lost` | All nodes are killed, and two return blank |
| `mount-kill`, `mount-pause` | A mount is killed, or paused for 5 s and 35 s, while a paused node keeps its stripes incomplete |
| `mount-pause-rebuild` | Six times, all mounts are paused for 10 s between a stripe and its commit, while two of its columns are lost and rebuilt. `fsck` runs each time |
| `worker-kills`, `worker-upgrades` | Random mounts lose their worker 200 times, or are upgraded in place 100 times |
| `upgrades` | `local upgrade` to a copy of the binary with the next protocol version, and back. Then `pause+empty-metadata` in a mix of both, the upgrade and `finalize`. It takes 10 minutes |
| `three-dead`, `three-corrupt` | The data drives of three nodes fail, or have a wrong bit in every block, and then return. Some ranges must give `EIO` and all others the right bytes. With dead drives, `fsck` must list each affected file |
| `outage` | All nodes are down for more than 35 s |
| `quick` | A killed mount, `pause+old-metadata`, `kill+empty-data` |

The `cleaning-*` scenarios stop the workload first. They and `transaction-crashes` use breakpoints: a node that was started with `SHINGLEFS_BREAKPOINT_DIRECTORY`
sends itself `SIGSTOP` at a step after which a file in that directory is named.

Every scenario ends alike: the cluster must become healthy and pass `fsck`; every process is killed and restarted; two more nodes
are killed; and every path is read back. Each step has 120 s.

## Mutations that it caught

`tests/mutations/run.py` removes one safeguard at a time in a temporary copy:

```sh
tests/mutations/run.py --build 'cargo build -p shinglefs' --mutation data-flush -- target/debug/shinglefs fault-test run cluster-crash
```

| Mutation | Scenario | Result of one run |
|---|---|---|
| `data-flush`: appends are acknowledged without a flush | `cluster-crash` | Caught: acknowledged bytes give `EIO` |
| `read-hash`: reads skip the writer's hash | `three-corrupt` | Caught: `CorrectBytes` |
| `retry-fence`: a retried request is executed again | `leader-kills` | Caught: `LinearizableNamespace`, `NoErrors` |
| `lease-fence`: a commit is accepted after its lease was lost | `mount-pause-rebuild` | Caught: `fsck` finds short columns |
