# K50: a busy mount dropped accepted writes and exited with 0

## Found by

A model-run test of the mount.

## Symptom

After SIGTERM, the last kilobytes of a log were missing although `write` had accepted them.

## Cause

A busy mount is only detached, and went on accepting writes during and after its last flush.

## Fix

The shutdown writes back the mappings, refuses further writes, and then flushes. Its status also counts each drop that no call has reported.

## Cost

None.

## Tests

The regression scenario of K50.
