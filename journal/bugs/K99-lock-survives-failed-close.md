# An fcntl lock survives a failed close

## Found by

A model-run test of the mount at a quota.

## Symptom

`close` returned `EIO`, and the process's lock stayed until `munmap`.

## Cause

The kernel returns a failed write-back from `close` before it sends `FLUSH`, the only request that releases an owner's locks.

## Fix

The mount [accepts every write-back](K38-refused-write-back-reverts-mapping.md), and reports a refusal in its reply to `FLUSH`.

## Cost

None.

## Tests

The scenario `locks/failed_close_releases_lock`.

The same id covers `quota list --json`, which escaped paths for a terminal before it encoded them. Only the table does that now; see `quotas/json_has_literal_path`.
