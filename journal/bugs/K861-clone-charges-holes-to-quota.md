# K861: clones of sparse or reserved files got a false `EDQUOT`

## Found by

An independent model-run test of the core.

## Symptom

Under a quota of 10 MiB, `copy_file_range` of a sparse file with 1 MiB of data filled the quota with zeros and failed. `tree clone` of a file with a reservation of 50 MiB failed too.

## Cause

The leader held an upper bound of the clone's quota: the range's length, or the source's allocated bytes. The kernel answers a refused range with an ordinary copy, which writes the holes.

## Fix

A whole file is charged without its reservation. Its clone fails if the source changes, so that figure is exact.

A range is charged with its data. Its source can gain data between that count and the commit, so the command carries the count as `max_data_bytes`, and fails with `WriteConflict` above it. The kernel then copies the bytes.

## Cost

Under a quota, the leader lists the range's extents once more. Ranges need protocol version 10.

## Tests

`quotas/clone_is_charged_only_its_data`. The model test `segments_count_each_shared_byte_once` checks the count and the limit for each random range.
