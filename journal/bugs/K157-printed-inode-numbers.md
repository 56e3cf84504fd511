# K157: commands printed inode numbers that were not `st_ino`

## Found by

A model-run test of the operator's tools.

## Symptom

Outside shard 0, `file-info`, `fsck` and a recovery named files by other numbers than `stat`.

## Cause

The fix of K92 changed `st_ino`, but not how an id is printed.

## Fix

An id is printed as its number.

## Cost

None.

## Tests

The regression scenario `K157`.
