# Metadata memory

## Problem

A small file may cost 256 bytes with all indexes (T8). The state must also clone in O(1), so that a
snapshot does not pause the shard, and huge files and directories must stay O(log n).

A file has four rows: the inode (80 bytes with its key), the entry (56, with a name of up to 29 bytes
inline), the extent (40) and the segment index (24). That leaves 56 bytes for all overhead.

## Options

**`imbl::OrdMap` for each table.** Its source shows leaves of 16 items that are allocated at full size
and split in the middle. Sequential keys leave them half full, and random keys about 69%. By
calculation that is over 370 bytes per file, so it was not built.

**An `Arc` per inode with the first extent inline, and a bitmap index.** About 240 bytes by
calculation, but every extent operation would have two cases. Not built.

**Copy-on-write pages of up to 64 items inside an `OrdMap`.** Chosen. A page's capacity follows its
length in steps of four, and an append starts a new page instead of splitting. One generic map serves
all four tables, with no special case for small files.

## Measurements

`examples/measure_memory.rs`: resident bytes per file, 1.6 million files, glibc's allocator, single runs
on a loaded machine. "Churned" is after as many random replacements as there are files.

| Version | New | Churned |
|---|---|---|
| Pages resized in place, with `reserve_exact` and `shrink_to_fit` | 219 | 336 |
| Pages moved to a new allocation of a whole number of steps | 222 | 247 |
| The same, shrinking sooner and merging below 32 items instead of 16 | 221 | 242 |

The first version met the target on a fresh load and missed it by 31% after churn. The first guess was
half-empty pages, but merging sooner gains only 5 bytes. The other 89 came from how pages were resized,
most likely because a block that is shrunk in place leaves a fragment between two live pages that no
page fits into.

The final version needs 221 bytes at 16 million new files. One directory of 5 million needs 224, and
242 after churn. A create with its commit took 6 µs at 1.6 million files and 9 µs at 16 million.
Restoring a snapshot took 1.9 µs per file at both 1.6 and 5 million, which extrapolates to 30 s for 16
million, without the time to read its 2 GB.

The extents and the segment index have since moved to packed pages; [metadata-scale.md](metadata-scale.md) says why.

## Smaller decisions

- One map keyed by parent and a keyed hash of the name gives both lookup and a stable readdir cookie,
  so there is no second index. The hash is SipHash with a random key per directory, so that a user
  cannot construct names that fill a bucket.
- Times are 64-bit nanoseconds. Separate seconds and nanoseconds would add 16 bytes per inode.
- Directories, symlinks, extended attributes and locks are in side tables, which files do not pay for.

## Resident memory per file

`cargo run --release -p shinglefs-metadata --example measure_memory -- FILE_COUNT FILES_PER_DIRECTORY`
creates files with a 20-byte name and one extent, then replaces as many at random. These figures are
from single runs on one core of a loaded 32-core machine, with glibc's allocator:

| Files | Per directory | Resident bytes per file: new; after replacement |
|---|---|---|
| 1,600,000 | 1,000 | 221; 242 |
| 5,000,000 | 5,000,000 | 224; 242 |
| 16,000,000 | 1,000 | 221; not measured |

The cap is compared with an estimate that all replicas compute alike: 225 bytes for such a file. The
estimate adds 72 bytes for each further extent, the name's length plus 32 bytes for a name above 29
bytes, and 416 bytes for a segment. While a snapshot is written, the pages that change exist twice.
