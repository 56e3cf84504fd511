# K734: a mount that missed `upgrade finalize` could not be upgraded

## Found by

An independent test of the operator's tools.

## Symptom

A mount of the old release was paused while the upgrade was finalized. Its `fsync` then hung, and `upgrade mount` failed after 60 s.

## Cause

An upgrade requires the old worker to commit its writes, and the nodes refuse that worker.

## Fix

Each worker reports its latest protocol version and the cluster's active one. If the old worker lacks the version that the new one has seen, it gets 10 s to drain, and is then replaced as if it had died.

Passing the buffers on was rejected: they are [not in shared memory](../mount-supervisor.md#options-that-were-rejected) by design, and their leases have expired by then.

## Cost

The buffered writes are dropped with `EIO`.

The fix is in the supervisor, so it does not reach a mount that 7321e86e has started. That supervisor switches only after a drain, and replaces a dead worker by the same binary. Such a mount must be ended.

No new binary can change that. The new worker gets no descriptor of the connection before the old one has reported its drain, and that needs a commit. Nodes that accepted the refused worker's commit would apply version 10's rules to a mount that does not follow them.

## Tests

`mounts/mount_that_missed_finalize_can_be_upgraded`. The marked `mounts/old_mount_that_missed_finalize_can_be_upgraded` needs a binary of 7321e86e in `$SHINGLEFS_PREVIOUS`.
