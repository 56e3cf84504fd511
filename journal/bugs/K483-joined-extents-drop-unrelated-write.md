# Joined extents drop a write without a conflict

## Found by

Reading the other users of an extent's version after [K480](K480-joined-extents-hide-remote-store.md), and then a run on real processes.

## Symptom

A mount with a buffered write to bytes 0 to 10 was paused for 45 s. Another mount wrote bytes 100 to 200. The first mount's `fsync` failed with `ESTALE`, and its write was dropped.

## Cause

The cleaner joined the old extent with the new one, under the later version. So all its bytes counted as changed since the end of the session.

## Fix

A shard joins no extents whose versions lie on both sides of an expired holder's. No release has such holders, so their logs keep their results.
Refusing every join of such a file was rejected: a dead mount's record lasts as long as the inode.

## Tests

`later_write_is_not_joined_with_an_extent_from_before_the_expiry`, which reports 95..120 instead of 100..120 without the fix.
