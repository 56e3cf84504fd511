# K229: a recovery misses an exchange beside an unlink

## Found by

A model-run review of the fix for K176.

## Symptom

After the metadata copy, a file lost its second hard link and was the target of a `RENAME_EXCHANGE` from another shard. The recovery left its old and new name as hard links without a notice,
and a write to the old name destroyed the moved file.

## Cause

The coordinator of a rename recorded no link change, although in an exchange it takes a name from the target's shard.

## Fix

It records that file, with the target's shard as the peer.

## Tests

The `K229` scenario.
