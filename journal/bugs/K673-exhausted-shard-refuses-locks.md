# K673: an exhausted shard refused readers' locks

## Found by

An independent model-run test of limits.

## Symptom

Once writes had taken a full shard above its headroom, `LOCK_SH` gave `ENOSPC`, and a read-only SQLite query failed with "disk I/O error".

## Cause

`set_lock` compared the memory of the whole shard with its cap, so other users' extents took the memory of all locks.

## Fix

Locks have a budget of their own, 1/64 of the cap, within which no other memory counts. The leader logs such a command without a cap, so the rules are unchanged.

## Cost

A shard can exceed its headroom by that budget.

## Tests

`tests/regressions/run -m K673`.
