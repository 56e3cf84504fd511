# A read into a shared mapping is lost

## Found by

Model-run tests of the mount, and of workers that pack files into a `numpy.memmap`.

## Symptom

All calls succeeded, and rows of the array were zeros.

## Cause

A direct read pins the pages of its buffer, and an invalidation ignores pins. The mount made every writable handle direct, and the kernel drops all pages at each `mmap` of such a handle. An unlock, `rename`, `link`, `SEEK_DATA` and `utimensat` dropped them too, to collect the stores.

## Fix

An `O_RDWR` handle uses the page cache, and so do the handles that are opened beside a mapping with stores. To collect stores, the mount opens the file through its own mount point
and calls `sync_file_range`, which drops nothing. `loopback.rs` does that through a directory that only the mount's own threads can resolve, so it needs no lock that a `rename` holds.
Those threads close their copy of `/dev/fuse` first, so that they cannot keep a killed mount alive.

## What remains

A read that still bypasses the cache loses its bytes if the page must be dropped for another reason; `docs/semantics.md` lists them. The kernel pins the buffer before it queues the request, a
write-back can clean a pinned page, and `invalidate_complete_folio2` then removes it without any request. So the mount can neither see nor delay that. An `O_DIRECT` read of another filesystem never reaches it.

## Cost

Reads and writes through `O_RDWR` are copied into the page cache, and once more as the base of a merge. The first such open drops the file's cached pages.

## Tests

The `K45` scenarios, `page_cache::write_back_keeps_pages_that_direct_read_fills` and `page_cache::failed_write_leaves_no_bytes_in_cache`.
