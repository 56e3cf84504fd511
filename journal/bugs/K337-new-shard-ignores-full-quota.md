# K337: a new shard created inodes above a full quota

## Found by

A model-run test of the operator's tools. c6e99a02 has it.

## Symptom

When the leader of shard 0 restarted during `set-shards`, about ten `mkdir` calls succeeded in a tree at its inode limit.

## Cause

The new shard took inodes before it had received the quotas and the other shards' usage.

## Fix

A shard without inodes refuses a creation until its leader has received both. The coordinator treats it as an unreachable shard.

## Cost

Such a creation is delayed meanwhile.

## Tests

`quotas/new_shard_keeps_full_quota`, which failed 2 of 3 runs without the fix, and none of 6 with it.
