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
