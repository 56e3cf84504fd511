# A read into a shared mapping is lost

## Found by

Model-run tests of the mount, and of workers that pack files into a `numpy.memmap`.

## Symptom

All calls succeeded, and rows of the array were zeros.

## Cause

A direct read pins the pages of its buffer, and an invalidation ignores pins. The mount made every writable handle direct, and the kernel drops all pages at each `mmap` of such a handle. An unlock, `rename`, `link`, `SEEK_DATA` and `utimensat` dropped them too, to collect the stores.

## Fix

An `O_RDWR` handle uses the page cache, and so do the other handles of a mapped file, and the readers of small files of one commit. To collect stores, the mount opens the file through its own mount point
and calls `sync_file_range`, which drops nothing. `loopback.rs` does that through a directory that only the mount's own threads can resolve, so it needs no lock that a `rename` holds.
Those threads close their copy of `/dev/fuse` first, so that they cannot keep a killed mount alive.

An open or a lock drops only the pages that the shard lists as changed by other mounts.

A synchronous direct read of a known caller is also stored through that caller's present mapping before the reply, and read back (`cache/pinned_buffers.rs`). Those pages are then dirty, so an invalidation writes them
back. Without that, another mount's writes to the other half of each page lost 39 of 200 reads. `/proc/TID/pagemap` excludes the usual private buffers. Delaying the recall instead would not cover the kernel's own invalidations, nor one between the pin and the request.

## Failed attempts

Caching every reader beside any mapping with stores gave zeros and delays to the followers of unrelated logs. The name in the mount's own directory kept a deleted inode alive, and so withheld `IN_DELETE_SELF`; the last release now removes it.

The mount's `open` broke a write lease with `SIGIO`. It now looks for one in the `fdinfo` of a process that has opened the file, and then drops the pages instead.
`/proc/locks` is only the fallback, because a read of it took 24 to 40 ms.

## Why it is a limit of FUSE

Neither file shows the lease of a process outside the mount's pid namespace. `do_dentry_open` breaks a lease before it reaches the filesystem, and `sync_file_range` needs an open file.
`syncfs` opens none, but since `SB_I_NO_DATA_INTEGRITY` it only wakes the flusher, so an unlock cannot wait for it. Dropping the pages instead would expose every unknown caller to the loss below.

Any other read that bypasses the cache loses its bytes if the page must be dropped for another reason; `docs/reference/semantics.md` lists them. The kernel pins the buffer before it queues the request, a
write-back can clean a pinned page, and `invalidate_complete_folio2` then removes it without any request. The mount cannot find the buffer of an asynchronous read, of an unknown caller, or of a thread that has not yet gone to sleep. An `O_DIRECT` read of another filesystem never reaches it.

## Cost

Reads and writes through `O_RDWR` are copied into the page cache, and once more as the base of a merge. The first such open drops the file's cached pages.

While a mount has a handle that can change cached pages, each direct read takes a blocking task and up to three reads of `/proc`. The median of a cached 4 KiB `O_DIRECT` read rose from 14 to 20 µs to 49 to 160 µs, in three alternating rounds of a debug build at a load average of 240. A read into a shared or file-backed buffer is copied twice more.

The mount's CPU seconds, in one run each at a load average of 160, with the release 2004859 against a development build:

| | Before | After |
|---|---|---|
| Write 400 MiB through `O_RDWR` | 1.6 | 2.7 |
| Read them | 1.1 | 2.3 |
| 60 SQLite commits, with a WAL; with a journal | 0.5; 0.7 | 1.0; 1.6 |

The second column includes the other fixes of that build.

## Tests

The `K45` scenarios, of which `unlock_of_unknown_caller_keeps_write_lease` is expected to fail, `page_cache::write_back_keeps_pages_that_direct_read_fills` and `page_cache::failed_write_leaves_no_bytes_in_cache`.
