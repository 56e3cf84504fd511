# A lock outlives its close

## Found by

Model-run tests of the mount, and of h5py.

## Symptom

h5py could not reopen its own file. An open file description lock stayed until the next descriptor of the file was closed too.

## Cause

The kernel sends `RELEASE` only after `close` has returned. The mount then dropped all pages and flushed before it unlocked, while a non-blocking request waited only 50 ms.
The owner of a description's lock is an address that the next `open` reuses, and a request through that handle took over all of the owner's ranges.

## Fix

Each range belongs to the handle that last set it. A release drops no pages, and later requests of its mount wait for it.

No request says which `close` is the last. So each `close` of a handle with locks announces itself to the shard's leader, until the release or for 250 ms after the handle's readahead. A non-blocking request or `F_GETLK` that conflicts with that session waits meanwhile.

## What remains

A new leader has no announcements, and a last `munmap` sends no request. Another mount then waits only the 50 ms.

## Cost

Two RPCs for each `close` of a handle with locks, and one for each failed non-blocking request.

## Tests

The `K71` scenarios, `locks::lock_is_free_after_close_although_release_is_delayed`, and a unit test of `locks.rs`.
