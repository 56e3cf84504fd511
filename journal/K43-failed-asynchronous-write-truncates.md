# K43: a failed asynchronous write truncated another mount's bytes

## Found by

A model-run test of the mount.

## Symptom

After two failed `io_submit` writes, or one with an invalid buffer, the file had the size that the writer's kernel had last seen.

## Cause

The kernel undoes a failed extending write by the request of an `ftruncate` to its own size. The mount refused only the first one after a failed `WRITE`. That rule also refused a real `ftruncate` after any failed write.

## Fix

The mount reads the caller's system call, and performs only an `ftruncate`. For an unknown caller, the request is suspect if the handle has had `O_DIRECT` or a failed write, and the size may be the kernel's. It is then skipped if the file has that size, and refused if another mount has changed the file.

One case remains: an unknown caller whose write fails inside the kernel, on a handle that has shown neither. Refusing that would fail plain truncations.

## Failed attempts

The first version emptied core dumps, whose thread still shows the `write` that its signal has ended.

## Cost

One read of `/proc` for each `ftruncate`.

## Tests

The regression scenarios of K43, and of K13 for the false `ESTALE`.
