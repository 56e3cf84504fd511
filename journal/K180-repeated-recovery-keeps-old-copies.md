# K180: repeated recovery keeps old copies

## Found by

A model-run test of the admin commands.

## Symptom

`metadata recover` is interrupted once its groups have started, and then repeated. The repetition succeeds without replacing the copies. A second recovery therefore issues the same inode ids again.

## Fix

None. The bug is open.

## Tests

The `K180` scenario, an expected failure.
