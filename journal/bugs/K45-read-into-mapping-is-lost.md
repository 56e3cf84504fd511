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

## Failed attempts

Caching every reader beside any mapping with stores gave zeros and delays to the followers of unrelated logs. The name in the mount's own directory kept a deleted inode alive, and so withheld `IN_DELETE_SELF`; the last release now removes it.

The mount's `open` broke a write lease with `SIGIO`. It now looks for one in the `fdinfo` of a process that has opened the file, and then drops the pages instead.
`/proc/locks` is only the fallback, because a read of it took 24 to 40 ms.

## Why it is a limit of FUSE

Neither file shows the lease of a process outside the mount's pid namespace. `do_dentry_open` breaks a lease before it reaches the filesystem, and `sync_file_range` needs an open file.
`syncfs` opens none, but since `SB_I_NO_DATA_INTEGRITY` it only wakes the flusher, so an unlock cannot wait for it. Dropping the pages instead would expose every unknown caller to the loss below.

A read that still bypasses the cache loses its bytes if the page must be dropped for another reason; `docs/reference/semantics.md` lists them. The kernel pins the buffer before it queues the request, a
write-back can clean a pinned page, and `invalidate_complete_folio2` then removes it without any request. So the mount can neither see nor delay that. An `O_DIRECT` read of another filesystem never reaches it.

## A failed attempt

Another mount's writes to the other half of each page lost 39 of 200 reads (`read_into_mapping_survives_adjacent_remote_write`, marked). In ddc78af2, the mount stored a known caller's synchronous direct read through that caller's present mapping before the reply, with `process_vm_writev`, and read it back. That passed the scenario, and raised the median of a cached 4 KiB direct read from 14 to 20 µs to 49 to 160 µs on a loaded host.

An independent test found two faults, and the change was undone:

- A request does not name its call. After an `io_submit` and a `pread` of the same range, the mount took the first request for the second call, and wrote into the program's memory after that had returned. That happened in 81 of 500 rounds, and crashed Python in 2 of 8 runs (`asynchronous_read_changes_only_its_buffer`).
- Reads that share a scratch buffer never read back equal, and failed with `EIO` (`read_into_shared_scratch_buffer_succeeds`).

So a mount must not write to a caller's memory. Delaying the recall was not built; it would not cover the kernel's own invalidations, nor one between the pin and the request.

## Cost

Reads and writes through `O_RDWR` are copied into the page cache, and once more as the base of a merge. The first such open drops the file's cached pages.

The mount's CPU seconds, in one run each at a load average of 160, with the release 2004859 against a development build:

| | Before | After |
|---|---|---|
| Write 400 MiB through `O_RDWR` | 1.6 | 2.7 |
| Read them | 1.1 | 2.3 |
| 60 SQLite commits, with a WAL; with a journal | 0.5; 0.7 | 1.0; 1.6 |

The second column includes the other fixes of that build.

## Tests

The `K45` scenarios, of which `direct_read_beside_direct_mapping` and `unlock_of_unknown_caller_breaks_lease` are expected to fail, `page_cache::write_back_keeps_pages_that_direct_read_fills` and `page_cache::failed_write_leaves_no_bytes_in_cache`.
