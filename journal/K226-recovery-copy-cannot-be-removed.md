# K226: the incomplete copy of a recovery cannot be removed

## Found by

A model-run review of the fix for K177.

## Symptom

After an interrupted recovery, root could not remove its temporary file or that file's directory. The error was `EOVERFLOW`.

## Cause

The file belongs to `(uid_t) -1`, which exempts it from quotas. The kernel refuses to change an inode with that owner.

## Fix

A mount shows that owner as root.

## What stays open

The mount's record of the kernel's permissions keeps the stored owner. After another mount's `chmod` of such a file, each `stat` therefore takes 10 s, and root's `chown` fails with `EPERM`. Removal works. No fix was tried.

## Tests

The `K226` scenarios, of which `recovery_copy_stalls_after_chmod` is expected to fail.
