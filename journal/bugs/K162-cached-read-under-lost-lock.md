# K162: an `O_RDWR` descriptor read cached bytes under a lost lock

## Found by

A model-run test with network partitions.

## Symptom

A cut-off mount returned bytes that the lock's next holder had replaced.

## Cause

For a file that may have stores, [the fix of K70](K70-lost-lock-is-not-fenced.md) dropped the pages only once the shard had confirmed the loss, which it cannot do during the partition.
An invalidation also stopped at the first page whose read waited for the cluster.

## Fix

The mount drops the pages as soon as the session is in doubt, and skips those of its waiting requests. A write-back then enters the buffer without a wait, and its commit checks the lock.

The pages stay while a direct read waits whose process has a writable mapping of the file, or is unknown. That read would [lose its bytes](K45-read-into-mapping-is-lost.md), also if the lock survives.

## Cost

After a long outage, a locked file is read again.

## Tests

The `K162` scenario.
