# Stores to mappings beside other calls

## Problem

fsx uses a mapping and the other calls in turn. An audit against `fs/fuse` ran them at the same time, and lost data on Linux 7.3 in five ways, three of them on one mount.

| Case | Loss | Cause | Fix |
|---|---|---|---|
| `pwrite` beside stores to other bytes of the page | 42 of 2,000 bytes | The page was filled between the kernel's invalidation and the `WRITE`, and then written back whole | Write-back omits the ranges of writes and hole punches in progress, which drop their pages before the reply |
| `ftruncate`, map and fill, beside `stat` | The last byte in 7 of 200 rounds | The `stat` saw the size first and [raised the kernel's](growing-files.md) by storing that byte | The store and a truncation exclude each other, and a resize cancels the store |
| Increments under a lock from two mounts | 10 of 20 | An unlock did not write back | It does |
| A direct read into a mapping, beside `open` | 512 KiB of 8 MiB | The `open` saw the version of this mount's own commit and dropped the pinned pages | Pages stay if only this mount has changed the file |
| Mounts fill adjacent ranges of a new file, as with `numpy.memmap` | `AAAA....` instead of `AAAABBBB` | Each wrote back the whole shared page | Write-back omits the zeros at both ends of each range that was cached as a hole |

The audit also found that `stat` kept reporting 20 MiB after another mount had truncated a log, as long as this one appended: each reply overlapped an append and
counted as outdated. Lowering the recorded size for every such reply lost a last byte in 5 of 400 rounds, because the next `stat` raised it again. The mount now
reports the reply's size and keeps its record.

## What remains

Each needs two mounts that use one file at once without a lock, or a call that drops pages during a direct read into them.

| Case | Options, none of them built |
|---|---|
| Two mounts change existing data in one page, or interleave their stores there; the later write-back replaces all of it | A merge needs a copy of every filled page, and the kernel reports no eviction. It would also make an extent of every run of changed bytes. Failing the write-back would lose more, because `munmap` reports no error. Ownership of pages across mounts would replace close-to-open consistency |
| A cached read during another mount's truncation returns zeros, 11 of 9,670 times | The kernel ignores the size of a short read if any reply on that inode overlaps it, and keeps the zero-filled page. Failing every such fill would fail most racing readers, and still miss the last page |
| A lock, an unlock or a `rename` during a direct read into a mapping of that file | They must drop or write back the pages, and the kernel ignores the read's pins. Reasoned, not observed |
