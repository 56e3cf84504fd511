# K165: an earlier write discarded a later one

## Found by

A model-run check of recorded histories.

## Symptom

Two mounts wrote one range 0.2 s apart. The first continued at the next offset and closed. The second then synced without an error, but the range kept the first one's bytes. The fix of K39 had caused this.

## Cause

All ranges of a commit had the time of its last write.

## Fix

An update lists the time of each write. Consecutive writes share one within 1/256 of the update's period, and then the last commit wins. The leader keeps those times for 10 s.

Rejected in design: an error for each write between the first and the last time of a commit would fail all ranks that write one file at once.

## Cost

About 25 bytes in a request for each time, and about 8 MiB on a leader. The log does not have them.

## Test

`coherence/later_write_replaces_earlier_one`.
