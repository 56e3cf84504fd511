# K198: a refused log blocked a rollback

## Found by

A model-run test of the clients.

## Symptom

A quota refused a process's buffered write to a progress log. The overwrites of its SQLite transaction then failed, and so did those of the rollback. With `journal_mode=MEMORY`, half of the transaction stayed.

## Cause

An unreleased fix of K140 took each file written under a lock for a journal, and failed every overwrite while one had refused writes. So one file's error reached another in the middle of an update.

## Fix

Near a limit, a write under the exclusive lock of another file commits before it returns. The refused `write` itself fails, and leaves no buffered bytes. After a file's first overwrite under a lock, each waits only for those other files that are locked themselves.

The first parts of an unknown caller's cached append commit with its last part, so such a record stays buffered.

## Cost

With under 1 GiB of quota left, each write of a lock holder that adds bytes to another file takes a commit. With under 1% of the cluster left, each of its writes to another file does.

## Tests

The `K198` scenarios.
