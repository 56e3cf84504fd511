# Failed zones behind a broken link are not rebuilt

## Found by

A model-run test of checkpoints under network faults.

## Symptom

A drive lost a head while its node could not reach the shard's leader. Nothing was rebuilt, and `status` was `healthy`.

## Cause

Only the drive's node reports damage, and its calls were not relayed.

## Fix

That of [K78](K78-broken-link-between-leaders.md).

## Cost

None of its own.

## Tests

The `K119` scenario.
