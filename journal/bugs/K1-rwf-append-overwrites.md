# K1: `RWF_APPEND` overwrote another mount's bytes

## Found by

A model-run test of two mounts.

## Symptom

The record replaced another mount's synced one. `RWF_NOAPPEND` appended.

## Cause

A `WRITE` has only the descriptor's flags, and the kernel's outdated size as its offset.

## Fix

The mount reads the call's flags from `/proc/TID/syscall`. It waits only for that thread, and a call that it cannot read keeps its descriptor's flags.

An extending write of `io_submit` ends before that call continues, so the mount reads its control blocks. It matches a request to one by the descriptor's inode and the request's bytes.
Those alone made an append of an overwrite whose thread went on to append the same bytes. So a request is none if it lies below a completed write, or if another one ends beyond the record that it would begin.

The request of an unknown caller is that of a `pwrite` at the kernel's size. If another mount has committed bytes other than zeros in its range, the mount raises that size and returns `EINTR`.
The offset of a repetition is right for both kinds. Python repeats the call by itself; C's `stdio` reports the error.

The write holds its range lease from that check until it is buffered, and another mount's append recalls that lease. The first version released it in between, and lost 16 of 329 records in 10 s.
The wait for earlier requests of the call stays outside the lease, because they may need one.

## Failed attempts

Failing every ambiguous write at its commit failed ordinary concurrent rewrites; see [unknown-calls.md](../unknown-calls.md).

## What remains a limit of FUSE

`generic_write_checks` replaces an append's offset by the kernel's size, and `fuse_write_flags` omits `IOCB_APPEND` (Linux 6.12.124). No reply makes the kernel repeat a call.
So in two cases an unknown `RWF_APPEND` sends the same requests as a common use that must succeed at that offset:

| The append | The common use |
|---|---|
| Follows its mount's truncation of the open file | Ranks that all rewrite one file with `O_TRUNC` |
| Meets a hole or zeros | Rank 0 writes its range after rank 1 has written, or stored to the same page |

Recalling the kernel's size before another mount's commit is acknowledged was not built. It would cost each commit a message to every writer of the file, and two hosts can still read the same size at once.

## Cost

One read of `/proc` for each write; [fuse-gaps.md](../fuse-gaps.md) measured 3.8 µs. At a load average of 140, the median 4 KiB write took 18 and 22 µs in two runs, and 16 µs before.

An extending write of `io_submit` is copied once more and hashed. That of an unknown caller without `O_TRUNC` needs the file's leased attributes, so it waits during an outage. On a loaded host, 4 KiB took 0.55 to 1.0 ms instead of 0.1 ms. Such a caller's
plain overwrite at exactly the old size gets the `EINTR` too.

## Tests

The `K1` scenarios.
