# K140: a dropped journal corrupted SQLite

## Found by

A model-run review of the mount's fixes.

## Symptom

At a quota, a database with a rollback journal and `synchronous=OFF` became malformed without a crash.

## Cause

The accepted journal was dropped. The database's overwrites committed, its extension failed, and SQLite had nothing to roll back from.

## Fix

The mount keeps refused writes; see K139.

## Tests

`K140_dropped_journal_corrupts_sqlite`.
