# K821: A dead mount's lock refuses SQLite's WAL connections

## Found by

An independent model-run test of the fix of [K820](K820-sqlite-wal-on-two-mounts.md).

## Symptom

A mount was killed beside a connection that had only read, and started again. A new connection failed with `locking protocol` after 13 s, despite a busy timeout of 120 s (3 of 3 runs). With 7321e86e it waited 30 s and succeeded.

## Cause

The dead mount's lock of byte 128 remains for 30 s, and counts as another mount's connection. SQLite repeats that request for only 10 s.

## Fix

None yet. Holding the non-blocking request for 30 s would delay every refusal beside a live mount by as much, because a mount cannot tell whether another one is alive. The refusal stays, since it replaces outdated rows by an error that ends by itself.

## Tests

The marked `locks/wal_database_opens_after_remount`.
