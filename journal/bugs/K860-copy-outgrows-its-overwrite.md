# K860: a holder overwrote its copy with one that no longer fitted

## Found by

A simulator test of [K831](K831-metadata-copies-find-no-zone.md), after an unrelated change had shifted its timing. No release had it.

## Symptom

On a full cluster whose metadata grew, a group was left with two copies.

## Cause

One download measured the copy, and a second overwrote the predecessor. The metadata could grow in between, and a rebuild could take the empty zones that had been counted.

## Fix

`OpenExport::MeasuredLeader` sends the length of each frame, and then the archive of the same state. The holder writes to all its further zones first, so a lack of zones ends the attempt before it resets one of the predecessor.

Holding the archive in memory was rejected, because it can have gigabytes.

## Cost

The leader encodes such a copy once more. It needs protocol version 10, before which the holder relies on the earlier download.

## Tests

`copy_that_grows_before_its_overwrite_keeps_its_predecessor` in the simulator.
