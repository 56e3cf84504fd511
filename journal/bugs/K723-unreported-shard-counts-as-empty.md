# K723: a shard that had not reported counted as empty

## Found by

An independent model-run test of the core.

## Symptom

After a power cut, one shard started 3 s late. Meanwhile a file on another shard reserved the same 60% as one of its files, whose writes then hung.

## Cause

The map's leader substitutes an empty report for a shard of which no node remembers one.

## Fix

While such a report exists, a reservation above one segment waits, and spare credit is at most one segment.

## Cost

If that shard stays down for 60 s, such a `fallocate` fails with `ENOSPC`.

This is a partial fix. Writes, restores, `statfs` and the check of a drain still take the shard as empty. Stopping all writers was rejected, because one shard's outage would stop the cluster. A whole fix needs each shard's used bytes in the cluster map.

## Tests

`tests/regressions/run -m K723`.
