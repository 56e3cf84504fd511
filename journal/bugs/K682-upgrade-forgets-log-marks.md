# K682: the upgrade from a4452cf6 counted as a power cut

## Found by

An independent model-run test of the operator's tools.

## Symptom

A cluster that served with two dead voters had no leader for their shards after its upgrade. The old release refused the upgraded drives.

## Cause

The fix of K409 moved the log marks from `/dev/shm` to `/run`, and never read the old ones. The upgrade tests ran on hosts whose `/run` is no tmpfs.

## Fix

A node without a mark reads the one in its private directory in `/dev/shm`. Its first write deletes that file, so that it cannot vouch for an old drive later.

Moving the file when it is opened was rejected: that precedes the lock on the drives. A second process that is started by mistake would take a copy while the first continues, and that copy would be an outdated mark.

## Cost

One `stat` and one `unlink` at each start.

## Tests

`voters/upgrade_keeps_log_marks_of_shared_directory`, `mark_moves_from_the_shared_directory_with_the_first_write` and `mark_in_a_public_shared_directory_is_ignored`.
