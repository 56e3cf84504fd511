# K270: conflicts starve commit

## Found by

A model-run test of the mount.

## Symptom

On a healthy cluster, `fsync` fails with ESTALE after 5 s and drops all of the file's writes.

## Fix

None. The bug is open.

## Tests

The `K270` scenario, an expected failure.
