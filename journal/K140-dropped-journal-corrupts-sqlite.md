# K140: a dropped journal corrupted SQLite

## Found by

A model-run review of the mount's fixes.

## Symptom

At a quota, a database with a rollback journal and `synchronous=OFF` became malformed without a crash.

## Cause

The accepted journal was dropped. The database's overwrites committed, its extension failed, and SQLite had nothing to roll back from.

## Fix

The mount keeps refused writes; see K139. That alone left 3 of 6 runs corrupt: the database's own extension was accepted on an old credit, and its overwrites committed first. So a file without buffered writes also renews a credit that is over 1 s old, which costs one request.

## What remains

If the quota or the cluster fills between a `write` and its commit, and stays full until the last `close`, earlier writes are committed without it. Only `fsync`, an unlock and `close` report that, and SQLite with `synchronous=OFF` checks none of them. Reserving quota and space for each accepted write has not been tried. `K140_accepted_extension_is_refused` shows it.

## Tests

`K140_dropped_journal_corrupts_sqlite`.
