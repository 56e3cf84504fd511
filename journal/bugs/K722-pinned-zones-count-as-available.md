# K722: zones that were kept for a divergent replica counted as available

## Found by

An independent model-run test of the core.

## Symptom

After a deletion of 60%, a write and `fsync` hung with 244 MiB available, and `status` blamed the cleaner.

## Cause

The segments were freed, but their zones were not reset, and no report counted them.

## Fix

The shard reports those zones as unreclaimable, which raises the reserve, so writes get `ENOSPC`.

## Cost

A zone counts at full width, which is slightly too much on narrower clusters. Pinned zones can still take space that `fallocate` reserved earlier.

## Tests

`tests/regressions/run -m K722`.
