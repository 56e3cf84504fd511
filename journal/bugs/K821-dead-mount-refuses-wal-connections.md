# K821: A dead mount's lock refuses SQLite's WAL connections

## Found by

An independent model-run test of the fix of [K820](K820-sqlite-wal-on-two-mounts.md).

## Symptom

A mount was killed beside a connection that had only read, and started again. A new connection failed with `locking protocol` after 13 s, despite a busy timeout of 120 s (3 of 3 runs). With 7321e86e it waited 30 s and succeeded.

## Cause

The dead mount's lock of byte 128 remains for 30 s, and counts as another mount's connection. SQLite repeats that request for only 10 s.

## Fix

SQLite makes 100 attempts, so the mount delays each refusal by a hundredth of the session timeout, after it has released its provisional lock. The attempts then last 40 s, and the connection succeeds when the dead mount's lock ends.

| Option, not built | Why not |
|---|---|
| Hold the request for 30 s | A mount cannot tell whether another one is alive, so 100 attempts beside a live one would take 50 minutes |
| The leader holds it while the holder's keep-alive is overdue | It needs a new message, and so would work only after `upgrade finalize` |
| Probe the holder by a recall of the index's page | Each attempt would drop the busiest page of a running database |

## Cost

Beside a live mount's connection, `locking protocol` comes after about 42 s instead of 12 s.

## Tests

`locks/wal_database_opens_after_remount`.
