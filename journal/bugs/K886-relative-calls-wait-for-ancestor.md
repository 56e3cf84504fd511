# K886: each relative call waited for the shard of a distant ancestor

## Found by

An independent model-run review of the fix of [K700](K700-rename-misses-moved-ancestor.md).

## Symptom

While that shard had no quorum, each relative `rename`, and each relative call of an unknown caller, took 5 s.

## Cause

Each call repeated the lookup of the ancestor until its timeout.

## Fix

After a timeout, the lookups continue in the background, and calls skip an ancestor until its lookup has ended. A shorter timeout was rejected, because a failover would then bring K700's false errors back.

## Cost

The calls of the first 5 s of an outage still wait.

## Tests

`names/relative_calls_skip_stalled_ancestor`.
