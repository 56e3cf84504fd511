# Writes whose system call the mount cannot read

## Problem

[fuse-gaps.md](fuse-gaps.md) takes a call's flags from `/proc`. That fails for `io_uring`, `io_submit` and callers that the mount may not trace.
Tests through `io_submit` and from a process that forbids tracing showed five faults on Linux 7.3. The second and third were not known before.

| Case | Before | Fix |
|---|---|---|
| `RWF_APPEND` after another mount's append | `logote` instead of `remotelog` | The commit is exclusive: it fails if its range holds data |
| An asynchronous write fails | The kernel's `fuse_do_truncate` cut the file to its own size, 0, and another mount's bytes were gone | A truncation that may be that one removes only this host's bytes |
| An asynchronous `O_APPEND` of 2 MiB | Its requests were stored out of order | Each waits for its predecessor |
| `RWF_NOAPPEND` | Appended | `EOPNOTSUPP`, if the offset cannot be the kernel's size |
| Three mounts rename `a` to `b` | Two succeeded in round 42 | The second lookup gets an alias also if the call is unknown. An `open` of an alias gets `ESTALE`, which the kernel retries |

## The choice between an error and a loss

A `WRITE` at the kernel's size is the same for `RWF_APPEND` and for `pwrite`. If another mount's bytes are there, the first must append and the second must
overwrite, so only an error is never wrong. The price: two hosts that rewrite one file at once with `O_TRUNC`, through unknown calls, now conflict. That pattern is probably more
common than `RWF_APPEND`. Synchronous calls on a mount by root are unaffected.

| Rejected | Why |
|---|---|
| Fail whenever the size has changed | Ranks that write their own ranges of one file would fail |
| Exempt descriptors opened with `O_TRUNC` | Their appends could still destroy data |
| Keep the kernel's size at a value that no `pwrite` uses | The descriptor's offset after an append would be that value |

## Failed: no asynchronous direct I/O (26133a2)

`fuser` requests `FUSE_ASYNC_DIO` by default, which the earlier reviews had missed. Without it, the requests of a call arrive in order and their caller
waits. The mount could then list the few sizes that the kernel may have, and only a write that started at one of them was exclusive. A review rejected it:

- **Wrong bytes.** A 10-byte `io_uring` read of `abc` returned `abcabcabca`. The synchronous path does not advance the offset, and `io_uring` repeats a short read.
- **False errors on one mount.** The kernel applies `O_TRUNC` without the inode's lock, at an unknown time after the reply. Four processes that rewrote one
  file got `ESTALE` for 40% of the writes, and an appender beside `: > log` got `EOPNOTSUPP` for 83%.
- **Speed.** fio with `O_DIRECT` and a depth of 32 on the `hdd` model, single runs at a load average of 140:

| | `libaio`, with and without | `io_uring`, with and without |
|---|---|---|
| Random 128 KiB reads per second | 1,041; 64 | 1,734; 71 |
| Sequential reads, MiB/s | 665; 470 | 818; 350 |
| Sequential writes, MiB/s | 579; 587 | 633; 570 |

## Chosen

Requests arrive in any order, so a later part of an append can start anywhere above the size. The mount records each handle's size at its open or lock, and
the ranges that its host has written. An unknown write is exclusive if it is above the first and outside the second. The same test spares most overwrites the read of `/proc`.

A thread that has submitted a write can be in another call by the time the request arrives, or never sleep. So a call counts only if it is a write,
`RWF_APPEND` only if the call's buffer holds the request's bytes, and the wait for a running thread ends after 30 ms of its CPU time.

Two wrong versions of this gave false conflicts beside `O_TRUNC`: a write can commit before a truncation that has started, and a concurrent `stat` can report the new size first.
While a truncation is in progress, no write is now exclusive and no report lowers the size.

A third, in 83 of 6,408 rewrites, came from a report that lacked a concurrent write, so such a report keeps the host's ranges. And the parts of an append
were reordered in 41 of 400 rounds when the second started at the size before a truncation, which is now forgotten.

Three races leave an unknown `RWF_APPEND` without the check. They were reasoned, not observed: it is already inside the kernel when its own descriptor takes a lock;
it overlaps a truncation on its mount; or another mount's truncation overlapped one of this host's writes.
