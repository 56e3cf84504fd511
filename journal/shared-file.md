# Ranks that write one file

## Problem

`shared-file` took 1.0 to 1.2 s against a target of 0.9 s, and range leases had added 4 to 10%. Small writes in random order took [19 times as long](range-leases.md#costs) as before them.

## The convoy

An extending write, `fsync` and `close` each hold the inode's lock. A trace of eight ranks showed one write and one flush in turn, eight times, although seven writes were waiting after the first flush.
The lock is not fair. Its release only wakes the first waiter, and the rank that has just written takes it again for its `fsync` before that waiter runs. On a loaded host the waiter sometimes won, and ranks then shared a flush.

`rwsem_try_write_lock` reserves the lock for the first waiter once a real-time thread has failed to get it. So during a convoy, the mount queues a `SCHED_FIFO` thread in `removexattr` before it answers each write.
All waiting ranks then write before the second flush.

A convoy begins when a write through another handle follows a flush of 8 ms or more within 15 ms. Its handoffs can delay writes by a quarter of that flush's duration.

| Option | Why not |
|---|---|
| Shorter stripes for each flush | Eight flushes in series still take eight seeks and commits: about 0.7 s on idle drives. Estimated, not built |
| A kernel size beyond the end, so that writes share the lock | An unknown caller's `RWF_APPEND` and `SEEK_END` would use that size |
| A kernel inode for each `open` | Each would invalidate the others' dentry, and with it their watches and their links in `/proc` |
| A short reply to each write, so that its repetition wakes the waiter | Many programs ignore short writes |

It depends on the kernel's implementation, and needs `CAP_SYS_NICE` or an `RLIMIT_RTPRIO`. Without either, only the gain is lost. Only Linux 7.3 was run.

## Results

Release builds on 32 cores, alternating, three runs each: `bench checkpoint --profile model-small --scale 256 --zones-per-drive 128 --interval 6 --skip-final-verification` on an aged cluster.
The cells have each run's median of 3 to 5 checkpoints, and the worst of all, in seconds. An asterisk marks a run that was not valid: its readers missed their guard, or the cleaner was idle in too many intervals.

| Shape | Before | Medians; worst | With handoffs |
|---|---|---|---|
| `shared-file` | a4452cf6 | 0.99*, 1.08, 0.98; 1.26 | 0.69, 0.66, 0.67; 0.76 |
| `shared-file` | 4ab0a70f | 1.24*, 1.04*, 1.07*; 1.32 | 0.66, 0.65*, 0.66*; 0.71 |
| The same with `--write-size 64KiB` | 4ab0a70f | 1.10*, 1.38*, 1.25*; 1.42 | 0.99, 0.94*, 0.94*; 1.12 |
| `standard` | 4ab0a70f | 0.63, 0.58, 0.57; 0.69 | 0.56, 0.58, 0.60; 0.64 |

The last `write` returns after 0.18 s instead of 0.9 s. Ranks with 14 writes each still miss the target. Presumably the budget ends before their last writes; that was not traced.
The cost of range leases was not isolated: each rank's lease takes one round trip under the lock.

## Rows in random order

If ranks take the rows of an array in turn, the offsets of one rank differ by multiples of a stride in any order. From its eighth write of one length, a handle asks for up to 1,024 such rows around each write without a lease.
It stops after four predicted rows that it did not get.

Four ranks on four mounts write 8,192 rows of 1 KiB and call `fsync`. Twelve nodes on tmpfs, the same machines; the range of nine runs in seconds, each verified:

| Rows | a4452cf6 | 4ab0a70f | With that prediction |
|---|---|---|---|
| In turn, ascending | 0.13 to 0.18 | 0.14 to 0.21 | 0.14 to 0.20 |
| In turn, shuffled | 0.13 to 0.21 | 1.12 to 1.31 | 0.19 to 0.38 |
| Assigned at random | 0.16 to 0.23 | 1.13 to 1.21 | **1.09 to 1.38** |
| In turn, through mappings | 0.15 to 0.25 | 0.14 to 0.24 | 0.13 to 0.28 |

Rows that are assigned at random still pay one round trip each, of 0.6 ms here. A mapping avoids that.
