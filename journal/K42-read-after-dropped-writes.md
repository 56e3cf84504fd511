# K42: a writer read old bytes in place of its dropped writes

## Found by

A model-run test of applications.

## Symptom

After a background commit had failed, `pread` returned the old bytes and an early end of the file, without an error.

## Cause

Only writes and flushes checked the error.

## Fix

A read that overlaps a dropped range fails through each handle that was open at the drop. So does a writer's query of the size through its handle, as for `SEEK_END`. `fstat` names no handle, so the mount reads the caller's system call, and applies that check to the process's newest handle. For an unknown caller it still shows the committed size.

## Failed attempts

The first version left `fstat` alone. `K38_databases_beside_filling_quota` then corrupted SQLite in 13 of 16 concurrent runs. The likely path: after a failed `fsync` of its journal,
SQLite took the size 0 for an empty journal, rolled nothing back, and kept its changed pages.

## Cost

A reader that was open at the drop gets the error too.

## Tests

`dropped_writes` in the simulator, and the regression scenarios of K42.
