# K283: scattered overwrites dropped a buffered write

## Found by

A model-run test of overlapping writes.

## Symptom

Another mount overwrote 9,000 separate bytes of a buffered write. Its `fsync` returned `EIO`, and its other 11,000 bytes were lost.

## Cause

Each remaining range is an extent. The mount checked a commit's limit of 8,192 extents only between chunks, and the shard refused the request.

## Fix

A chunk with over 2,048 extents commits that many at a time, in the order of their offsets. It stays buffered, without those ranges, until its last commit.

## Tests

`coherence/commit_succeeds_after_scattered_overwrites`.
