# K350: after a lock, a mapping lacked its own mount's append

## Found by

A model-run test of the mount.

## Symptom

Another mount appended to a mapped file. This mount then appended, took a lock, and accessed its own record through the mapping. A load returned zeros, a store was lost despite a successful `fsync`, and either raised `SIGBUS` in a further page.
The zeros came with the fix of [K276](K276-extension-zeroes-bytes-of-other-mount.md), which ends a fill at the kernel's size.

## Cause

The lock raised the kernel's size to the committed one, which lacks the buffered appends.

## Fix

If appends are buffered when a lock is requested or granted, the mount commits them and queries the size, as for `stat`.

An append that another thread makes during the wait for the lock can still be missing, if its commit completes between the grant and the reply.

## Cost

Such a lock waits for a commit and a query.

## Tests

The `K350` scenario.

## Final fix

The mount counts appends. If one was buffered at any time between the request and the end of the revalidation, it queries and raises the size while it [holds the inode's lock](../last-page.md), so that no further one starts at the old size. `locks/lock_shows_concurrent_append` failed for 70 of 100 files before.
