# An exclusive unlock leaves its holder's earlier writes buffered

## Found by

Two independent model-run tests, of mounts and with recorded histories.

## Symptom

A process appended a record, locked an index, published the record and unlocked. The next holder lacked the record in 14 to 20 of 20 rounds.

## Cause

A write copied the locks that its process held at that time, and an unlock committed only the files with its lock.

## Fix

A write now refers to its process's `LockSet`, even if that is empty, and a new lock joins the sets of its holders. So a buffered write depends on later locks too: their release commits it or
reports its loss, and their loss drops it, as the manual says. A file forgets a set once the writes of that process are committed.

| Rejected option | Why |
|---|---|
| An unlock commits the whole mount | A database would wait for another process's checkpoint |
| Taking a lock commits the earlier writes | A non-blocking lock would wait for drives, and the unlock would not report their loss |
| Each new lock is copied to its holder's dirty files | That is [K691](K691-locks-cost-quadratic-memory.md) again |

## Cost

Each write looks up its process, which reads `/proc` once per thread in 10 s. Each exclusive lock visits the dirty files, to update their takeover records.

## What remains

A process that holds a lock only through a received descriptor, and descends from neither its opener nor its taker, has only its later writes covered.

## Tests

`locks/each_release_commits_earlier_writes`, `locks/unlock_commits_earlier_writes_of_holder` and `locks/unlock_leaves_earlier_write_buffered`.
