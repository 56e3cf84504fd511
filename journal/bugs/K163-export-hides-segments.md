# K163: an export after an upgrade hid its segments from a recovery

## Found by

A model's review of the fix of K27, with an upgrade on real processes.

## Symptom

After a drain and a recovery from such an export, 12 of 12 files failed with `EIO`.

## Cause

Until a shard's first new command, its snapshots hold commands of 8881a29 instead of their result. The recovery corrects only stored segments.

## Fix

An export or copy holds the result.

## Cost

None.

## Tests

`logs_of_8881a29_keep_their_results`.
