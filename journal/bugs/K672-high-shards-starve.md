# K672: the lowest shard always won the last space

## Found by

An independent model-run test of recorded histories.

## Symptom

At 92%, beside rewrites on shards 0 to 2, an append of 100 bytes on shard 3 waited 15 to 23 s.

## Cause

Within the last 5%, a waiting shard claimed a segment only against the shards with higher ids.

## Fix

Each shard reports how long its oldest request has waited, and the oldest goes first. The others also leave the bytes that it waits for. Without that, two shards reserved the same last bytes in the simulator, 2% of the capacity too much. A reservation above a shard's own share now also waits 600 ms, for the others' next reports.

The existing `longest_wait` was not reused. The allocator serves the shard with the highest first, so an accepted write would have waited behind a request that waits for its commit.

Ages from different reports do not order the shards, so tickets have replaced them ([K850](K850-waiting-shards-yield-to-each-other.md)).

## Cost

A field in each shard's report. The fix takes effect with `upgrade finalize`.

## Tests

`tests/regressions/run -m K672`.
