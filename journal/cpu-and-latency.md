# CPU per byte and latency per operation

## Problem

T9 to T11 compare software cost on tmpfs; `docs/performance.md` has the workloads and the results.
A create took 2.8 ms and 3 ms of CPU time, against MooseFS's 1.1 ms and 0.6 ms. A checkpoint kept
27 of 32 vCPUs busy.

Timings come from idle 32-vCPU virtual machines (AMD EPYC without AVX-512), with 12 nodes and 4
mounts, and a new cluster for each variant. Compare only within a row. A figure without a range is
one run, and single runs differ by about 10%; `stat` varied from 17,000/s to 28,000/s with no change.

## Where the time goes

Checkpoint and restore together, with direct reads, as a percentage of all samples (idle included):

| `memmove` | AES-GCM | Socket, FUSE and file copies | Wake-ups | tmpfs writes | xxh3 | CRC | Parity |
|---|---|---|---|---|---|---|---|
| 5.2 | 4.5 | 3.9 | 2.7 | 1.1 | 0.6 | 0.3 | 0.2 |

Coding is negligible; copies and encryption are not. The metadata profile has one peak, the kernel's
wake-up of another thread (4.9%), and then a long tail of tokio and openraft functions below 0.7%.

A trace of one process on a loaded machine, after the changes below, counted about 140 system calls
per create in all daemons, of which 46 were `futex`. A lookup stays on one thread in each process.
A commit moves between worker threads several times on every voter, because tokio wakes another
worker whenever two tasks become runnable or a chain of tasks exceeds three.

## Small operations

| Change | Own effect | Decision |
|---|---|---|
| Merge a request that only advances the commit index into the next, for up to 5 ms | CPU per create 3.06 to 2.49 ms; 5,600 to 5,700/s | Kept |
| Spawn a FUSE request only when it is woken | Nothing measurable alone: 5,700/s with and without | Kept for the next row |
| That, and write the RPC from the FUSE thread | Creates 5,400-5,800 to 5,700-6,000/s; small reads 5,400-6,000 to 5,600-6,300/s. Faster in each of three pairs | Kept |
| openraft's `broadcast_submitted_on_append` | Unlinks 7,900 to 8,400/s, creates 6,200 to 6,300/s; within the noise | Kept |
| No `yield_now` after a log batch | CPU per create 2.49 to 2.26 ms; same rate | Kept |
| Send entries at once to two fast followers, and every 4 ms to the others (commit 504ce42) | CPU per create 2.30-2.49 to 1.76-1.79 ms, but small writes 2,600-2,900 to 2,400-2,500/s | Removed |
| One worker thread per node, instead of five | CPU per create 2.57 to 1.57 ms, but 5,800 to 4,300/s | Rejected |
| Two worker threads per node | Creates 5,800/s with and without; with pacing, 5,500-5,800 to 6,000-6,200/s | Rejected: it tunes only local clusters |
| One or four worker threads per mount, instead of 16 | Creates 5,800 to 6,500/s with one; 6,200 to 6,000/s with four | Rejected: one thread cannot encode a checkpoint |
| Two FUSE threads, instead of eight | Creates 6,200 to 6,100/s | Rejected |
| Thin LTO with one codegen unit | Creates 5,500-5,800 to 5,800-6,200/s; the build takes 250 s instead of 133 s | Rejected |

The wrong guess was that fewer messages and less CPU would shorten an operation. Three changes each
cut CPU time by 19% to 39%, and none raised the rate noticeably. Pacing probably lost because a
commit no longer takes the fastest two of four followers. What remains is a chain of about twelve
dependent wake-ups per mutation, between the caller, the mount, the leader and a follower.

## Large transfers

| Change | Own effect | Decision |
|---|---|---|
| Transfers of up to 1 MiB on tmpfs without a blocking thread (was 128 KiB) | Checkpoint 7.6-8.1 to 7.3-7.8 CPU s/GB; restore 5.2 to 4.8-5.0 (two runs) | Kept |
| Direct I/O for read-only opens of files above 16 MiB | Restore 4.1-4.9 to 4.7-5.5 GB/s; stream read 1.1-1.5 to 2.0 GB/s (two runs) | Rejected |
| A node read cache of 2 MiB | Restore 5.1-5.8 to 5.2 CPU s/GB (two runs) | Rejected: hot data would cost seeks |
| Mount buffers of 64 MiB for reads and 128 MiB for writes | None | Rejected |
| Remove the block trailers within the receive buffer, instead of copying | Restore 6.3 to 6.0-6.3 CPU s/GB | Rejected: a second code path for no clear gain |
| Kernel readahead of 8 MiB, instead of 2 MiB | Stream read 1.4-1.5 to 1.0-1.3 GB/s | Rejected |

Direct I/O is the largest gain, but the mode is fixed at `open`, when the size of the reads is
unknown. Direct 4 KiB reads are at least ten times slower (`fuse-caching.md`), and ranks that read
one file would no longer share its pages. A program that makes large reads can pass `O_DIRECT`.

## Not built

- Our own TLS record layer would remove about three of the copies. Turning encryption off, which
  removes AES-GCM too, saves only 17% of a checkpoint's CPU time, and T9 needs 46%.
- Running all tasks of a Raft group, with its connections, on one thread would remove most `futex`
  calls of a commit. It is the next step for latency, but it would limit a shard to one core.
- Leases on file attributes and on absent names would remove the lookup before a mutation, and two
  of a small read's five RPCs. Every change would then have to recall them.
