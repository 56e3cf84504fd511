# K143: a failed `pwrite` was committed

## Found by

A model-run test of mappings at a quota.

## Symptom

A `pwrite` failed with `EDQUOT`, and the next `fsync` committed its bytes in each page that a store had dirtied.

## Cause

The kernel copies a cached write into its pages before it sends the request. Dropping a dirty page writes it back with those bytes.

## Fix

The copy may have replaced stores, so it cannot be undone. The write now returns a short count that ends with the last dirty page, and those bytes are committed or kept as stores are.
Omitting the range from the write-back was rejected, because it reverts the stores inside it. The first version had already made the write's bytes the base of their pages, so a merge lost them.

## Cost

A refused write through `O_RDWR` waits for a write-back of its range.

## Tests

The `K143` scenarios.
