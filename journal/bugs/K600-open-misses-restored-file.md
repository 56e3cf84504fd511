# An open misses a file that `cp` has restored

## Found by

An independent model-run test of mounts.

## Symptom

Mount A edits a file in place, or reads another mount's edit. Mount B runs `cp BACKUP FILE`, where the backup is an earlier `cp` of that file. Every later open on A returned the edited bytes, also under `flock`.

## Cause

An open keeps the cached pages of a prefix whose extents hash as they did at the last open, so that a growing file is not read again. That assumed that equal extents at two versions mean no change between them.
But pages are filled at any version in between, and `copy_file_range` clones the old extents back.

## Fix

If the hash is equal, the mount lists the file's ranges with the versions that have mapped them. The unchanged prefix ends at the first hole or later version. The shard stored those versions already, so no message changes.

| Option | Why not |
|---|---|
| Keep the prefix only if the file has not been truncated | A hole and a clone restore it too |
| List only the ranges that are newer than the fingerprint | Written first. A second `cp` can truncate the file between the two queries. Nothing is newer then, and the open returns the edit |
| Keep no prefix | Each open of a growing log would read all of it again |
| Send the versions with the extents | One query less, but only after `upgrade finalize` |

## Cost

One more query when an open or a lock finds cached pages, a new version and an equal hash. Its reply has up to 65,536 ranges.

## Audit of the other caches

| Cache | Key | Result |
|---|---|---|
| The kernel's pages | Fingerprint | This bug, and [K740](K740-open-misses-recovery.md) |
| Neighbor windows | Segment, column and block | [K601](K601-resumed-segment-reuses-addresses.md) |
| Prefetched chunks and small reads | Stripe address | They hold only committed extents. A clone or a restore from the trash refers to the same bytes, and a recovery seals all segments and puts its term into new ids |
| Extent pages | Data version | Each clone raises it, and a recovery continues above all lost versions |
| A node's read cache | Drive start, zone and reset count | It holds only durable blocks, and a zone is append-only |
| Copies of hot blocks | Allocation id | A resumed or rebuilt column has a new one |
| Export manifests | Inode, change time and data version | As for extent pages |
| The precondition of a merged page | Hash of extents | It needs equal bytes at two versions, and not between them |

The last six rows are from reading the code.

## Tests

`coherence/open_shows_file_restored_by_cp` and `model/restored_files_match_byte_model` fail on 7321e86e. The model restores files by truncation or by a hole, from any earlier version.
