# What FUSE does not tell a mount

## Problem

The manual listed cases in which a call could give a wrong result. Each got a test, and each test failed on
Linux 7.3 before its fix. The kernel's side was read in `fs/fuse/{file,notify}.c` and in later patches to them.

| Case | Before | Fix |
|---|---|---|
| `RWF_APPEND` from two mounts in turn | `bdf` instead of `abcdef` | The flags come from `/proc/TID/syscall` |
| An append of several requests | A 3,000-byte `writev` of 300 buffers was split at byte 2,560 | The first request buffers the whole call from `/proc/TID/mem` |
| `rename` while a mapping exists | Bytes were missing. All orders with an `munmap` first passed, because `fuse_vma_close` writes back | Invalidate the pages first, which writes them back |
| A write-back fails after the last `close` | `rename` published the file | The mount records the error, and `rename` and `link` return it |
| Three mounts rename `a` to `b` | Two succeeded in round 20 | The second lookup returns a new node id |
| A thread waits 600 ms for a CPU in a lookup | The old name resolved after another mount's rename | The mount expires the entry when the lease ends |
| Closing a read-only descriptor that predates an `fcntl` lock | The lock stayed | No `FOPEN_NOFLUSH` |
| Renaming a directory | It committed every buffered file of the mount | Only those below it, by the parent under which the kernel holds them |

## Cost

Release builds, alternating, drives in memory with no timing model, at a load average of 85 to 108. The first five rows are
the range of four runs' medians, and the last two the median and range of eight runs of 192 MiB with their `close`.

| | Before | After |
|---|---|---|
| Create, write 4 KiB, close | 2.38 to 2.83 ms | 2.17 to 2.74 ms |
| `stat` | 253 to 282 µs | 151 to 300 µs |
| Open, read 4 KiB, close | 396 to 471 µs | 458 to 528 µs |
| 4 KiB `write` | 57 to 62 µs | 16 to 68 µs |
| 1 MiB `write` | 390 to 458 µs | 341 to 461 µs |
| One writer, MB/s | 2,400 (2,260 to 3,261) | 2,266 (1,957 to 2,529) |
| Eight writers, MB/s | 3,739 (2,153 to 4,143) | 3,638 (2,198 to 4,720) |

The small read pays one more round trip, about 70 µs here, for the `FLUSH`. Commit 540517c has the version without it. Releasing
the opener's locks at `RELEASE` instead was rejected: it arrives late and after any process's last close, so it could release a lock that is in use.

## Appends

`fuse_write_flags` adds only `O_SYNC` and `O_DSYNC` to the descriptor's flags.

| Option | Result |
|---|---|
| Treat a write at the kernel's size as an append | Wrong for ranks that write their own ranges of one file |
| Refresh the kernel's size | Cannot be atomic with the write |
| Inspect only writes at the kernel's size | Saves nothing for sequential writers, and misses `RWF_NOAPPEND` |
| Inspect every write (chosen) | 3.8 µs with an open file and 9.5 µs with an `open` each time, so 64 files stay open |

The read waits in `wait_task_inactive`. Kernels with delayed dequeue but without the change "Tweak wait_task_inactive() to
force dequeue sched_delayed tasks" may make it slower; none was measured.

The first version trusted that file, and so corrupted data: a worker of `io_uring` shows the call during which it was started, and
an 80-byte append stored 8,192 bytes of an unrelated buffer. A review found it. Such a worker's program counter is 0, which now makes its
call unknown, and the copied bytes must begin with those of the request.

For a large append, collecting the requests in the mount was rejected: a call can end early, and every read, `fsync` and
lock would have to release the collected part. The limit of 64 MiB bounds the copy.

## Two lookups that find one inode

The kernel reports success without a request if the source and the target are one inode. `ESTALE` for the second lookup was
rejected, because the mount cannot tell it from the first lookup of a later call, which would then fail. A new node id is
harmless in both cases. It is used only if the thread's previous lookup found that inode elsewhere, and the thread is in `rename`.

## Directory leases

A TTL of zero is exact, at two round trips for each path component. `FUSE_NOTIFY_INC_EPOCH` invalidates every entry of the
mount. So the mount checks after 10 ms that the thread has resumed, by its next lookup or in `/proc`, and otherwise expires the entry
at the end of the lease, and then every 2 ms until the thread has run.

## What remains

| Case | Why |
|---|---|
| `io_uring` and `io_submit`, and callers that the mount may not trace | The flags and buffers of that request are not in the thread's registers, or are not readable; see [unknown-calls.md](unknown-calls.md) |
| The offset after an append | `fuse_direct_io` advances it from the kernel's size, and the reply holds only a length |
| `..` after a move by another mount | The kernel follows its own parent pointer and sends no request |
| `O_PATH` | It sends no `OPEN`. Holding every inode that a kernel has cached would keep deleted files' space indefinitely |
| Write-back that is still queued at a `rename` | Kernels that write back from temporary pages end the write-back before the mount has the data. Linux 7.3 waits; no older kernel was tested |

## A killed mount that cannot exit

An invalidation waits uninterruptibly for a page with a request in progress. If the mount is killed then, that thread keeps `/dev/fuse` open, and the mount and its
callers hang. That happened in 3 of 12 kills beside stores to a mapping, and in none of 12 with a child process that aborts the connection when the mount's session thread ends.
A kill of the whole cgroup, which is how the independent check met it, also ends that child; `umount --force` then frees them.
