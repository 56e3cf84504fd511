# K203: an unlock hid the refusal of its holder's write

## Found by

A model-run test of the clients.

## Symptom

Two mounts wrote to the end of a log under a lock file, and a quota was full for a second. The second record replaced a part of the first, and no call failed.

## Cause

An unlock waited for its holder's writes to other files, but ignored their refusal. The next holder saw the old size.

## Fix

With the fix of [K198](K198-refused-log-blocks-rollback.md), such a `write` fails itself. If more than that margin vanishes before the commit, the unlock of a `flock` returns the error.

That unlock still releases the lock, because a full log must not block a database's other users. So a later flush can still commit the refused write without the lock, as a late write. An `fcntl` unlock (K206), a downgrade or a `close` of the lock file does not report it. That remainder is part of K140.

## Tests

`quotas/unlock_leaves_no_refused_write` and `quotas/unlock_commits_other_file_after_lowering`.
