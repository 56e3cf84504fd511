# K627: a resend could make the kernel use freed memory

## Found by

A review of the design against the kernel's fixes. It was not reproduced, because the test kernel has both fixes.

## Symptom

Memory corruption in the kernel, if a caller gets a signal and then a fatal one around the replacement of a worker.

## Cause

The messages of both commits, and the text of `fuse_resend` before them, confirm the claim. Both are marked for the stable kernels since 6.9.

| Commit | Sequence | Window |
|---|---|---|
| f8fce75fedf7 | A request's interrupt is queued and unread. The resend leaves it in the queue. A fatal signal frees the request, and the next read follows the stale entry | The interrupt comes between the worker's end and the resend, and the kill before the successor's first read |
| ed9c881f3b49 | A signal arrives during the resend, between a test of the request's state and the queuing of its interrupt | The resend itself |

## Fix

The supervisor reads the queued interrupts just before it resends. The kernel queues an interrupt again when its request is read, so none is lost. That leaves the microseconds of the resend for both races.

Only another message shows the end of the interrupts. If it is a request, the successor is told that no worker has executed it.

No mount can close the rest:

- `ENOSYS` for an interrupt turns them off, but then no signal ends a wait for a lock.
- Without the resend, each replacement fails all calls in progress.
- No flag shows whether a kernel has the fixes.

So the manual names both commits.

## Cost

If that last message is a `FORGET`, its nodes stay in the worker's table. A supervisor of 7321e86e resends as before, until the next mount.

## Tests

`reader_discards_interrupts_and_takes_one_other_message`. `mounts/mapping_follows_remote_write_behind_busy_pages` checks that changes which only the supervisor or the takeover has read still succeed.
