# K342: a late append followed a forgotten truncation

## Found by

A model-run test of late writes, on real processes of 676ce60a and c6e99a02.

## Symptom

A paused mount had a buffered append. Another rewrote the file with `O_TRUNC` and renamed it, and the nodes restarted from a later snapshot. The append then committed to the published file, and no call failed.

## Cause

A shard checks an append as a range above the largest file size. The range of a remembered truncation includes it, but that of a [forgotten one](K260-forgotten-change-drops-disjoint-bytes.md) ended at that size.

## Fix

Both have the same range, and a removal whose range is unknown includes appends too. The writer gets `ESTALE`.

A model-run test of ff41aed8 showed that this alone dropped two kinds of append that c6e99a02 kept:

- One that followed the truncation, whose row had no time. Each removal now has a row with its proposal time. Only the range of appends gets that time, since any other range also stands for later forgotten writes.
- Any append to a recovered file with an earlier truncation, whose version did not fit in 32 bits. Rows now have 64-bit versions, and a removal of unknown version excludes appends.

## Cost

A truncation to 0 takes one of the shard's 65,536 rows of removed ranges.

## What stays open

Once 65,536 later removals have evicted a row, its range and time are unknown. An append then fails if its mount had not seen that removal, even a hole or an earlier truncation. c6e99a02 kept such an append, but also let a late one change a published file without an error, which is worse.
From the code, a late append to a recovered file still commits after such an eviction. No test shows it.

## Tests

`appends/paused_append_leaves_rewritten_file`, `appends/append_after_truncation_survives_snapshot`, `appends/append_succeeds_after_recovery`, and the unit tests `forgotten_truncation_conflicts_with_an_append_unless_it_extends_the_file` and `forgotten_truncation_keeps_its_version_and_time`.
`appends/paused_append_survives_later_truncations` is expected to fail.

## Settled by range leases

The mechanism above is gone; see [range-leases.md](../range-leases.md). A truncation recalls appends. An expired holder's record has only the truncations after its expiry, and a missing record counts as a conflict.
