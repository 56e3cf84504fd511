# K720: concurrent shards exceeded a byte quota

## Found by

An independent model-run test of the core. The simulator's test of the space account found it too.

## Symptom

Six writers on several shards ended one or two requests above the limit, in about one round in ten.

## Cause

A shard reports the larger of its allotment and its usage plus credit, which counts committed bytes twice until the mount reports. If the root's shard raised only the inodes, it returned that sum as the bytes, and the shard logged it.

## Fix

The shard takes from a reply only the fields that exceed its claim.

## Cost

None.

## Tests

`tests/regressions/run -m K720` and `accepted_and_reserved_bytes_commit_after_random_calls_at_a_limit`.
