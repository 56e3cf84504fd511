# Replacing a dead mount's file waits behind a local write

## Found by

An independent model-run test with recorded histories.

## Symptom

While a write waited for a dead mount, `rename` over its file, `unlink` and creates in that directory took 30 s.

## Cause

The kernel holds the inode's lock during the write. A removal takes that lock while it holds the directory's.

## A failed attempt

The write cannot give up the lock: FUSE has no reply that restarts a call, and a write without its lease would break I4. But an alias is another kernel inode. In c6c3b343, the lookup of a `rename` or `unlink` returned an alias once a change of its file had been in progress for 100 ms. Removals then took up to 200 ms instead of 30 s, also for unknown callers.

An independent test showed that this opens a hole. A lookup that returns another inode invalidates the dentry, which detaches every mount over it, before the kernel checks the caller's permission. So any user's refused `unlink` uncovered a file below a bind mount. The fix was undone, and the bug is open.

An alias only for a known caller that may remove the name, and in whose namespace no mount covers it, would narrow that hole but not close it. The invalidation detaches the mounts of all namespaces, and the call can still fail after its lookup, as with `RENAME_NOREPLACE`. A container's mask over a file would then be gone, and the file still there. It was not built.

## Tests

`names/replacement_waits_for_dead_mount` is marked. `names/refused_unlink_keeps_mount_over_file` fails with the attempt.
