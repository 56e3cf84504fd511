# K341: a restore purged the trash after a change of leader

## Found by

A model-run test of the operator's procedures, on real processes of 676ce60a and c6e99a02.

## Symptom

Two directories were removed, and the shard's leader restarted. A restore of the first then purged the second, although the shard used under a tenth of `shard_memory`.

## Cause

The limit of the trash follows the shard's peak memory, which only the leader knew. A new leader took the present memory as the limit, so any growth purged the trash. A restored extent takes more memory than one in the trash.

## Fix

From the rules `V6` on, the state and its snapshots have the peak. No command's result depends on it.

## Failed attempt

A new leader added the memory that the restored extents would take. The scenario still failed, since that limit left no room for any other growth.

## Cost

A change of leader no longer lowers the limit. The peak before an upgrade is unknown, so the trash of an earlier release still yields to any growth.

A purge above the limit still assumes 128 bytes for each item, so it can remove more files with many extents than it needs to.

## Test

`trash/restore_after_failover_purges_nothing`.
