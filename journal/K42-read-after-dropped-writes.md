# K42: a writer read old bytes in place of its dropped writes

## Found by

A model-run test of applications.

## Symptom

After a background commit had failed, `pread` returned the old bytes and an early end of the file, without an error.

## Cause

Only writes and flushes checked the error.

## Fix

A read that overlaps a dropped range fails through each handle that was open at the drop. So does a writer's query of the size through its handle, as for `SEEK_END`. `fstat` names no handle, and shows the committed size.

## Cost

A reader that was open at the drop gets the error too.

## Tests

`dropped_writes` in the simulator, and the regression scenario of K42.
