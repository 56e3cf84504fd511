# K182: daemon stores after lost lock

## Found by

A model-run test of the mount.

## Symptom

After a lost lock, the stores of a daemon whose parent mapped the file and exited can replace the next holder's bytes.

## Cause

By the source of `lock_holders.rs`, the only recorded mapper is the exited parent, so the write-back depends on no lock.

## Fix

None. The bug is open.

## Tests

The `K182` scenario, an expected failure.
