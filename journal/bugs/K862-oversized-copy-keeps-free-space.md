# K862: a metadata copy that did not fit took all free space

## Found by

An independent model-run review of the fix of [K831](K831-metadata-copies-find-no-zone.md). No release had it.

## Symptom

On ten nodes at 60%, one failed `metadata copy` left none of 71 MiB available. On eleven, 17 of 19 segments stayed degraded after a drive had failed. `scrub --wait` took the incomplete copies for damaged ones, and failed.

## Cause

An incomplete copy kept its zones, so that its retries could collect those that became empty. Nothing bounded that or took them back, and a small cluster's segments need the three holders.

## Fix

That part was undone: an attempt that lacks a zone resets all that it has written. After another failure, only a holder without a complete copy keeps them until its retry, because they may be those of its predecessor.

## Cost

A first or a grown copy needs its missing zones at one time, which K831 lists as open.

## Tests

`recovery/oversized_copy_leaves_free_space` fails without the fix. The finder's scripts for the rebuild and the scrub pass with it.
