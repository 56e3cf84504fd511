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

The scenario `K99_lock_survives_failed_close`.

The same id covers `quota list --json`, which escaped paths for a terminal before it encoded them. Only the table does that now; see `K99_quota_json_escapes_path_twice`.
