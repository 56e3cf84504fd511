# A store is lost after another process was killed in a `pwrite`

## Found by

An independent model-run test of mounts.

## Symptom

A mapping showed the bytes of the killed write, and the next read of that page erased a later store, although `msync` succeeded.

## Cause

The dispatcher dropped the request before it had undone the kernel's copy, which each other failed write does.

## Fix

A write ends by itself after a kill, through its ordinary path of failure. So it drops the copied pages before its reply.

## Cost

That can add up to 1 s to the exit.

## Tests

`signals/store_survives_killed_writer`.
