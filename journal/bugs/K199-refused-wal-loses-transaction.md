# K199: a refused write-ahead log lost a transaction

## Found by

A model-run test of the clients.

## Symptom

Another mount filled a quota just before a commit of SQLite in WAL mode. No call failed. With `synchronous=NORMAL` the transaction was gone, and with `OFF` the database was malformed.

## Cause

A new log has no overwrite, so its writes were buffered on an old credit. The checkpoint has another lock than the transaction, so its overwrites did not wait for them. The last `close` dropped the log.

## Fix

That of [K198](K198-refused-log-blocks-rollback.md): the log is written under a lock of the `-shm` file. Beyond that fix's margin, K140 remains.

## Tests

`quotas/wal_checkpoint_keeps_database_intact` and `quotas/wal_commit_survives_close`.
