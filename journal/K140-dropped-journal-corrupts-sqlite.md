# K140: a dropped journal corrupted SQLite

## Found by

A model-run review of the mount's fixes.

## Symptom

At a quota, a database with a rollback journal and `synchronous=OFF` became malformed without a crash.

## Cause

The accepted journal was dropped. The database's overwrites committed, its extension failed, and SQLite had nothing to roll back from.

## Fix

The mount keeps refused writes; see K139. That alone left 3 of 6 runs corrupt: the database's own extension was accepted on an old credit, and its overwrites committed first. So a file without buffered writes also renews a credit that is over 1 s old, which costs one request. A write under an exclusive lock does so without a quota too, and thus learns of a new one.

Another writer could still use up the quota between a `write` and its commit. So near a limit, a file that has been overwritten in place commits each write that may be refused before that call returns. SQLite then gets the error in time, and rolls back.

After an error in a cache spill, SQLite does not roll back. It closes the journal, which dropped its refused writes, and leaves the rollback to the next reader. A later review found half of a transaction that way in 12 of 12 rounds. So near a limit, a write under the exclusive lock of another file also commits before it returns. An earlier fix failed the overwrite instead, and caused [K198](K198-refused-log-blocks-rollback.md).

A file without a lock, or one that always had buffered writes, did not learn of a first quota. So a file that is overwritten in place or written under a lock polls its quota once per second, without a flush.

## Cost

With under 1 GiB of quota or 1% of the cluster left, such a write takes up to two commits. That also slows an archiver that patches committed headers. A poll takes one request, and up to 1 s during an outage.

## Why it stays open

If more than that margin vanishes between a `write` and its commit, and the space stays full until the last `close`, earlier writes are committed without it. Only `fsync`, an unlock and `close` report that, and SQLite with `synchronous=OFF` checks none of them. In WAL mode, `synchronous=NORMAL` can lose a transaction.

A later review showed another case, for which no fix has been tried. An overwrite commits without a journal that was buffered before the quota was lowered, which the fix that caused K198 had covered.

Without the margin, each write to a database or a zip file would take a commit. Reserving quota and space for each accepted write has not been tried.

## Tests

`K140_dropped_journal_corrupts_sqlite`, `K140_refused_journal_is_dropped_after_spill_error`, `K140_open_file_ignores_new_quota`, `K140_busy_log_ignores_new_quota`, `K140_unlocked_file_ignores_first_quota` and `K140_accepted_extension_is_refused`. `K140_lowered_quota_refuses_extension` and `K140_overwrite_precedes_buffered_journal` are expected to fail.
