# K180: repeated recovery keeps old copies

## Found by

A model-run test of the admin commands.

## Symptom

`metadata recover` is interrupted once its groups have started, and then repeated. The repetition succeeds without replacing the copies. A second recovery therefore issues the same inode ids again.

## Cause

Only a command that had restored a group itself replaced the copies.

## Fix

A command also replaces them if a replica's term shows a restore after one of them.

## Tests

The `K180` scenario.
