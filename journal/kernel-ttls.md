# TTLs in the kernel

## Problem

With TTLs of zero, each directory of a path cost a `LOOKUP` and a `GETATTR`. A warm Python import took 3.4 times as long as on a local disk.
TTLs had been removed because the kernel counts one from when the caller next runs ([K5](bugs/K5-old-directory-name-resolves.md)).

## What the kernel offers

This is from its behavior and from memory of its source. The tests in `posix/scheduling.rs` confirm the first two rows.

| Notification | Lock | A reply that is applied later |
|---|---|---|
| Invalidate attributes | None | Is ignored |
| Expire a name | The parent's, exclusively | Sets the TTL again |
| Invalidate a name, or raise the epoch | The same; none | Is harmless. But the kernel also detaches mounts below the directory, and `getcwd` fails there |

## Options

| Option | Result |
|---|---|
| Long TTLs, and expiry of the name before the acknowledgement | Rejected. A create holds the parent's lock while its shard may wait for that acknowledgement, and a late reply undoes the expiry |
| Short TTLs, and the acknowledgement after their end | Rejected. Each rename of a busy directory waits for 1,500 mounts' TTLs, and a starved thread still outlasts the shard's timeout |
| **Short TTLs, and the parent's attributes as a gate** | Chosen |

The kernel checks a directory's permissions before it uses any name in it. So a recall only invalidates attributes, which cannot block, and is acknowledged at once.
The next walk then sends a `GETATTR`, which the mount holds until the outdated name's TTL has ended. That TTL counts from evidence that its thread has run: its next request, or its state in `/proc`.
The shard's protocol is unchanged, so no change waits longer than before, whatever the number of mounts.

A TTL of 16 ms already removes nearly all requests for the directories of a busy path. A longer one would lengthen the wait after a rename, and shorten the margin to the lease's end.
A directory gets TTLs after eight uses without a change, so one in which a checkpoint creates files gets none.

Files get none, unless they are [sealed](sealed-trees.md) and `cache_attributes` is set. Their renewal lasts 50 ms, which leaves no margin, and a longer one would let a paused mount delay each commit to a file that it has looked up.

## What relied on a request for each step

| Mechanism | Now |
|---|---|
| Two lookups without a `GETATTR` between them are a rename (K65) | In a cached directory, the mount also asks `/proc`, or else tests the directory's lock. A directory's cached name counts as a first lookup |
| `..` follows another mount's move | A directory's attributes also depend on the lease of its name |
| A loopback call detects its arrival by a `GETATTR` | It suspends that directory's TTL |
| `st_ino` comes from a `GETATTR`, because fuser's reply to a lookup has the node id there | A concurrent `stat` could read that number, so the mount encodes the reply itself |
| The kernel drops an ACL before each check | One invalidation precedes the first TTL under a lease |

## Attributes are not cached by default

The first version (53be5eb8) also gave attributes a TTL. FUSE has no absolute expiry, so only a running worker can cancel a late reply. If the worker and that reply were both delayed beyond the lease, by 110 to 470 ms,
calls could see the old directory for one TTL. A pause must not cost a right answer, so that became a setting.

Names alone are exact under any pause, because each step still waits for the worker's `GETATTR`. They save half of the requests of a path.

Waiting for each holder's acknowledgement or session end only narrows the window, and a dead mount would delay the rename of a checkpoint's directory by 30 s.

### Neither are sealed attributes (K451)

An unseal does wait so, and sealed inodes therefore had a TTL by default. But a stop that outlasted the mount's session, or one in the first 0.5 s of a new leader, still left the window. They now need the same setting, which became `cache_attributes`.
That costs a sealed tree the difference between the second and fourth row [below](#figures). Its opens and lookups still need no request to the shard.

| Option | Why not |
|---|---|
| The unseal waits without a limit | A dead host would block it for good, and a new leader would need a replicated list of holders |
| A timer's signal handler clears the TTL in the reply's buffer | It covers a stopped worker, but not a caller that applies its reply late, nor a paused virtual machine |
| No TTL for the root, as a gate for the rest | A walk from a descriptor or a working directory passes no root, and `chdir` and `O_PATH` do not show where one can start |
| The `LOOKUP` of a file, which has no TTL, fails with `ESTALE` after a late reply | Exact for files. But `stat`, `access` and `chdir` of a directory send nothing |

## A new worker

Each TTL has a record in shared memory until it has ended. A successor invalidates those attributes, and gates those names. Only then does its `ReplaceSessions` [end the predecessors' leases](mount-supervisor.md#the-pauses-above-1-s).

## Figures

`import pandas, scipy.stats` loads 1,166 modules, from about nine directories below the mount point. These are two warm runs each, of a development build at a load of 90 on 32 cores, with a copy of an environment that pip wrote.
The worker's `read` calls count its FUSE requests and its replies from nodes. Unlike the times, they depend little on the load.

| Cache | Seconds | `read` calls |
|---|---|---|
| A local disk | 3.1, 2.6 | |
| Default: names | 13.5, 13.6 | 58,900, 58,500 |
| Attributes of directories | 6.8, 6.8 | 20,900, 20,900 |
| Sealed, with attributes of sealed inodes | 8.4, 8.7 | 25,700, 27,800 |
| Both | 5.8, 6.9 | 17,000, 20,400 |

So the setting halves the time, and none reaches T14's 1.3 times. About ten requests for each module remain in any mode: the lookups of its two files, and the open, queries and close of one.

Without any TTL (7d834c5e), on an idle host with HDD timing, pip's environment took 10.3 and 10.6 s cold, 8.0 and 16.3 s warm, and 1.1 and 1.2 s locally. uv's took 11.3 and 16.5 s cold, and 9.1 and 12.4 s warm.
So the requests, and not the drives, are most of a cold start. That comparison's runs with TTLs had more steps, exceeded its timeout and gave no figures.

## What stands in the way of T14

The kernel's tracepoints counted these requests for one warm import of an unsealed environment, with a release build of 3efab005 at a load of 85. The machine has no instruction counters.

| Request | Count | Fastest tenth; median, µs |
|---|---|---|
| `GETATTR`, mostly of a path's directories | 57,088 | 16; 31 |
| `LOOKUP`; it rises as the run slows, because a name's TTL is 16 ms | 13,700 | 24; 54 |
| `OPEN`, `FLUSH`, `RELEASE` | 953 each | 58; 83 for the open |
| `IOCTL`, from Python's `isatty` | 808 | 17; 28 |
| `OPENDIR`, `READDIR`, `RELEASEDIR`; `READ` | 400; 12 | |

The target leaves 0.35 s above the 1.15 s of an idle local disk, or 4.7 µs for each request. A minimal FUSE server in C, which answers from constants, took 3 to 6 µs when the kernel kept it on its caller's CPU.
The worker, with its poll, took 13 to 16 µs on one CPU. So no work on the worker reaches the target at this depth, and only fewer requests would.

| Attempt | Result |
|---|---|
| [No polling on a contended CPU](small-operations.md#polling-on-a-busy-host) | Kept: a quarter less time and a third less CPU time on a saturated host |
| One FUSE thread for a serial caller, so that no second one is woken | In the minimal server, 3.9 to 5.8 µs against 4.2 to 6.5. Not built |
| A synchronous path for the `GETATTR` of a leased directory | Not built. All user code is a third of the worker's samples, and no function exceeds 3%. It would repeat the rules of four modules |
| Attribute TTLs | They remove two thirds of the requests, and [are not exact](#attributes-are-not-cached-by-default) |
| No `default_permissions` | By the kernel's source, a cached name then needs no request, and each call but an `O_PATH` open still ends in one, which could be the gate. But the mount would check all permissions itself, without the groups and capabilities of an unknown caller, and `FUSE_POSIX_ACL` forces that option. Not built |

On an idle virtual machine (EPYC), `bench job-start` of 45bad60f with HDD timing on 8 cores took 1.60 s locally, 8.02 s warm with 59,208 requests, 6.66 s warm and sealed, and 12.58 s cold. That is one run, before the backoff.
With its 32 vCPUs idle, the minimal server took these medians in three runs, in µs for each request:

| Threads | Sleeps in `read` | Polls | Polls with the backoff | Pinned to one CPU with its caller |
|---|---|---|---|---|
| 8 | 19.2 to 19.9 | 28.3 to 30.3 | 18.0 to 19.1 | |
| 1 | 69.9 to 77.6 | 19.8 to 24.3 | 17.1 to 22.6 | 6.8 to 7.2 |

So the wake-up of an idle vCPU is the largest cost there, and even that server would take 1.7 times the local time. A mount cannot pin its callers. FUSE over `io_uring` has a queue for each CPU and is the next thing to try; it is off by default in the kernel.

A cold start adds [about 210 drive commands and 3 s](small-file-neighbors.md), one after the other, because Python names each file only after it has run the previous one.

## Tests without their mechanism

Removing the gate, the invalidation, the check for a rename or the inode number of a lookup each failed a test of `posix/ttls.rs` or `posix/scheduling.rs`. Removing a successor's adoption of the records failed none.
