# K227: a recovery without a loss splits a hard link

## Found by

A model-run review of the fix for K176.

## Symptom

A shard whose last change was an `unlink` of another shard's file was recovered from a complete replica. A true hard link of that file became a copy.

## Cause

The file's shard recorded the time at which it finished the transaction, which follows the last change time of the replica.

## Fix

Each record names its transaction, and a shard keeps the ids of its last 1,024 transactions that removed one of its entries. A change is not lost if the restored shard has its id. Without the id, the times decide as before.

## Cost

The records take twice the memory, up to about 20 MB for each shard by estimate. Snapshots have a new record.

## Failed attempt

A fix recorded the time of the intent, which precedes the coordinator's commit (ecfab17). A recovery then missed a rename that was in progress at its source, in 4 of 11 runs,
and a write to the old name destroyed the renamed file. A needless copy is printed and loses no data, so the fix was undone.

The coordinator's commit time was rejected by reasoning. A command gets its time before it is replicated, so a copy with a later time can lack it too.

## Tests

The `K227` scenario, and `change_is_not_lost_if_its_peer_has_applied_the_transaction`. `recovery/detects_rename_in_progress` shows the loss that the failed attempt caused.
