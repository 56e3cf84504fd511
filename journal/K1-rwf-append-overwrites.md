# K1: `RWF_APPEND` overwrote another mount's bytes

## Found by

A model-run test of two mounts.

## Symptom

The record replaced another mount's synced one. `RWF_NOAPPEND` appended.

## Cause

A `WRITE` has only the descriptor's flags, and the kernel's outdated size as its offset.

## Fix

The mount reads the call's flags from `/proc/TID/syscall`. It waits only for that thread, and a call that it cannot read keeps its descriptor's flags.

So the bug remains for `io_uring`, `io_submit` and callers in another pid namespace. Their request is identical to that of a `pwrite` at the same offset, which must overwrite.

## Failed attempts

Refusing the ambiguous writes of unknown callers failed ordinary concurrent rewrites; see [unknown-calls.md](unknown-calls.md).

## Cost

One read of `/proc` for each write; [fuse-gaps.md](fuse-gaps.md) measured 3.8 µs. At a load average of 140, the median 4 KiB write took 18 and 22 µs in two runs, and 16 µs before.

## Tests

The two regression scenarios of K1.
