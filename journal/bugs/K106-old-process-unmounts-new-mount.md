# K106: an earlier mount's process unmounted its successor

## Found by

A model-run test of the mount.

## Symptom

After SIGTERM to a detached mount's process, jobs wrote to the directory below the mount point.

## Cause

The process unmounted its path, whatever was mounted there.

## Fix

It first compares the device at that path with its own.

## Cost

None.

## Tests

The regression scenario of K106.
