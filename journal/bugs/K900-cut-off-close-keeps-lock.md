# K900: `close` returned on a cut-off mount with its lock still held

## Found by

An independent model-run test of mounts.

## Symptom

During a partition, the last `close` of a file with a `flock` or an open file description lock returned 0 after 1 s. Another mount's non-blocking request then failed with `EAGAIN`.

## Cause

The kernel sends `RELEASE` after `close` has returned, so a `close` only [announces](K71-lock-outlives-close.md) the release. That announcement counted as a hint, and gave up after 1 s. A deposed leader also accepted it.

## Fix

`close` waits until a confirmed leader has the announcement.

## Cost

During an outage, each `close` of a descriptor with such a lock waits, also in an `execve` or a normal exit. It did so before once the session was in doubt, as does each release of an `fcntl` lock. A fatal signal still ends the wait.

## What remains

If the mount dies or is cut off between the `close` and its `RELEASE`, its lock ends with its session, like all its others. Keeping the announcement for that long was rejected: no `close` is known to be the last, so non-blocking requests beside any dead holder could take 30 s.

## Tests

`locks/close_of_cut_off_mount_waits_for_release`. No test has a deposed leader.

`mounts/killed_worker_is_replaced` relied on the early return, to kill a worker during a `RELEASE`. It now gets that request from a descriptor in a socket's queue.
