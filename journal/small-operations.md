# Serial small operations

## Problem

A first timing of the real programs beside CephFS, on a loaded machine, put the gaps in SQLite (15.0 s
against 11.1 s) and in the saving phases of rsync (12.0 against 4.0 s) and tar (5.9 against 2.2 s). Small
reads reached 0.66 of MooseFS. Requests were counted with `RUST_LOG=fuser=debug,shinglefs_rpc::server=trace`.

## Changes

| Change | Own effect |
|---|---|
| A lookup leases the file for 10 ms, and returns a handle and the extents of a small one | Open, read and close take 2 RPCs instead of 5 |
| No 50 ms wait for a non-blocking lock whose owner holds a range already | By SQLite's protocol, a writer with a shared lock waits for the reserved byte while its holder waits for that shared lock. Not timed alone |
| A granted lock returns the attributes | One RPC fewer per lock, six per SQLite transaction |
| A cache of small reads of writable files, by stripe position | 1,121 drive reads instead of 6,684 for 200 transactions. The runs made 5,460 and 8,934 FUSE reads, so a part of that is fewer retries |
| The shard clears setuid bits itself | One RPC fewer per `chown` |
| An explicit modification time is part of the commit | Four log entries per file of tar instead of five, for one more query |
| No invalidation for a file that was never read | One thread hand-over fewer per `utimensat` and lock |

Together, in three alternating runs on a 32-vCPU virtual machine whose speed fell by a third meanwhile.
The commits between the two builds also include faster TLS records.

| | Before (f740c81) | After |
|---|---|---|
| SQLite, s | 13.5, 13.7, 13.8 | 4.8, 5.1, 5.9 |
| Small reads/s, second pass | 5,577, 6,503, 4,995 | 10,196, 7,990, 7,184 |
| tar, s | 6.2, 6.9, 10.1 | 5.6, 6.7, 8.2 |
| rsync, s | 10.4, 11.7, 18.6 | 10.0, 11.5, 14.4 |
| filelock, s | 1.4, 2.0, 2.9 | 1.6, 1.9, 2.5 |

Only the first two rows exceed the noise. Create, stat, rename and unlink did not change.

## The file lease

The earlier shortcut answered a thread's next request from its lookup for 2 ms, which was not exact, and
could not have been extended to `open` without breaking P3. A lease is exact, and expires instead of being recalled.

- It covers only a file with one link on its directory's shard. Every command that changes such a file
  then names its entry or its inode, so the wait needs no state and sits in one place, before each proposal.
- 10 ms covers the calls on one small file. It is also the longest wait that it causes. It was not tuned.
- Two mounts that share a file would wait at each change. So a file that another mount changed within
  100 ms is not leased, and its `stat` costs two RPCs instead of one.
- The kernel's TTL stays zero. It would save three FUSE requests per small file, but it starts only when
  the caller resumes, and P3 would depend on scheduling.

## What failed

A FUSE thread polled the device for 150 µs after each fast reply, so that a serial caller's next
request would need no wake-up (commit 5bb320a). 4 KiB writes fell from 0.112, 0.097 and 0.092 GB/s to
0.079, 0.071 and 0.066, and nothing else improved. The guess had been that wake-ups of idle CPUs dominate
the round trip. Probably the scheduler wakes the caller on the polling thread's CPU; that was not traced.

## Not built

| Idea | Why not |
|---|---|
| Buffer `fchmod` and `fchown` until `close` | It would remove two of tar's four log entries per file, but other mounts would not see a change when it returns |
| No lookup before a create | `LOOKUP` does not say that a create follows. It needs a lease on a whole directory's names, and saves one query beside a log entry |
| `READDIRPLUS` | With a TTL of zero the kernel sends each `LOOKUP` anyway |
| Release without a round trip | It has none: handles end with the next keep-alive |
| The kernel's write-back cache for 4 KiB writes | It breaks unaligned writers and appends on several mounts (`fuse-caching.md`) |
| Prefetch around random page faults | Not tried. fio's `mmap` job takes twice as long as on CephFS |

## One thread in directory order

A cold `tar c` waited for a lookup and a read of each file, and for seeks. Listings are in hash order, so a drive sees few neighbors. The mount now follows the listing.

| Cold `tar c` of 2,000 files on 8 cores | Files/s |
|---|---|
| 37a06e1 | 285 |
| The next 32 files are prefetched (01a54ab); the nodes' caches were warm | 950 to 1,070 |
| And one FUSE thread polls for 150 µs after a request | 1,130 to 1,740 |

What remains is eight FUSE round trips per file. Polling gained nothing with 16 processes, so it needs 16 requests in a row from one thread (534e82b).
Four of the eight are `GETATTR`s. A kernel TTL starts when the caller resumes, so it could outlast the lease. `READDIRPLUS` saves no request without one, and was not built.

`tar x` no longer commits an `fchown` that changes nothing, and made 51 files/s. Its three serial flushes take 12 ms of the 19.5 ms, and the emulator's timer is up to 1 ms late for each.

32 ranks on four mounts that import torch at once send 43,000 shard requests in 7 s, and take 2.0 CPU s on the busiest node. 512 ranks were not run.

## Polling on a busy host

The poll was measured on idle cores. On a busy host, the kernel often runs the caller and a FUSE thread on one CPU in turn, and then a poll only adds to the path. In a minimal FUSE server with eight threads, at loads of 54 and 88 on 32 cores, the medians of six runs (three for the last row) were:

| After a reply | µs for each `GETATTR` |
|---|---|
| Sleep in `read` | 4.2 to 6.5 |
| Poll and yield for 150 µs | 6.4 to 18.8 |
| The same, but no poll for 256 requests once the thread has been preempted during one | 4.1 to 6.6 |

A third series, at a load of 90, had only 6.5 µs with the poll. A poll without the yield took 20 µs with one thread. The mount now follows the last row. A poller that keeps its CPU behaves as before.

Three mounts of one development build then ran the warm import of [kernel-ttls.md](kernel-ttls.md#figures) at the same time, six times, at a load of 620 to 710:

| Mount | Seconds | The worker's CPU seconds |
|---|---|---|
| Always polls | 25.6, 33.6, 37.0, 32.4, 36.3, 36.3 | 9.8, 11.4, 12.7, 11.2, 12.9, 12.6 |
| With the backoff | 26.1, 21.8, 29.2, 22.8, 28.8, 26.2 | 8.1, 6.6, 8.7, 6.5, 8.4, 7.4 |
| Never polls | 26.5, 20.7, 22.8, 26.4, 24.1, 27.6 | 8.1, 6.3, 6.5, 7.7, 6.9, 8.0 |

Three earlier pairs ran in turn while the load moved from 38 to 500, and show no gain in time: 14.9, 21.6 and 8.0 s with the poll, and 12.3, 11.7 and 14.9 s with the backoff. Their CPU times were 7.7, 8.9 and 5.3 against 5.6, 6.3 and 5.3 s.

It should not change the rates of T11, whose 16 processes interleave their requests and so rarely cause a poll; they were not measured again. Each of their calls pays one `GETATTR` for each directory of its path, which [exactness needs](kernel-ttls.md#attributes-are-not-cached-by-default), and a change also [the serial path through Raft](latency-floors.md).

## Real programs and small operations

Every program runs at least as fast as on CephFS; rsync ties. Those that change many small files one at a time
take 10 to 100 times as long as on a local disk, because each change is replicated before it returns.

```sh
tests/applications/run DIRECTORY/mnt/0 DIRECTORY/mnt/1
```

Seconds for saving on one mount and loading on another, as the median (minimum-maximum) of three
alternating runs of commit af2fe0a, on a virtual machine with 32 vCPUs and Linux 6.18. Both clusters
had their drives on tmpfs and the settings of `scripts/peers/compare`. The local disk is ext4 on the virtual disk, and its
loads come from the page cache. fio ran on CephFS with its page cache on, because `mmap` fails without it.

| Program | shinglefs | CephFS | Local disk | Ratio to CephFS |
|---|---|---|---|---|
| `torch.save`, `torch.load` | 0.84 (0.78-0.96) | 4.87 (4.63-6.32) | 0.66 (0.51-0.78) | 0.17 |
| `torch.distributed.checkpoint` | 0.92 (0.89-0.96) | 1.70 (1.63-2.19) | 0.69 (0.64-0.85) | 0.54 |
| safetensors | 0.77 (0.73-0.81) | 2.76 (2.73-2.85) | 0.21 (0.17-0.24) | 0.28 |
| WebDataset | 1.65 (1.59-1.78) | 2.04 (1.99-2.05) | 1.39 (1.35-1.48) | 0.80 |
| Hugging Face datasets | 0.71 (0.68-0.76) | 1.26 (1.21-1.27) | 0.48 (0.42-0.54) | 0.57 |
| filelock, 200 updates | 1.94 (1.86-1.95) | 3.12 (3.03-3.13) | 0.19 (0.19-0.19) | 0.62 |
| h5py | 0.79 (0.76-0.94) | 1.84 (1.69-1.90) | 0.43 (0.37-0.44) | 0.43 |
| SQLite, 200 transactions | 5.28 (5.12-5.74) | 7.99 (6.86-8.18) | 0.41 (0.40-0.41) | 0.66 |
| git, 1,000 files | 23.27 (22.98-26.23) | 33.41 (33.29-34.61) | 1.58 (1.49-1.77) | 0.70 |
| tar, 1,000 files | 6.73 (6.49-7.42) | 9.37 (8.99-9.62) | 0.07 (0.07-0.07) | 0.72 |
| of which extracting | 5.79 (5.65-6.44) | 3.26 (2.99-3.72) | 0.05 (0.05-0.05) | 1.78 |
| rsync, 1,000 files | 11.23 (11.22-13.07) | 11.30 (11.28-11.84) | 0.28 (0.24-0.29) | 0.99 |
| of which the first copy | 9.04 (8.97-10.57) | 5.23 (5.03-5.27) | 0.15 (0.13-0.15) | 1.73 |
| fio | 10.29 (10.24-10.97) | 20.91 (20.06-21.56) | 4.56 (4.54-4.88) | 0.49 |
| of which random 4 KiB `O_DIRECT` | 1.48 (1.45-1.63) | 12.29 (11.61-12.61) | 0.98 (0.97-1.03) | 0.12 |
| of which random `mmap` | 6.74 (6.61-7.11) | 3.27 (3.22-3.62) | 1.86 (1.85-2.00) | 2.06 |

The remaining gaps to CephFS are the creation of files by tar and rsync, and fio's random `mmap` job. The table excludes the
[merge of mapped pages](fuse-contract.md#cost-of-the-merge), and its [copies](bugs/K45-read-into-mapping-is-lost.md#cost), which about double the CPU time of I/O through `O_RDWR`.

One thread that makes sequential 4 KiB calls reads 0.84 to 1.18 GB/s through the page cache. It writes,
or reads with `O_DIRECT`, 0.08 to 0.11 GB/s: each call is one FUSE round trip.
