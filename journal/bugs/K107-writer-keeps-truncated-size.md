# K107: a mount with buffered writes ignored another mount's truncation

## Found by

A model-run test of the mount.

## Symptom

After an `open` and a lock, the size was still that of a committed write that had been truncated, and reads returned zeros up to it.

## Cause

The end of the buffered writes was reset only when the buffer became empty.

## Fix

It is recomputed after each commit.

## Cost

One pass over a file's buffered chunks for each commit.

## Tests

The regression scenario of K107.
