# K144: `fstat` checked the wrong descriptor

## Found by

A model's review of the fix of K42.

## Symptom

After dropped writes, a later `open` hid the error from the writer's `fstat`, and `tail -f` in a child exited with `EDQUOT`.

## Cause

The request names no handle, and the process's newest one stood for it.

## Fix

The mount duplicates the call's descriptor with `pidfd_getfd`, and calls `F_GETLK` on it. That request names the handle. If the kernel refuses the duplicate, the caller counts as [unknown](K42-read-after-dropped-writes.md).

## Cost

One thread and two requests for each `fstat` of a file whose writer has dropped bytes beyond the size.

## Tests

The `K144` scenario.
