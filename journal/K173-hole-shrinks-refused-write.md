# K173: hole shrinks refused write

## Found by

A model-run test of the mount.

## Symptom

A quota refuses the commit of an extending write, which the mount keeps. Punching a hole over the end of that write then shrinks the file, despite FALLOC_FL_KEEP_SIZE. The next `fsync` succeeds, and the file is shorter on every mount.

## Fix

None. The bug is open.

## Tests

The `K173` scenario, an expected failure.
