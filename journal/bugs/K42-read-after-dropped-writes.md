# K42: a writer read old bytes in place of its dropped writes

## Found by

A model-run test of applications.

## Symptom

After a background commit had failed, `pread` returned the old bytes and an early end of the file, without an error.

## Cause

Only writes and flushes checked the error.

## Fix

A read that overlaps a dropped range fails through each handle that was open at the drop. So does a writer's query of the size through its handle, as for `SEEK_END`. `fstat` names no handle, so the mount [finds that of the caller's descriptor](K144-fstat-checks-wrong-descriptor.md).

An unknown caller's `fstat` sends the same request as the `open` of a later writer, so it cannot fail. Unless it follows a `LOOKUP`, such a request gets the size with the dropped bytes, if their reads fail through every handle.
The mount first invalidates the attributes, so that the kernel passes this size to the caller and keeps its own.

## Failed attempts

The first version left `fstat` alone. `quotas/databases_stay_intact_beside_filling_quota` then corrupted SQLite in 13 of 16 concurrent runs. The likely path: after a failed `fsync` of its journal,
SQLite took the size 0 for an empty journal, rolled nothing back, and kept its changed pages.

Giving every unknown caller the larger size made `cp` add zeros, and gave `SIGBUS` to readers that mapped the file.

## Why it stays open

While another descriptor of the file is open that reads its committed end, or another call is between its `LOOKUP` and `GETATTR`, two callers need different answers to the same request.
`fuse_getattr` names no handle, and the thread id is 0. Both get the committed size.

## Cost

A reader that was open at the drop gets the error too.

## Tests

`dropped_writes` in the simulator, and the regression scenarios of K42, of which `reader_hides_dropped_append_from_unknown_caller` is expected to fail.
