# K888: a refused WAL connection delays its process's other SQLite calls

## Found by

An independent model-run review of the fix of [K821](K821-dead-mount-refuses-wal-connections.md).

## Symptom

While one thread was being refused, another one opened and queried a local database 278 times in 6 s, instead of 19,054.

## Cause

The mount delays each refusal by 300 ms, and SQLite requests that lock inside a process-wide mutex.

## Why it is open

No fix was built. Without the delay, a connection after a mount's crash fails, which is worse than this delay beside a second mount's connection.

| Option | Why not |
|---|---|
| Delay only beside a dead mount | It needs a new message, as K821 lists, and the threads would still wait then |
| Grant the lock, and delay a later one outside the mutex | SQLite maps and reads the index before that, and two mounts would hold the lock that admits only one |

## Tests

`locks/refused_wal_connection_delays_other_threads` is marked.
