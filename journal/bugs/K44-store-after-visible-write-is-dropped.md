# A store after a visible write is dropped

## Found by

A model-run test of the mount.

## Symptom

A consumer marked records through its mapping as soon as it saw them. A fifth of the marks were missing after `msync`.

## Cause

While a `write` was in progress, every write-back omitted its range, also that of a page which had been filled with the new bytes. An append omitted the range at the kernel's old size.

## Fix

`ChangeTable` orders writes, fills and write-backs. A fill has all or none of a write, and only pages with none omit its range. An append omits nothing. A direct read of a mapped file returns
only after the stale pages are gone, so that no store which follows it can reach one.

A cached write has the same races, because the kernel unlocks the page between its copy and its request. It takes its bytes from a write-back that has overtaken it, and drops a page that may have been filled again in between.

## Why it is a limit of FUSE

After the reply to a hole punch, `fuse_file_fallocate` calls `truncate_pagecache_range`, which discards dirty pages without a request. It blocks page faults only for DAX (Linux 6.12.124).
A process that stores into the hole as soon as it sees the zeros, before `fallocate` has returned, lost 72 of 100 stores. The mount cannot hide the zeros until then:

| Option | Why it fails |
|---|---|
| Delay the fills of the range until the inode's lock is free | The truncation waits for their locked pages, with that lock |
| Leave the old pages to the kernel | `truncate_inode_pages_range` makes a second pass, which removes a page that was filled and stored to after the first |
| Punch the hole after the reply | The caller could then read the old bytes |
| Refuse a hole in a file that may be mapped | `mmap` sends no request, so that is every file that was read through `O_RDWR`. fsx and databases would meet the error |

## Cost

A fill waits for a stalled write to its range, and is repeated if one begins during it.

## Tests

The `K44` scenarios, of which `store_into_visible_hole_is_dropped` is expected to fail, `page_cache::store_after_visible_write_is_kept`, `page_cache::cached_write_survives_refill_of_its_page`, and the unit tests of `changes.rs` and `cached_writes.rs`.
