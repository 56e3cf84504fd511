# K351: a truncation with an unknown outcome left stale pages

## Found by

A model-run test of the fix of [K320](K320-killed-truncation-leaves-stale-pages.md).

## Symptom

A truncation or hole punch committed, but its caller was killed, or a partition of 40 s made it fail with `EIO`. Open descriptors of that mount still read the removed bytes, and their later stores failed with `ESTALE`. After `EIO`, a new `open` read those bytes too.

## Cause

The fix of K320 only set a flag for the next `open` or lock, and took any error for a refusal. Nothing dropped the kernel's pages or the client's extents.

## Fix

Any error but a refusal counts as an abandoned change. The mount then drops the extents and the pages of the removed range, in the background, because the kernel suspends write-backs until the reply.

The change may commit later. So the mount sends a mutation that changes nothing, fetches the attributes after its reply, and drops the range again.

## Cost

Two invalidations, a log entry and a query for each abandoned change. During an outage, reads of that range wait although it was cached.

## Tests

The `K351` scenarios. Without the fix, `failed_truncation_leaves_stale_pages` failed in one of two runs.
