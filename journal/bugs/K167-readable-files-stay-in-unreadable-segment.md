# Readable files stayed in a segment with three lost columns

## Found by

A model-run test of the operator's commands.

## Symptom

Three drives were lost, and all files that `fsck` listed were deleted. `status` stayed `unavailable`, the drives could not be removed, and the remaining small files had no redundancy.

## Cause

Repair left every segment with over two unreadable columns as it was, even if all its live bytes were in the other columns.

## Fix

Repair tries to copy a segment with three lost columns, after all others. The worker first checks that no file has bytes in an absent column. Otherwise it fails before it writes, since the copy would free nothing.

## Cost

Until the files are deleted or the drives return, each such segment's extents are listed every 30 s, with a warning.

## Tests

`repair_rebuilds_three_damaged_columns_and_copies_beside_three_lost_ones`, and the scenario `K167`.
