# A killed holder's `FLUSH` releases its successor's lock

## Found by

An independent model-run test of mounts.

## Symptom

Two mounts held one exclusive `fcntl` lock.

## Cause

The `FLUSH` of a killed process is answered early, and then commits and releases its owner's locks. An owner id is a kernel address, which the next process reused.

## Fix

An `fcntl` request waits for each abandoned `FLUSH` of its owner and inode. The mount records one before its early answer, and only that answer lets the kernel reuse the id. Releasing the locks before that answer would hand them over before the commit.

The first version waited for every `FLUSH` of the owner. An independent test showed that `F_SETLK` then took 5.7 s beside another thread's `close` on stalled drives, instead of 3 ms. A live `close` may release a lock that was taken while it ran, as on a local filesystem.

## Cost

A process that has got a killed one's owner id waits for that one's commit before it locks the same file.

## Tests

`signals/lock_survives_flush_of_killed_process` and `locks/non_blocking_lock_does_not_wait_for_close`.
