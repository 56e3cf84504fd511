# K227: a recovery without a loss splits a hard link

## Found by

A model-run review of the fix for K176.

## Symptom

A shard whose last change was an `unlink` of another shard's file was recovered from a complete replica. A true hard link of that file became a copy.

## Cause

The file's shard recorded the time at which it finished the transaction, which follows the last change time of the replica.

## Fix

It records the time of the intent, which precedes the coordinator's commit.

## Cost

An intent stores its time. Only the link count reveals a lost transaction that was in progress at the time of the source.

## Tests

The `K227` scenario.
