# K23: the callers of a killed mount hung

## Found by

The fault test, which killed a mount's cgroup.

## Symptom

Calls hung until a forced unmount, and so did the next mount at that path.

## Cause

An invalidation waits uninterruptibly for a page whose request nobody answers any more. Its thread keeps `/dev/fuse` open, so the kernel does not abort the connection. The watchdog was dead too, or had never started because `/sys/fs/fuse/connections` was not mounted.

## Fix

Root now opens the abort file through a detached instance of the control filesystem, so a mount in a container has a watchdog. A new mount first looks for a killed process that still serves its path, which a named `memfd` identifies, and aborts that connection.

## Why it stays open

If the watchdog is killed too, calls hang until the next mount. No code of the mount runs after the kill. The kernel aborts a connection at the release of its last device, and a notification must be written to one. Its request timeout would also abort a mount whose calls wait for an outage or a lock. A watchdog that left its cgroup would defeat the supervisor, and still die with its pid namespace.

## Settled as a limit of FUSE

A [supervisor](../mount-supervisor.md) has replaced the watchdog. The death of either process now ends or continues the calls. The case above remains for both at once, on kernels whose wait is not killable.

One more way was considered: to give the notifying threads a clone of the device from which nothing is read. `fuse_dev_release` then ends the requests that the other clone has read. But it aborts the queue of unread
requests only for the last device, and the invalidation can wait for one of those: the write-back that it sends itself. So that would only narrow the case.

## Cost

A mount reads the status of each process at its start.

## Tests

The three `K23_*.py` scenarios kill a mount during such a wait. On Linux 7.3 that wait is killable, and `mounts/callers_end_without_both_processes.py` passes. So in the other two, a stand-in for the hung process keeps the mount's descriptors. They have not been run on older kernels. An earlier scenario counted the harness's launcher as a caller, so it failed in every run.
