# The cluster was healthy while an old drive was unverified

## Found by

A model-run test of the data path.

## Symptom

A node restarted with an old data drive, and `wait-healthy` succeeded. After two more failures, 24 to 29 of 30 recent files returned `EIO`.

## Cause

No report said that a verification was pending. It also read the headers of all orphans first, in the lowest drive class.

## Fix

A drive is unverified from each start or recovery until reconciliation has checked its columns, which now go first and in class `Repair`. Meanwhile the cluster is `degraded`,
`maintenance off` waits, and `maintenance on` counts the node as missing. The end is a change of the map, so `healthy` needs a later survey by every shard, which includes the reported damage.

## Cost

Two changes of the map for each start of a drive. `maintenance off` takes as long as the verification, and needs all shards.

## Tests

`cluster_is_not_healthy_until_old_drive_is_verified_and_repaired`, and the regression scenario `K31`.
