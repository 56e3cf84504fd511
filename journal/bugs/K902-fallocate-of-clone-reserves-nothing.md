# K902: `fallocate` over a clone's bytes reserved nothing

## Found by

An independent model-run test of space and quotas.

## Symptom

`fallocate` of a cloned file succeeded, another file filled the cluster, and the first write into the range failed with `ENOSPC`.

## Cause

The fix of [K666](K666-zero-range-of-clone.md) took credit for shared bytes, but only holes were reserved, so that credit returned with the commit.

## Fix

A second table holds the shared ranges of each `fallocate`. They count as used space until they are written, punched, truncated or deleted. A relocation keeps them.

The table of holes was not reused, because its ranges count toward `st_blocks` and the quotas, where the extents count already.

## Cost

A snapshot record of the rules `V8`, so the fix takes effect with `upgrade finalize`. A range stays reserved if its clone is deleted, and both files can reserve the same bytes.

## Tests

`tests/regressions/run -m K902`, and the model in `segments_count_each_shared_byte_once`.
