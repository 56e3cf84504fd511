# K342: a late append followed a forgotten truncation

## Found by

A model-run test of late writes, on real processes of 676ce60a and c6e99a02.

## Symptom

A paused mount had a buffered append. Another rewrote the file with `O_TRUNC` and renamed it, and the nodes restarted from a later snapshot. The append then committed to the published file, and no call failed.

## Cause

A shard checks an append as a range above the largest file size. The range of a remembered truncation includes it, but that of a [forgotten one](K260-forgotten-change-drops-disjoint-bytes.md) ended at that size.

## Fix

Both have the same range, and a removal whose range is unknown includes appends too. The writer gets `ESTALE`.

## Cost

Like any other write, an append now also fails where the order or the range is in doubt: if the forgotten truncation preceded it but its mount had not seen that, and the shard has no time for it; or after a hole or an extension in the open cases of K260.

## Tests

`K342_late_append_follows_forgotten_truncation` and `forgotten_truncation_conflicts_with_an_append_unless_it_extends_the_file`.
