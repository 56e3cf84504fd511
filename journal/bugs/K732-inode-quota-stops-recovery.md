# K732: an inode quota stopped a recovery

## Found by

An independent model-run test of the operator's tools.

## Symptom

With the quota of `/` used up, each `metadata recover` failed before it had repaired a name.

## Cause

`/lost+found-TIME` was created under the quota.

## Fix

It is created by the exempt user, and then given to root.

## Tests

`recovery/recovery_repairs_namespace_at_inode_quota`. By the code, a sealed root directory still refuses the creation; that was not run.
