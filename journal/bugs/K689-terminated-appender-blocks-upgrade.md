# K689: a terminated appender blocked every upgrade

## Found by

An independent test of worker replacement.

## Symptom

A process was terminated inside an append of several requests, and its parent kept the descriptor. Each upgrade failed after 60 s, and a kill of the worker gave `EIO` on that synced file.

## Cause

The handle expected the rest of the call, and only its next write ended that.

## Fix

Whatever proves the end of the call ends the remainder: an `fsync`, which holds the inode's lock, or a `close` by that thread or after its exit. A drain takes that lock itself, before it holds back the changes that could have it.

## Cost

One loopback call for each append that is in progress at a drain.

## Tests

`mounts/upgrade_succeeds_after_terminated_appender`.
