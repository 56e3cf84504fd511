# K226: the incomplete copy of a recovery cannot be removed

## Found by

A model-run review of the fix for K177.

## Symptom

After an interrupted recovery, root could not remove its temporary file or that file's directory. The error was `EOVERFLOW`.

## Cause

The file belongs to `(uid_t) -1`, which exempts it from quotas. The kernel refuses to change an inode with that owner.

## Fix

That owner counts as root in `Attributes::permissions`. The kernel, the mount's record of the kernel's permissions and the shard's precondition all use that value.

A first fix changed only the reply to the kernel. After another mount's `chmod`, the mount then waited 10 s for the kernel to show the stored owner, and root's `chown` failed with `EPERM`.

## Tests

The `K226` scenarios.
