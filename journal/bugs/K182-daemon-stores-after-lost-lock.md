# K182: a daemon's stores replaced the next lock holder's bytes

## Found by

A model-run test of the mount.

## Symptom

After a lost lock, the stores of a daemon whose parent had mapped the file and exited replaced the next holder's bytes. So did those through a descriptor from a process that was no longer its parent.

## Cause

A store to a cached page needs no request. So the mount [attributed a write-back](K145-former-lock-holder-stores.md) to the processes that had opened the file or filled its pages, and to their forked children. The daemon was none of those.

## Fix

Before an exclusive lock, the mount lists the `O_RDWR` descriptors and the shared mappings of the processes that have opened and requested it. The write-backs of those files depend on the lock, until the handles that other processes then had of them are released. If that scan times out, it counts as finding all files.

## Failed attempts

The first version kept the files for the life of the lock. A model-run review showed that it dropped another process's stores to a file that the holder had closed.

## Cost

One scan of `/proc` for each such process in 10 s, unless it or its descendants have opened all `O_RDWR` descriptors of the mount. The scan does not cover a descriptor that arrives through a socket after it.

## Tests

The `K182` scenarios.
