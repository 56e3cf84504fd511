# The layout of the code

## Problem

A review of a4452cf6 found that each fixed bug had added a file, a table or a timeout to a few large types. At 3efab005:

| | Before | After |
|---|---|---|
| Files with an `impl ShardState` | 32 | 12 |
| Files with an `impl ShardLeader` | 24 | 2 |
| Crates with rules of placement | 3 | 1, and a filter in `maintenance` |
| Crates with an import cycle across directories | 8 | 0, with the one exemption below |
| Files in the largest such cycle of `fuse`, `replication` and `client` | 47, 47 and 24 | 0 |

All fields of both types were visible in all of those files. So an invariant such as "every change of an inode's bytes updates its quota" was a comment, and nothing enforced it.

## `routing` (968587c3)

`cluster` held both the map's Raft service and each process's copy of the map, so the libraries of a mount depended on `replication` and openraft. The client half became `routing`. Of 95 changed files, most changed one import. The one binary still links both, and no build time was measured.

## `placement`

The rack limit, the capacity and the summary of free space were in `cluster`, the choice of a new segment's nodes in `allocation`, and the choice of a moved column in `maintenance`. None does I/O, so they moved into one crate. `allocation`, `metadata` and `maintenance` thereby lost their dependency on `cluster`. `maintenance` keeps the test of whether a segment is intact enough to move, which needs its own view of faults.

## Rejoining

The rules already were one state machine in `replication/rejoin`. But its evidence was defined in `store`, and `store` imported the rules' types, so neither could be read alone. The types and the log mark's file moved to `rejoin`, and `store` only persists them. `Floor` became `MinState`, not the suggested `min_log_id`, because it also has a term.

## The state of a shard

| Option | Result |
|---|---|
| A directory for each feature, with its state and its service, as the review proposed | Not built. Most commands change several tables: a truncation changes inodes, extents, segments, quotas and lease holders. Those directories would import each other in cycles, and would mix code without I/O with code that has it |
| Tables with private fields, whose methods take other tables as arguments | Chosen for most of `state/tables` |
| The same for the extents and the quota trees | Their methods call each other, and each would pass on five or six arguments. They borrow their tables once, in an `ExtentEditor` or a `TreeEditor` |

The 12 remaining files hold the commands and reads that span tables, and the snapshot. The inode table owns the quota charges, because every change of an owner, a size or a last link must update them. It still lends out `&mut Inode` for times and modes, so the compiler does not enforce that.

Two stored things constrain the split. The memory estimate decides the results of logged commands, so each table reports its part of exactly the old sum. The snapshot's `Counters` record now has fields of three tables, and is assembled when it is written.

## The leader of a shard

Each feature is a service with private state. It holds a `LeaderContext`, with the term, commits and linearizable reads, and the services that it calls. Those references are `Arc`s that one constructor passes in order, so a cycle cannot be built. Two had to be removed:

- Every commit passed through the quota check, which asks the range leases about open handles, which commit their holders. But a quota limits only mutations, intents and the adoption of an unnamed file. All other actions now commit through the context.
- A clone's hold on credit confirmed the usage with all shards, which reads the credit table. The hold now takes that confirmation as a future.

The handles, undecided transactions and pending zones keep one lock. Separate locks look correct if each reader checks for proposals in doubt after it has locked its table. That would be a change of concurrency, which the single-threaded simulator cannot check, so it was not made.

The cost is 2,500 more lines in `metadata`, a ninth, mostly of imports, accessors and longer paths. Each request clones one or two more `Arc`s, which was not measured.

## Import cycles

The first guess was that `fuse` and `client` would need a redesign. An ordering of their files that minimizes upward imports left only 22 and 18 of those. Most were a constant or a type in the file of its first user, or a state type in the file of its `impl Client`. Only two needed a trait: `LoopbackTarget` and `MmapWriteOwner`.

`client/src/write` and its two subdirectories still form a cycle, and the check counts them as one directory. A file's buffered writes and its leases are one state machine under one lock. Flattening them would satisfy the check, but would open their private fields to all of `write`.

`tests/layout/check_imports.py` takes under 3 s, and reported 209 cycles after the move of placement and before that exemption. It reads imports, not types, so it misses a call to a method that another file's `impl` block defines.

## Duplicates

A search for six or more shared lines found 113 pairs that were added since ee7e6dfa, and 101 remain. Merged were `poll_write` of three streams, the file names of two tree walks, two test fixtures, and the shared steps of 19 scenarios. Those remaining pairs in Rust that were read are struct literals, constants and match arms. About 70 pairs of scenarios remain. Of those that were read, most are variants whose shared lines lie between the steps in which they differ, and a helper would need a callback for each such step.

## Evidence

- The seeds 10000001 to 10000008 print the same outcome and trace hash at 3efab005 and with the changes to `placement`, `replication` and `metadata` on top of it. The hash covers every byte on the network and the drives, with its time.
- The schema, stored-log and stored-cluster tests pass without a changed fixture.
- The changes to `client` and `fuse` were not replayed, because other changes had landed in between.
