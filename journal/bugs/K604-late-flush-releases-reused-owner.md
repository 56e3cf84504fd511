# A killed holder's `FLUSH` releases its successor's lock

## Found by

An independent model-run test of mounts.

## Symptom

Two mounts held one exclusive `fcntl` lock.

## Cause

The `FLUSH` of a killed process is answered early, and then commits and releases its owner's locks. An owner id is a kernel address, which the next process reused.

## Fix

An `fcntl` request waits for each `FLUSH` of its owner and inode that began before it. Other owners do not wait. Releasing the locks before the early answer would hand them over before the commit.

## Cost

A thread's lock request waits for another thread's `close` of the same file.

## Tests

`signals/lock_survives_flush_of_killed_process`.

An independent test showed that the wait also applies to a live `close` of another thread: `F_SETLK` took 5.7 s beside stalled drives, instead of 3 ms. That is open (`locks/non_blocking_lock_does_not_wait_for_close`). Only an abandoned `close` can have a reused owner id.
