# Writes under many exclusive locks cost quadratic memory and time

## Found by

An independent model-run test of limits.

## Symptom

One process locked 3,500 files and wrote one byte to each. That took 40 s and 820 MiB, which stayed allocated.

## Cause

Each write copied each lock of its process into the file.

## Fix

The files of a process share its `LockSet`, whose validity is checked once per session. The same writes take 0.2 s, and the worker has 84 MiB (debug build, loaded host).

Immutable sets, one for each state of the locks, were rejected: a process that locks and writes in turns would copy all of its locks each time, and [K615](K615-unlock-omits-earlier-writes.md) needs a
later lock to reach earlier writes.

An unlock visited each writable file, to commit the writes that depend on it. It now visits only the dirty ones. On a loaded host, with 16 threads that lock and write each file and then unlock it (debug build):

| Call | Before, 12,000 files | After, 19,600 files |
|---|---|---|
| Unlock | 26 ms | 0.4 ms |
| First quarter of the locks | 0.9 ms | 1.8 ms |
| Last quarter of the locks | 2.1 ms | 4.8 ms |

## What remains

Taking a lock and closing its file still visit each exclusive lock of the mount, and taking it each dirty file; in a profile of the last quarter, those were about 30% of the worker's time. So does a write beside another process's locks. A dropped file lists all locks of its writer.

## Tests

`locks/many_locked_files_exhaust_mount_memory`.
