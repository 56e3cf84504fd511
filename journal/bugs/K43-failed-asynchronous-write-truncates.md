# K43: a failed asynchronous write truncated another mount's bytes

## Found by

A model-run test of the mount.

## Symptom

After two failed `io_submit` writes, or one with an invalid buffer, the file had the size that the writer's kernel had last seen.

## Cause

The kernel undoes a failed extending write by the request of an `ftruncate` to its own size. The mount refused only the first one after a failed `WRITE`. That rule also refused a real `ftruncate` after any failed write.

## Fix

The mount reads the caller's system call, and performs only an `ftruncate`. For an unknown caller, the request is suspect if the handle has had `O_DIRECT` or a failed write, and the size may be the kernel's. It is then skipped if the file has that size, and refused if another mount has changed the file.

A write from an invalid buffer fails inside newer kernels on any direct handle, without a `WRITE`. But `do_truncate` first asks for `security.capability`, and `fuse_do_truncate` does not.
So the request is also suspect on a direct handle unless that query has preceded it. The kernel omits it after a cached write or an `fallocate`, which a first version missed.

## Why it stays open

After those two calls on a file, `ftruncate` and the undo send the same single `SETATTR`. If `fcntl` adds `O_DIRECT` to an `O_RDWR` descriptor, both send the query too.
Refusing those fails a plain `ftruncate` to the last size that the host saw, which is K13. Another process's query of the file's capabilities also hides the undo, for a minute.

## Failed attempts

The first version emptied core dumps, whose thread still shows the `write` that its signal has ended.

## Cost

One read of `/proc` for each `ftruncate`.

## Tests

The regression scenarios of K43, of which `invalid_buffer_after_fcntl_truncates` is expected to fail, and that of K13 for the false `ESTALE`.
