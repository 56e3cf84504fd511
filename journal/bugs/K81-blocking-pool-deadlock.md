# A rename deadlocks the mount on its thread pool

## Found by

A model-run test of the mount.

## Symptom

The rename of a directory with 700 dirty mapped files never returned beside stalled writers, and neither did reads of other files.

## Cause

Each invalidation took one of the 512 blocking threads until its write-back was answered. Loading a spilled write-back needed a thread of the same pool.

## Fix

Calls that wait for requests have their own pool without a limit. At most 128 files are written back at once.

## Cost

One thread for each caller that waits for an invalidation.

## Tests

The `K81` scenario.
