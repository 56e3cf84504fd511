# A repair made data unreadable for a later metadata recovery

## Found by

The simulator test `columns_of_a_removed_drive_are_rebuilt`, after an unrelated change of placement.

## Symptom

After a drive failure and a recovery from an earlier export, the end of a file could not be decoded.

## Cause

Repair cleaned a segment that was under a quarter full instead of rebuilding its column. That freed the segment, to which the export referred.

## Fix

It does so only while space is scarce, when the cleaner would take the segment anyway.

## Cost

A rebuild also writes the garbage of such segments.

## Tests

That test, and `repair_cleans_mostly_dead_segment_only_while_space_is_scarce`.
