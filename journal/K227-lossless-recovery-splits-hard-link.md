# K227: a recovery without a loss splits a hard link

## Found by

A model-run review of the fix for K176.

## Symptom

A shard whose last change was an `unlink` of another shard's file was recovered from a complete replica. A true hard link of that file became a copy.

## Cause

The file's shard recorded the time at which it finished the transaction, which follows the last change time of the replica.

## Why it stays open

A fix recorded the time of the intent, which precedes the coordinator's commit (ecfab17). A recovery then missed a rename that was in progress at its source, in 4 of 11 runs,
and a write to the old name destroyed the renamed file. A needless copy is printed and loses no data, so the fix was undone. Recording the coordinator's commit time was not tried.

## Tests

The `K227` scenario is expected to fail. `K176_recovery_misses_rename_in_progress` shows the loss that the fix caused.
