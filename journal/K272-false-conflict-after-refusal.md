# K272: false conflict after refusal

## Found by

A model-run test of the mount.

## Symptom

One mount alone writes and stores to a file while a quota is full for a moment. Once the quota has room again, the mount drops stores as if another mount had overwritten them, and each `fsync` fails with ESTALE.

## Fix

None. The bug is open.

## Tests

The `K272` scenario, an expected failure.
