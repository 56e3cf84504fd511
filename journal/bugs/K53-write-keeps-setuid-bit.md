# K53: an unprivileged write kept a setuid bit that another mount had set

## Found by

A model-run test of the mount.

## Symptom

A user held a file open, root made it setuid on another mount, and the user's next write kept the bit.

## Cause

The mount decided by the mode that it had seen at the open.

## Fix

A commit with an unprivileged write, and an unprivileged `fallocate`, carry a flag by which the shard clears the bits of the current mode. A `chmod` that sets such a bit first commits its mount's buffered writes.

## Cost

That `chmod` waits for a commit. A write that is still buffered when another mount sets the bit clears it too.

## Tests

`permissions/write_clears_later_setuid.py`, and `permissions::unprivileged_changes_clear_bits_that_other_mount_set` in the POSIX tests.
