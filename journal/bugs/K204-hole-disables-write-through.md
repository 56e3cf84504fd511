# K204: a hole disabled the fix of K140

## Found by

A model-run test of the clients.

## Symptom

At a quota of 1 MiB, SQLite with `mmap_size` and `synchronous=OFF` left a malformed database.

## Cause

With that setting, SQLite extends the file with `ftruncate` first. In a file with a hole, no write counted as an overwrite, so none committed before it returned.

## Fix

Under an exclusive lock of the file, any write below its size counts, unless the file has no committed byte.

## Cost

Near a limit, each write to such a sparse file takes a commit.

## Tests

`quotas/accepted_write_to_hole_commits`, and `quotas/mapped_sqlite_database_stays_intact`, which failed only in some runs.
