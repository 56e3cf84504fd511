# K42: a writer read old bytes in place of its dropped writes

## Found by

A model-run test of applications.

## Symptom

After a background commit had failed, `pread` returned the old bytes and an early end of the file, without an error.

## Cause

Only writes and flushes checked the error.

## Fix

A read that overlaps a dropped range fails through each handle that was open at the drop. So does a writer's query of the size through its handle, as for `SEEK_END`. `fstat` names no handle, so the mount [finds that of the caller's descriptor](K144-fstat-checks-wrong-descriptor.md).

An unknown caller's `fstat` sends the same request as the `open` of a later writer, so it cannot fail. While a handle has the error, such a request gets the size with the dropped bytes, whose reads fail.
The mount first invalidates the attributes, so that the kernel passes this size to the caller and keeps its own.

## Failed attempts

The first version left `fstat` alone. `K38_databases_beside_filling_quota` then corrupted SQLite in 13 of 16 concurrent runs. The likely path: after a failed `fsync` of its journal,
SQLite took the size 0 for an empty journal, rolled nothing back, and kept its changed pages.

## Cost

A reader that was open at the drop gets the error too. Until the writer closes the file, the `stat` of every unknown caller on its mount includes the dropped bytes.

## Tests

`dropped_writes` in the simulator, and the regression scenarios of K42.
