# K183: root without capabilities

## Found by

A model-run test of the mount.

## Symptom

Root without capabilities keeps a setuid bit in `fallocate`, and lists `trusted.*` names.

## Cause

The mount tests for user id 0, not for `CAP_FSETID` or `CAP_SYS_ADMIN`.

## Fix

None. The bug is open.

## Tests

The `K183` scenario, an expected failure.
