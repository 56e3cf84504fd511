# K240: a drain dropped a deleted file's block in a live segment

## Found by

A model-run review of recent fixes, on real processes.

## Symptom

As in [K230](K230-drain-drops-valid-block.md), with a second file in the segment: the restored file had 12,240 unreadable bytes, although only two blocks had failed.

## Cause

The drain read lost blocks only if they held live bytes, or if the segment held only trash. Between the unlink and the cleaner's copy of the other file, neither was true.

## Fix

It reads them in each segment in which a deleted file has bytes.

## Cost

A drain's check scans the shard's trash if the drive has a zone of a segment with a loss.

## Tests

`drain_waits_for_lost_blocks_of_trash_in_a_live_segment`. The scenario `K240` hits the window only in some runs.
