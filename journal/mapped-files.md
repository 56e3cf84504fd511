# Stores to mappings beside other calls

## Problem

fsx uses a mapping and the other calls in turn. An audit against `fs/fuse` ran them at the same time, and lost data on Linux 7.3 in five ways, three of them on one mount.

| Case | Loss | Cause | Fix |
|---|---|---|---|
| `pwrite` beside stores to other bytes of the page | 42 of 2,000 bytes | The page was filled between the kernel's invalidation and the `WRITE`, and then written back whole | Write-back omits the ranges of writes and hole punches in progress, which drop their pages before the reply |
| `ftruncate`, map and fill, beside `stat` | The last byte in 7 of 200 rounds | The `stat` saw the size first and [raised the kernel's](growing-files.md) by storing that byte | The store and a truncation exclude each other, and a resize cancels the store |
| Increments under a lock from two mounts | 10 of 20 | An unlock did not write back | It does |
| A direct read into a mapping, beside `open` | 512 KiB of 8 MiB | The `open` saw the version of this mount's own commit and dropped the pinned pages | Pages stay if only this mount has changed the file |
| Mounts fill adjacent ranges of a new file, as with `numpy.memmap` | `AAAA....` instead of `AAAABBBB` | Each wrote back the whole shared page | Write-back omits the zeros at both ends of each range that was cached as a hole. The merge below replaced that; commit 8ddb483 has it |

The audit also found that `stat` kept reporting 20 MiB after another mount had truncated a log, as long as this one appended: each reply overlapped an append and
counted as outdated. Lowering the recorded size for every such reply lost a last byte in 5 of 400 rounds, because the next `stat` raised it again. The mount now
reports the reply's size and keeps its record.

## One page on two mounts

Omitting zeros left three silent losses: adjacent slices of existing data, interleaved rows of a new file, and a write-back that undid another mount's truncation.
The mount sees no store, only a fill and a later write-back of the whole page.

| Option | Result |
|---|---|
| One owner for each page | A fill looks the same for a load and a store. Hosts that only read through `O_RDWR`, the default of `numpy.memmap`, would take pages from each other |
| Keep a copy of each filled page | The kernel reports no eviction, so the copies are unbounded. By itself, a bounded cache evicts the first page of a slice, which is the one that conflicts |
| Read the base from its old extents | Their segments are freed once the other mounts have overwritten them |
| Commit only the changed bytes | Updating an array of floats would make an extent every few bytes |
| Check for changes before buffering | Ranks write back together after a barrier, so all would pass the check |
| Commit on a condition, and keep a hash of the base (chosen) | 8 bytes per page. A single mount makes no further request |

The first condition is the file's data version, which needs no read. After a conflict it is the hash of the range's extents, because with many writers the
version changes again during every merge. The hash of the base was first taken to allow only detection. But if two mounts change different bytes, each byte of the
base is in one of their pages, so the merge can guess it and verify the guess: zeros wherever the pages differ, or one page up to an offset and the other after it.
A page that cannot be merged fails with `ESTALE`. Only its stores are dropped, because `munmap` reports no error.

A review of that first version demonstrated these faults:

| Fault | Fix |
|---|---|
| 59 of 90 strided rows over existing data failed, and so did three counters in one page, and a store before an `ftruncate` inside its page | Copies of the last 30 to 60 MiB of pages. The guess remains for older ones |
| The last case also failed under locks, because 64 pages share a version, which stayed old | A page's version is at least that of the latest invalidation |
| Storing 1000 and 5 to one integer gave 773 | A byte that both mounts changed fails the merge. 256 and 5 still give 261: a store that changes no byte is invisible |
| `msync` never ended while another mount kept committing 8 bytes of one of its pages | After a merge, only the changed ranges are committed and checked. That also saves the second write |

## Zeros after another mount's truncation

A cached read returned zeros in 11 of 9,670 attempts, and always beside a local appender. The kernel ignores the size of a short fill if any other change of the inode
overlaps it, and keeps the padded page.

| Option | Result |
|---|---|
| Fail every such fill | Most readers that race with a rewrite would fail |
| Hold back the inode's other replies | The mount does not know when the kernel created the fill, or when it applies a reply |
| Call `statx` on the file until the kernel has the size (chosen) | It needs a descriptor: the reader's from `/proc`, or else one from a lookup that only the mount's own thread can make |

The mount answers its own `GETATTR` without the shard, and raises no size, because a raise waits for the page of the fill. The regression test saw zeros in three of three runs with the wait disabled.

An append restores the size with which it started. The first version failed a fill beside one, which ended `tail -f` at the 17th rotation of a log. The second waited for the append, which
waited for the fill's page. Now the append repeats its invalidation if a fill has ended meanwhile, and the mount also calls `chown` with no change, which takes the inode's lock and so runs between two appends.

Two later checks found more:

- **Appended bytes were committed as zeros** in 21 of 24 runs, by a store to the last page. The fill was repeated while it waited, and so grew, but a call that had set an earlier size
  zeroed the page from there once the fill ended. The fill now keeps its first end. Before all these changes, the same test lost about 2,400 bytes in each run.
- **A reader that the mount may not trace** still got zeros, in 41 of 18,844 reads, because the mount found no descriptor. Hence the lookup. Its first form
  timed out, which was wrongly put down to the root's lock: the kernel applied the lookup's size, and so waited for the fill.

## Cost

Commits 8ddb483 and d38750f, alternately on an idle machine, three runs each, with drives on tmpfs. The mapped file has 512 MiB.

| Seconds | Before | After |
|---|---|---|
| Fill a mapping and `msync` | 1.15 to 1.26 | 1.56 to 1.84 |
| Change 20,000 random pages and `msync` | 0.20 to 0.22 | 0.41 to 0.44 |
| Load every page through `O_RDWR` on another mount | 0.44 to 0.48 | 0.72 to 0.89 |
| Write, then read, 1,000 small files | 3.06 to 3.16, 0.76 to 0.85 | 2.88 to 3.23, 0.74 to 0.79 |
| Worst of six checkpoints on `hdd` | 0.84 to 0.87 | 0.85 to 0.88 |

A mapping of a file that its mount has opened only for reading is neither hashed nor copied.

## What remains

| Case | Why |
|---|---|
| Interleaved overwrites of a large mapping fail with `ESTALE` | Their copies are evicted. Keeping each with its buffered page would double the write buffer |
| `ESTALE` for an untraceable reader of a truncated file directly in the root, beside opens with `O_CREAT` | The mount's lookup needs the root's lock, whose holder waits for the fill |
| A lock, an unlock or a `rename` during a direct read into a mapping of that file | They must drop or write back the pages, and the kernel ignores the read's pins. Reasoned, not observed |

## Which descriptors bypass the page cache

The `open` decides whether a descriptor bypasses the page cache. Before Linux 6.6, only `O_WRONLY` and appending ones do.

| Descriptor | Bypasses the cache |
|---|---|
| `O_DIRECT`, or writable with `O_APPEND` | Always |
| `O_WRONLY` | Unless an `O_RDWR` descriptor on that mount has read or mapped the file |
| `O_RDONLY` | The same, but only if the file is being written on that mount or has changed in small steps within 5 minutes. Beside a mapping with stores, one commit does not count as such steps |
| `O_RDWR` | Only beside an earlier one with dropped writes, as all descriptors then do |
