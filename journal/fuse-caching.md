# Caching in the kernel and in the mount

## Problem

Kernel caches bypass the shards, so each one can break atomic rename (P2) or close-to-open (P3).
Without them, every system call costs FUSE round trips and RPCs, and small reads cost a seek each.

## Data: direct I/O for writers, page cache for readers

Measured before this code existed, on a null filesystem with 8 threads and cloned descriptors, on a
shared virtual machine. Calls are 1 MiB unless stated; figures are GB/s.

| Mode | 1 writer | 8 writers | 1 reader | 8 readers | 4 KiB writes |
|---|---|---|---|---|---|
| Page cache, write-through | 0.96 | 6.7 | 2.1 | 10.6 | 0.03 |
| Page cache, write-back | 1.1 | 3.3 | 1.7 | 8.4 | 0.5 to 0.8 |
| Direct I/O | 2.0 | 16.4 | 3.3 | 24.0 | 0.03 |

4 KiB reads reached 0.03 GB/s with direct I/O and 0.3 to 0.9 GB/s through the page cache.

- Write-back is rejected although it wins for small writes. The kernel then owns the size and writes
  whole pages, so unaligned writers on two mounts overwrite each other and appends land at stale offsets.
- Opens that can write use direct I/O: checkpoints are large writes. `st_blksize` is 1 MiB so that
  buffered libraries issue large calls.
- Read-only opens use the page cache, for small reads, `mmap`, and ranks that read the same file.

The pages survive an open only if the data version is unchanged. The version is recorded at a
handle's first read, not at its open. The kernel drops old pages after it receives the reply to the
open, so a second open could otherwise keep pages that the first has not dropped yet.

## Attributes: TTL zero, and one RPC for LOOKUP and GETATTR

With a TTL of zero, `stat` and `open` send a GETATTR right after their LOOKUP.

| Option | Result |
|---|---|
| Two RPCs | Exact, and the slowest. |
| An attribute TTL of one timer tick | Saves the round trip too, but `fstat` on an open file can miss another mount's `fsync`. |
| Answer the same thread's next request from the lookup's reply | One RPC. Stale only for 2 ms after a call that sends a LOOKUP alone. |

The third was built first. A test then showed the stale `fstat` in its first rounds, and a lease on the
file replaced it (`small-operations.md`). `growing-files.md` covers the size of a cached file.

Read-only opens first set `FOPEN_NOFLUSH`, which saves a round trip per close, but the kernel releases
`fcntl` locks only through FLUSH (`fuse-gaps.md`). A `flock` lock is released at the asynchronous RELEASE. A
non-blocking lock request waits 50 ms to cover that gap.

## Prefetching

A seek costs as much as 2.4 MB of transfer, so a prefetch is one drive read per cell. Chunks are
keyed by their position in a stripe, which is immutable, so they need no invalidation. A chunk is
dropped once it has been read: the page cache and the storage nodes already keep hot data.

The window is 16 times the length of a run that started at offset 0, and 4 times that of any other.
It exceeds four cells only after the reader has had to wait, so slow streams leave the budget to
fast ones. A doubling window was rejected by arithmetic: from one 8 MiB cell, a 234 MB file needs
five rounds of about 54 ms, against two or three. These factors are not tuned by measurement.

## Killing a blocked process

The first plan was to answer `FUSE_INTERRUPT` with `EINTR`. That is wrong three ways. The kernel
sends it for handled signals too, so a live caller would see `EINTR` for a rename that then takes
effect. It sends no second interrupt when `SIGKILL` follows. And it sends none for the FLUSH of a
process that is already exiting. Instead, a request that is outstanding for 250 ms polls the
caller's `/proc` entry, and is abandoned only if the caller is being killed.
