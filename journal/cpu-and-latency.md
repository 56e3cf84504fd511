# CPU per byte and latency per operation

## Problem

T9 to T11 compare software cost on tmpfs; `docs/reference/performance.md` has the workloads and the results.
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

## Copies and memory traffic

Each row is a pass over a byte. Costs are CPU s/GB from one `perf` run of commit c470683 on Zen 3.

| Checkpoint | Cost | Restore | Cost |
|---|---|---|---|
| The kernel pins the writer's pages, and first unshares them from its parent | 1.11 | Read from tmpfs | 0.66 |
| FUSE request | 0.31 | Copy into the TLS buffer; encrypt | 0.32; 0.19 |
| Copies into the write buffer, the coder's tile and the TLS buffer | 0.61 | Socket send; receive | 0.72; 0.61 |
| Hash, CRC and parity | 0.24 | Decrypt; hash; remove trailers | 0.23; 0.17; 0.08 |
| Encrypt; decrypt | 0.24; 0.23 | FUSE reply | 0.43 |
| Socket send; receive | 0.76; 0.49 | Allocate page cache | 0.42 |
| Write to tmpfs | 1.07 | Copy to the reader | 0.71 |
| Page faults of new buffers | 0.14 | Page faults of new buffers | 0.30 |
| RPC, Raft, wake-ups and the rest | 1.5 | The rest | 0.9 |
| **FUSE, sockets and tmpfs alone** | **3.7** | **The same, and the page cache** | **3.6** |

That machine wrote uncached memory at 14 GB/s with one process, and at 59 and 60 GB/s with 16 and 32.
A restored byte crosses the memory bus about 12 times (a count, not a measurement), which at 5.3 GB/s
is close to that limit. This probably explains the main surprise: halving the cipher's time, or
switching it off, does not speed up a restore. The stalls move to the next pass.

| Change | Own effect | Decision |
|---|---|---|
| Our own TLS record layer (`rpc.md`) | Zen 5: about 0.05 CPU s/GB less in each direction | Kept |
| Admit data to the node's cache on its second read | Zen 5: a node's peak memory in a restore 355-377 to 116-136 MiB; page faults 0.34 to 0.19 CPU s/GB (one run each). A hot block can cost one more drive read | Kept |
| Send data cells from the write buffer | No change in CPU time: a write to memory became a second read. It saves memory (`mount-memory.md`) | Kept |
| Remove the trailers within the receive buffer | No change in CPU time, as before. It saves memory | Kept this time |
| These four together, on Zen 3, five and six runs | Checkpoint 7.1-7.7 to 6.6-7.0 CPU s/GB; restore 5.9-6.4 to 5.3-5.6, and 4.5-5.0 to 5.2-5.5 GB/s | |
| ring's AES-GCM, and decrypting in the receive buffer | Zen 3: checkpoint 6.5-6.6 to 6.2-6.4 CPU s/GB; restore 5.3-5.6 to 5.6-5.7 (the two runs each without contention for the host's CPUs) | Kept |
| Yield after each large frame and drive read, so that the next step finds the data in cache | Zen 5: hashing 0.05 to 0.03 CPU s/GB; no other pass changed | Rejected |
| `O_DIRECT` in the workload's reads | Zen 3: restore 5.2-5.5 to 6.4-6.9 GB/s; stream read 1.3-1.5 to 2.0-2.3 GB/s | Not a default, as above |
| Zones of 64 MiB, so a quarter of the RPCs | Zen 3: none beyond the noise (two runs) | Rejected |
| Drives on tmpfs with `huge=always` | Zen 3: none (three runs) | Rejected |
| `fallocate` ahead of the write pointer, in a test program on Zen 5 | 0.57-0.67 to 0.65 CPU s/GB. `MADV_COLLAPSE` failed on the default tmpfs | Rejected |
| Read tmpfs through a mapping, in the same program | 0.53-0.57 to 0.18-0.19 CPU s/GB, because no page is moved to the active list | Rejected: it helps no real drive, and turns a truncated file into `SIGBUS` |

The first run on a new virtual machine costs two to three times as much, because the host must back
each page that the guest touches. Comparisons need memory that has been touched once.

## Before and after the lease on create

Commits `6f245ac` and `dd14e08` ran alternately on one idle Zen 3 machine, with drives on tmpfs. Between them lie the lease on a new file, task chains in the mount,
and a FUSE flush on every read-only `close`, among others. Figures are the median (minimum-maximum) of three runs; every pair of ranges overlaps except that of `unlink`.

| | `6f245ac` | `dd14e08` |
|---|---|---|
| checkpoint, GB/s | 3.93 (3.90-4.23) | 3.85 (3.77-4.33) |
| restore, GB/s | 4.79 (4.59-5.12) | 4.82 (4.79-5.24) |
| stream write, GB/s | 1.30 (1.23-1.32) | 1.31 (1.27-1.34) |
| stream read, GB/s | 1.41 (1.40-1.48) | 1.48 (1.35-1.55) |
| small write with `fsync`, files/s | 2,968 (2,856-3,096) | 3,023 (2,794-3,188) |
| small write without, files/s | 2,770 (2,719-2,904) | 3,046 (2,304-3,100) |
| small read, files/s | 8,885 (8,539-9,837) | 8,409 (8,011-9,404) |
| create/s | 5,758 (5,256-6,502) | 6,909 (6,455-7,229) |
| stat/s | 25,057 (23,226-25,661) | 26,665 (24,794-26,952) |
| rename/s | 6,516 (6,460-6,678) | 6,322 (6,270-6,639) |
| unlink/s | 7,774 (7,227-8,138) | 8,427 (8,322-8,473) |

Creates were faster in each of the three pairs, and small reads slower in each, by 2% to 10%; the flush is the probable cause.

On another virtual machine, commit `6dfa8e1` had saved 4.23 GB/s and restored 5.22 GB/s. Both commits above are 7% to 9% below that, so the difference does not come from
the changes between them. Its small reads were 9,913/s on tmpfs, 1.1 times MooseFS's, and 9,643/s on the disk. `dd14e08` reaches 0.89 times MooseFS's, and 6,859/s on the disk.
The disk figures were not taken alternately, and the cause of that drop is not known.

## Not built

- FUSE over io_uring, or receiving a write straight into the write buffer, would save one copy.
  `fuser` offers neither.
- Running all tasks of a Raft group, with its connections, on one thread would remove most `futex`
  calls of a commit. It was tried later, and was slower ([latency-floors.md](latency-floors.md)).
- Leases on file attributes and on absent names would remove the lookup before a mutation, and two
  of a small read's five RPCs. Every change would then have to recall them.

## The busy poller is not the regression

The guess was that zero TTLs make the poller spin. b8bc6ca7 ended its series after each poll without a request. It ran alternately with a4452cf6, three times, on 32 cores with 12 nodes and 4 mounts on tmpfs:

| | a4452cf6 | b8bc6ca7 |
|---|---|---|
| 16 processes: `stat`/s; CPU ms for each | 12,000 to 13,200; 0.88 to 1.05 | 13,100 to 13,800; 0.92 to 0.98 |
| 16 processes: renames/s; unlinks/s | 3,590 to 4,320; 4,960 to 5,940 | 3,980 to 4,250; 5,040 to 5,750 |
| One process: creates/s; CPU ms for each | 560 to 590; 3.8 to 4.0 | 460 to 530; 3.9 to 4.6 |
| CPU seconds of a whole run, with five checkpoints of `model-small` | 600 to 680 | 630 to 670 |

It saved no CPU time, and a serial caller was slower, so it was removed. That commit has other changes too, and callers with pauses were not measured by themselves.

One profile of each, of 4ab0a70f or a successor, as shares of the samples:

| Load | Mounts | Nodes |
|---|---|---|
| Create, `stat`, rename, unlink | Context switches, wake-ups and their locks 56%; no function of ours above 1% | The same 27%; `malloc` 2% |
| Checkpoint | `memmove` 18 to 20%; copies in the kernel 18 to 19%; AES-GCM 9%; CRC, hash and parity 8% | `memmove` 9 to 10%; copies in the kernel 15%; CRC 8%; AES-GCM 7% |

So small operations need fewer FUSE requests, not cheaper ones. A checkpoint's largest avoidable cost is `memmove`, on both sides.
