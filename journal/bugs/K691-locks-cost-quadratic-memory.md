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

## What remains

Taking a lock still visits each exclusive lock of the mount and each dirty file, and releasing one each writable file. So does a write beside another process's locks. A dropped file lists all locks
of its writer.

A run with 19,800 files had not created and locked them after 280 s, on a heavily loaded host. So the writes are unmeasured at that size.

## Tests

`locks/many_locked_files_exhaust_mount_memory`.
