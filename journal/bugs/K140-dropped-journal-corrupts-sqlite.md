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

A journal that was buffered before its quota was lowered could still be missing. So near a limit, a file's first overwrite under a lock commits all files that were written under that lock, and fails if one is refused. A later overwrite may be a rollback, and does not.

A file without a lock, or one that always had buffered writes, did not learn of a first quota. So a file that is overwritten in place or written under a lock polls its quota once per second, without a flush.

SQLite with `locking_mode=EXCLUSIVE` never unlocks. A quota that was lowered from 4 GiB left it corrupt or without a committed transaction in 8 of 72 cases. So under any quota, a page that adds bytes commits before it returns if its writer has locked a file that is overwritten in place. That leaves 0 of 72. Locked files under 512 bytes do not count, because a pid file slowed all small writes of its job.

## Cost

With under 1 GiB of quota or 1% of the cluster left, such a write takes up to two commits. That also slows an archiver that patches committed headers. Under a larger quota, only writes of up to 64 KiB by the lock holder of such a file do: a transaction that adds 1 MB to SQLite took 3.0 s instead of 0.3 s, in a debug build on a loaded host. A poll takes one request, and up to 1 s during an outage.

## Why it stays open

If more than that margin vanishes between a `write` and its commit, and the space stays full until the last `close`, earlier writes are committed without it. Only `fsync`, an unlock and `close` report that, and SQLite with `synchronous=OFF` checks none of them. In WAL mode, `synchronous=NORMAL` can lose a transaction.

For a locked database, that now takes a full cluster, a first quota, which is unknown to a writer for up to 1 s, or a write-ahead log that has had no checkpoint.

Without the margin, each write to a database or a zip file would take a commit. The commit is a database's reservation of quota. A reservation of quota or space on the shard, which would cover all files, has not been tried.

## Tests

`quotas/sqlite_journal_stays_intact`, `quotas/sqlite_rolls_back_without_spill_directory`, `quotas/new_quota_applies_to_open_database`, `quotas/accepted_extension_commits`, `quotas/journal_commits_with_overwrite_after_lowering`, `quotas/new_quota_keeps_busy_sqlite_log_intact`, `quotas/lowering_keeps_exclusive_database_intact` and `quotas/new_quota_applies_to_open_file`. `quotas/accepted_extension_commits_after_lowering` is expected to fail.

## Resolution

The sections above describe a4452cf6. [Credit](../credits.md) has replaced all of those rules: no commit is refused, and every `K140_` scenario is strict.
