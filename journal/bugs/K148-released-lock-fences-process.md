# K148: a released lock fenced its process

## Found by

A model-run review of the fix of [K103](K103-former-lock-holder-writes-journal.md), with network partitions.

## Symptom

After a partition of 35 s, a process with an idle SQLite connection in WAL mode could change no file.

## Cause

A handle kept its holders after an unlock or downgrade, and any lock on its inode then fenced them.

## Fix

The client tracks the exclusive locks of each owner. Holders belong to such a lock, which ends when the shard has released or downgraded the owner's last exclusive range.

## Cost

None.

## Tests

`locks/released_lock_fences_nothing.py`.
