# The CPU cost on each host

## Problem

T9 and T10 are bound by the CPU. One mount should save and restore 5 GB/s at 1.0 CPU s/GB. Two private mechanisms, a TLS record layer
([rpc.md](rpc.md)) and an executor of task chains ([latency-floors.md](latency-floors.md)), were to stay only if they gain 10% on a workload.

## Method

An otherwise idle virtual machine with 32 vCPUs of an AMD EPYC with VAES and without AVX-512, which had first written and deleted about 90 GB
on tmpfs. One release binary had a switch for each variant. The variants ran in turn, three times, each on a new cluster without drive timing.
Reads go through another mount and are verified. There were two series, on two such machines. Figures are medians, and ranges are in parentheses.
Runs of equal settings differed by up to 20%, most after the deletion of a large cluster, so differences under 10% are uncertain.

- **Four mounts:** `local up --mounts 4`; 64 ranks of 64 MiB, one checkpoint and one restore.
- **One mount:** 256 MiB zones; 8 ranks of 224 MiB; the mean of the second and third checkpoint or restore. Its CPU time is the mount's alone.

## Attempts

| Change | Own effect | Decision |
|---|---|---|
| Plain tokio tasks for chains | Creates 4.5 (4.5-6.5) to 6.2 (6.1-7.1) thousand/s; stats 20.8 to 22.9; small writes 2.1 to 2.9. The chains ran first in each round, which probably explains their loss: with rustls they gave 6.6, 24.8 and 2.5 | Chains removed by commit d4a2e6d |
| The private record layer for that of rustls | One mount: save 3.75 (3.39-3.85) to 4.02 (3.80-4.08) GB/s, restore 4.44 to 4.79; CPU 2.57 to 2.26 and 1.87 to 1.67 s/GB. Four mounts: save 3.25 to 3.50, restore 5.08 to 5.58, but no gain in the first series | Removed by commit cc0c74e: 7% to just under 10% |
| `direct_io` | Restore on four mounts 5.06 (4.78-5.08) to 6.42 (6.27-6.82) GB/s, and 5.8 to 4.4 CPU s/GB in total. One mount 4.44 to 5.38 | A setting. It is off because the mode is fixed at `open`, before the size of the reads is known |
| A backlog of 16 cells for each segment instead of 4 | Save on four mounts 3.25 to 3.91 (3.63-4.17) GB/s | Needs a check with drive timing |
| 16 unsent stripes instead of 4 | 3.25 to 3.22 GB/s | Rejected |
| Non-temporal copies into the write buffer and of parity | One mount: 2.31 to 2.32 CPU s/GB | Rejected |
| Software prefetch in the encoder, the CRC check and the hash check | With those copies 2.32 to 2.14, so it was kept at first. Alone, 2.43 to 2.57 | Rejected (commit 89509db has it) |
| Prefetch in the TLS copy | 2.14 to 2.28 | Rejected |
| No purge of freed memory | Save 2.14 to 2.08, restore 1.55 to 1.55. So a pool of the mount's buffers would gain little | Rejected |
| Preallocated drive files, as CephFS has | Four mounts: 5.6 against about 6.0 CPU s/GB in total | Rejected: it only changes the emulator |
| A yield after each 8 MiB of encoding | 2.14 to 2.20, within the noise | Kept: a stripe no longer holds a worker for its 64 MiB |
| Aligned payloads; real drives write them in place and read without zeroing | Not measured: tmpfs does not use this path | Kept. The allocator retains freed memory, so there is no separate pool |

The mutex of `Client::balance_buffers` was below 0.015 s/GB in a profile on another machine. The CRC check on append took 0.15 s/GB there.

## Result

| | Commit 8881a29 | With these decisions | CephFS |
|---|---|---|---|
| Four mounts: save, GB/s; total CPU s/GB | 4.71 (4.21-4.81); 5.6 | 3.20 (2.81-3.30); 7.1 | 1.86 (1.84-2.00); 13.7 |
| Restore | 5.72 (5.37-5.81); 5.2 | 5.06 (4.78-5.08); 5.8 | 2.91 (2.65-3.06); 7.7 |
| One stream: write; read, GB/s | 1.39; 1.56 | 1.17; 1.08 | 0.55; 0.62 |
| Small writes with `fsync`; small reads, thousand/s | 3.2; 8.9 | 2.6; 8.0 | 1.3; 1.4 |
| Create; stat; rename; unlink, thousand/s | 7.0; 27.2; 6.5; 7.8 | 5.9; 20.2; 5.7; 6.5 | 3.5; 2.0; 1.4; 1.3 |
| One mount: save, GB/s; its CPU s/GB | 3.15; 1.84 | 3.75; 2.57 | |
| Restore | 4.73; 1.57 | 4.44; 1.87 | |

The targets are missed, and most rows are worse than at 8881a29. The record layer and the backlog limit explain about two thirds of the loss
in saves. The rest is unexplained. No local change reduced the cost; one fused pass for copy, hash, parity and encryption was not tried.

## Second comparison

| Finding | Evidence | Action |
|---|---|---|
| A new cluster's drives reported no speed, so its segments had a backlog of 4 cells | First checkpoint on a loaded host: 2.2 GB/s; 2.5 with 16 cells; 2.8 with 64 | Unmeasured drives count as fast (378fbc6) |
| Writers ran 608 MiB ahead of the encoder, and page faults took a quarter of the daemons' samples | A buffer of 96 MiB: 6.2 to 5.1 CPU s/GB | Large writers wait for the send queue (01a54ab) |
| rustls walks all slices for each record | Its source | At most 128 slices per call; not measured alone |
| A directory under change got no kernel TTL | 18,600 `LOOKUP`s instead of 10,100 | A TTL after 48 lookups (534e82b) |
| A small write makes a grant request, and commits send 30% more Raft appends | Counts of requests | None |
| Task chains, restored for a test | No gain in five rounds | Not kept |
| Kernel readahead of 0.5, 1 and 2 MiB | Stream read 1.08, 1.06 and 1.34 GB/s. With 1 MiB a random page fault costs 1.9 times a `pread` | 0.5 MiB stays |

| Medians of three alternating runs on 32 idle vCPUs | 8881a29 | 01a54ab |
|---|---|---|
| Checkpoint, GB/s; CPU s/GB | 4.71; 5.6 | 4.08; 6.2 |
| Restore | 5.90; 4.9 | 4.88; 6.0 |
| Stream: write; read, GB/s | 1.38; 1.53 | 1.31; 1.08 |
| Small writes with `fsync`; small reads, thousand/s | 3.3; 9.6 | 2.6; 8.1 |
| Create; stat; rename; unlink, thousand/s | 7.2; 28.6; 6.7; 8.1 | 5.6; 21.7; 5.4; 6.0 |

So over half of the checkpoint's loss is regained, and the other losses remain. The record layer of rustls explains 7% to 10% of large transfers.

## The roofline of one mount

One profile of ca0dbb47 on Zen 5 at a load average of 80: 8 ranks of 256 MiB, 24 drives without timing, and loopback. A warm mount took 1.3 to 1.8 CPU s/GB to save and 1.2 to 1.6 to restore.

| Save | Share | Restore | Share |
|---|---|---|---|
| FUSE request | 14% | Socket receive | 15% |
| Copies into the write buffer, the coder's tile and the TLS records | 19% | Copies in rustls, and to remove the trailers | 8% |
| Hash, CRC and parity | 6% | Decrypt; hash | 7%; 8% |
| Encrypt | 7% | FUSE reply | 23% |
| Socket send, with the delivery on loopback | 27% | Page faults and purges of buffers | 17% |

A saved byte crosses the memory bus about 7 times: out of the application, into the write buffer, out of it for the coder and again for TLS, twice a quarter for parity, and 1.25 times into and out of the socket's buffers. A stripe of 64 MiB fits no cache.
At 5 GB/s that is 35 GB/s, over half of what one of these machines moves. The kernel's calls and the cipher alone are 48% of the save, or 0.65 to 0.85 s/GB. So 1.0 s/GB leaves room for one pass in user space, and there are three.
That needs the fused pass which sends each tile to ten connections while it is in the cache. It was not built; the local changes above gained under 10% each.

### Two bounds on that design

A release build of 3efab005 on Ice Lake, at a load of 95: 8 ranks of 160 MiB, 10 drives without timing. These are the worker's CPU s/GB in four warm runs each, on two new clusters, in turn.

| Variant | Save: user; kernel | Restore: user; kernel |
|---|---|---|
| Defaults | 1.00-1.27; 0.92-1.60 | 0.71-0.83; 0.83-1.08 |
| No encryption, which removes the cipher and the copies of TLS | 0.67-0.75; 0.97-1.39 | 0.30-0.41; 0.92-1.40 |
| Stripes of 2 MiB and buffers of 16 and 32 MiB, to stay in the cache | 1.43-1.48; 1.03-1.17 | 0.88-1.08; 0.77-0.94 |

So on this machine the kernel alone takes the whole target, and no change in user space reaches it. A save spends 12% of its samples in the FUSE request and 24% in the socket, of which 9 points zero its pages. A restore spends 28% in the FUSE reply and 16% in the socket.
Page faults and purges are 4 to 5% once the worker is warm. The guess that small stripes would save memory passes was wrong here, where other processes share the cache: the user time rose by a third.
What is left to try removes kernel copies: `MSG_ZEROCOPY`, which loopback cannot show because it copies anyway, and `splice` for FUSE, whose pages the hash and the cipher could not read.

## DLIO

`scripts/peers/measure_dlio.py` has not yet run on both filesystems on one idle host. CephFS probably timed out because its OSDs were nearly full.

| Host | Files; checkpoint per rank | shinglefs: samples/s; checkpoint, GB/s | CephFS |
|---|---|---|---|
| Shared, load average 27 to 47; one run each, in turn | 16; 150 MB | 4.2; 0.90 | 3.2; 0.73 |
| The same at 11 to 18; two runs | 20; 500 MB | 9.5 to 9.8; 1.9 to 2.0 | Timed out |
| Another, idle; three runs | 32; 500 MB | | 5.2 to 6.4; 0.69 to 0.94 |

## One host, before and after

True sizes with HDD timing on 12 x 2 drives, on the machine of the next section. Figures are medians of three alternating runs, or single runs in parentheses.

| | `8881a29` | `01a54ab` | Target |
|---|---|---|---|
| 8 ranks of 470 MB on 96 drives: save; restore, GB/s | 2.7; 2.5 | 3.5; 4.0 | 5 |
| Their CPU s/GB, of the mount and the ranks | 1.9; 1.7 | 2.7; 2.9 | 1.0 |
| Cold `tar c` of 200 small files; of 2,000, files/s | 69 | 1,020; 1,250 | 1,000 |
| `tar x`, files/s | 33 | 51 | 60 |
| `shinglefs import` of 10 kB files into one directory; with `--no-verify`, files/s | | 9,100; 11,700 | 10,000 |
| The same for large files on 96 drives, GB/s | | (1.9; 3.2) | 5 |
| One process loads 403 MB with plain reads, GB/s | | 0.89 | |
| safetensors; `torch.load(mmap=True)`; `torch.distributed.checkpoint` | | 0.69; 0.63; 0.42 | 0.71 |
| Drive time of a random 8 KiB window, times that of `pread`: Python's `read`; `numpy.memmap` | | (1.14; 1.22) | 1.5 |
| Warm `import torch`, with the interpreter on the mount too, times a local disk's | | (3.0) | 1.3 |

## Against other filesystems

```sh
scripts/peers/compare posix                  # as root on Debian 12
scripts/peers/compare dlio shinglefs cephfs
```

Each filesystem gets a new cluster on tmpfs with four FUSE mounts, so the figures compare software cost. shinglefs (`01a54ab`) has its defaults, TLS included.
The host was an idle virtual machine with 32 vCPUs of an AMD EPYC without AVX-512. Files are read through another mount than their writer's, and verified.
The first two columns are the median and range of three alternating runs; the others are one run.

| | shinglefs | CephFS | GlusterFS | MooseFS |
|---|---|---|---|---|
| Checkpoint of 64 x 64 MiB, GB/s | 3.96 (3.92-4.27) | 1.85 (1.84-1.99) | 1.13 | 0.77 |
| Its CPU s/GB, of all processes | 5.9 (5.9-6.4) | 14.3 (13.7-14.6) | 22.5 | 20.4 |
| Restore, GB/s | 5.02 (4.52-5.15) | 2.92 (2.59-2.96) | 1.35 | 5.12 |
| Its CPU s/GB | 5.7 (5.7-5.9) | 7.9 (7.6-8.4) | 18.8 | 4.9 |
| One stream of writes, GB/s | 1.39 (1.38-1.41) | 0.59 (0.55-0.60) | 0.30 | 0.56 |
| One stream of reads, GB/s | 1.15 (1.14-1.27) | 0.66 (0.63-0.69) | 0.47 | 0.65 |
| 16 processes write files of 4 to 128 KiB with `fsync`, thousand/s | 2.6 (2.3-2.7) | 1.5 (1.3-1.5) | 0.6 | 2.3 |
| Read | 9.1 (9.1-9.2) | 1.6 (1.5-1.6) | 0.9 | 8.6 |
| Create | 6.2 (6.0-6.3) | 3.7 (3.5-3.8) | 1.2 | 13.5 |
| Stat | 26.5 (24.8-27.1) | 2.3 (2.0-2.3) | 3.9 | 30.3 |
| Rename | 5.9 (5.6-6.1) | 1.6 (1.4-1.7) | 1.1 | 11.3 |
| Unlink | 7.4 (6.9-7.4) | 1.5 (1.4-1.6) | 1.7 | 16.8 |

The checkpoint is 2.1 times as fast as on CephFS, against a target of 3.5. Commit `8881a29` was [faster in most rows](host-cost.md#second-comparison).
Large transfers are bound by the CPU time of copies, and small operations by [the serial path through RPC and Raft](latency-floors.md).

The peers are Debian 12's packages, without encryption and [tuned for speed](../scripts/peers/run-on-cluster). CephFS 16 (`ceph-fuse`) and GlusterFS 10 are coded 8+2, and
were not consistent across mounts in an earlier check. MooseFS 3 keeps three copies and has one unreplicated master; in one trace its `fsync` returned before its servers had flushed.
