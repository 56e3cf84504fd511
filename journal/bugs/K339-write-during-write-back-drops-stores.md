# K339: a write during a write-back drops stores

## Found by

A model-run test of clients.

## Symptom

One mount fsyncs the first half of a page. Another stores to the second half, starts a write-back, and at once overwrites the first half with `pwrite`.
Its `fsync` fails with `ESTALE` and the stores are lost, in 64 of 100 rounds on c6e99a02.

## Cause

The kernel can copy the write into a page whose write-back it has queued. The mount accounts only for earlier writes, so those bytes count as stores, and conflict with the other mount's.
The fix supports this; the kernel was not traced.

## Fix

After a failed merge, `merge_chunks` merges the page again without the ranges of later buffered writes. In a debug build, the scenario then lost none of 100 rounds, against 38. Two fuzzers found nothing in 30 s each.

## Why it stays open

By the source, the merge can run before the mount has buffered that write. It was not seen in 500 rounds.

## Cost

None for a merge that succeeds.

## Tests

The `K339` scenario, which is expected to fail in some runs.

## Settled by range leases

The mechanism above is gone; see [range-leases.md](../range-leases.md). The other mount's write has dropped the page before it returned, so the write-back needs no merge.
