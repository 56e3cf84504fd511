# An interrupted lock request is granted

## Found by

Model-run tests of the mount during outages.

## Symptom

A signal did not end the wait for a lock. After `EINTR`, the shard granted the lock, which outlived its process.

## Cause

A cancelled request tried once more without a timeout, and nothing followed up on a `SetLock` whose caller had given up.

## Fix

The last attempt has 1 s. A `LockRequest` that is dropped waits for its outcome in the background and releases what it has taken, before the inode's next request. That also covers a lock whose revalidation of the pages fails.

## Cost

A lock request waits for the revalidation of the one before it.

## Tests

The `K72` scenarios, and a unit test of `locks.rs`.
