# Replacing a dead mount's file waits behind a local write

## Found by

An independent model-run test with recorded histories.

## Symptom

While a write waited for a dead mount, `rename` over its file, `unlink` and creates in that directory took 30 s.

## Cause

The kernel holds the inode's lock during the write. A removal takes that lock while it holds the directory's.

## Fix

The write cannot give up the lock: FUSE has no reply that restarts a call, and a write without its lease would break I4. But an alias is another kernel inode. If a write, truncation, `utimensat`,
`fallocate` or clone has been in progress for 100 ms, the lookup of a `rename` or `unlink` returns an alias. An unknown caller gets one if the directory is locked.

## Cost

Such a removal takes up to 200 ms longer. After a move, `/proc/PID/fd` shows the file's earlier descriptors as deleted.

## What remains

A change that begins between the removal's lookup and its lock still delays it. For an unknown caller, so does one that began in the last 100 ms.

## Tests

`names/replacement_waits_for_dead_mount` and `names/removal_passes_blocked_change`.
