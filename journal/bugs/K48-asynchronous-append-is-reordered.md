# K48: the parts of an asynchronous append were swapped

## Found by

A model-run test of the mount.

## Symptom

After another mount's truncation, the last 4 KiB of an `io_submit` append preceded its first MiB in a quarter of the rounds.

## Cause

A request passed for the first part if its offset was any size that the kernel had recently had.

## Fix

Only the end of the latest write or the lowest recent size passes, and only if no lower size was reported since. Any other append that may be asynchronous first waits for the request barrier, after which each of its predecessors has arrived.

## Cost

A barrier for each direct append, or one of an unknown caller, that follows a change of the size.

## Tests

The regression scenario of K48.
