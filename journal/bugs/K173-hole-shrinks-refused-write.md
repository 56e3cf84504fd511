# K173: hole shrinks refused write

## Found by

A model-run test of the mount.

## Symptom

A quota refuses the commit of an extending write, which the mount keeps. Punching a hole over the end of that write then shrinks the file, despite FALLOC_FL_KEEP_SIZE. The next `fsync` succeeds, and the file is shorter on every mount.

## Cause

The hole removed its range from the kept write, and with the last byte also the size that the write gives the file.

## Fix

The last byte stays as a chunk that commits only its size; see K271.

## Tests

`quotas/hole_keeps_size_of_accepted_write`.
