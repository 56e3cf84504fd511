# A mount that watches no other process

## Problem

The workarounds of [fuse-gaps.md](fuse-gaps.md), [growing-files.md](growing-files.md) and [unknown-calls.md](unknown-calls.md) read `/proc` and waited for other threads.
A 5-byte append took 3.3 s beside a low-priority `tail`, and a mount in a container dropped ordinary writes. No test had run on the kernels that users have: on Linux 6.12 a counter
under `flock` reached 5 instead of 10, and on 6.1 no writable mapping worked. Commit 8881a29 has the old design, and 1b6fa29 the rewrite. The kernel's side was read in Debian's 6.1.197 and 6.12.124.

## Raising the kernel's size

| Option | Result |
|---|---|
| Only report the size | The kernel drops all pages if it accepts the reply, and ends a read early if it ignores it |
| The same with `FUSE_EXPLICIT_INVAL_DATA` | Not built. A delayed thread zeroes the last page from its older size on, and the page then stays |
| Store the last byte, as before | It costs a drive read. It can replace a store to a mapping unless the mount knows that the writer has resumed, which took `/proc` |
| Store a byte from a null pointer (chosen) | The kernel raises the size and then fails the copy. That order is not documented; `offset_after_append_under_lock_is_end_of_file` depends on it, and passes on 6.1, 6.12 and 7.3 |

An open used to drop all pages after any change. It now keeps the prefix whose extents are unchanged, so an append by any mount costs one page.

## Zeros for followers

The first guess was that dropping the padded page before the raise suffices, because the remaining race had never been seen. Four following processes beside an appender on
their mount, with one append every 2 ms, on Linux 7.3 at load averages of 40 to 60:

| Version | Reads with zeros | Median append |
|---|---|---|
| Drop, then raise | 3 in 16,000 appends | 1.4 to 2.3 ms |
| Also wait until 15 ms after the padded page's fill | 0 in 71,000 | 0.9 to 1.3 ms, but the slowest took 68 to 174 ms |
| Also bypass the cache for a file that has recently changed in small steps | 0 in 5,800; no page is involved | 0.2 ms, and 14 ms at most |

Bypassing every recently changed file was rejected, because each `mmap` of a direct handle drops the file's pages, and ranks map a new checkpoint together. Before Linux 6.6 a direct
handle cannot be mapped at all, so readers there have only the second row. Such a kernel splits a cached write at its first page boundary, so appenders stay direct.

A follower on the appender's mount waits for the commit that assigns the offsets. Guessing them would show records twice when another mount appends.
At those load averages its median was 15 ms without a drive model, and 63 ms on `hdd`. On an idle four-core virtual machine, 37a06e1 gave these times in ms, in one run of 5 s each with a write every 2 ms:

| Follower | Its calls, median and maximum | The same on `hdd` | Slowest `write` |
|---|---|---|---|
| One thread | 3.8, 14 | 26, 46 | 8.6 |
| At nice 19 | 4.0, 18 | 26, 47 | 5.4 |
| Eight such threads | 4.2, 22 | 25, 43 | 7.4 |
| The same, beside a writer without `O_APPEND` | 0.5, 8.3 | 0.4, 15 | 8.3 |
| The same on another mount, beside an appender that syncs | 1.0, 27 | 5.4, 57 | 4.7 |

The wait is drive time, whatever the threads and priorities: an `fsync` alone takes 3.5 and 14 ms. So it exceeds 50 ms whenever a commit or a drive read does.

## Truncations

Without the calls on its own files, the mount cannot lower the kernel's size. `FUSE_ATOMIC_O_TRUNC` is now off, so a local truncation excludes appends. A fill that ends below a size which local
appends keep restoring fails with `EINTR`. Doing that for every recently reported size was rejected: it also fails a plain `open` and `read` after another mount's rewrite. A reader that races with
a rewrite beside two `fstat` loops saw zeros in one of two runs of 500 rewrites.

On Linux 6.1, a mapped page's padding replaced appended bytes in one of two runs. The appends counted as this mount's changes, so the page committed without a merge. Such a page is now always merged.

## Write-back before Linux 6.16

| Option | Result |
|---|---|
| Wait for the write-backs that have arrived | Misses those in the kernel's queue, or between another thread's `read` and its handler |
| Close a descriptor of the file | `FLUSH` needs the inode's lock, which `rename`, `link` and `lseek` hold |
| One FUSE thread | It would limit all copies to one core |
| Track request ids | They have gaps |
| Send markers until every thread has had one (chosen) | A `getxattr` on the mount point, only for files that may have stores |

Reasoned, not observed: a write-back that another thread's `fsync` holds back is outside the queue. `max_background` is now 65,535, so that it holds none back.

## Cost of the merge

Pages are now hashed and copied once for each request. The mounts' CPU seconds for a mapping of 512 MiB, in three alternating runs at load averages above 30, so elapsed times say nothing:

| | 8881a29, release build | Now, development build |
|---|---|---|
| Fill and `msync` | 3.3 to 4.9 | 2.4 to 3.2 |
| Change 20,000 random pages and `msync` | 0.7 to 0.8 | 0.7 to 1.1 |
| Load through `O_RDWR` on another mount | 4.2 to 6.3 | 3.4 to 3.5 |

Loading a sequentially written file takes 1.3 to 1.5 through `O_RDWR`, and 1.0 to 1.2 through `O_RDONLY`, which records no base.

## Tests under qemu

Twelve nodes saturated four emulated CPUs, and the first test took 181 s. The TSC, a simpler CPU model and eight CPUs did not bring it under a minute. With the nodes on the host it takes 16 s, and all tests about 20 minutes for each kernel.

## Stalled writers

The kernel sends a write with its data. Blocking the reading thread delays all requests, a short write loses data in programs that ignore it, and `FUSE_NOTIFY_RESEND` needs Linux 6.9 and repeats every request
in progress. So data above the limit waits in temporary files.

## Killed callers

`FUSE_INTERRUPT` does not say whether a signal is fatal: `request_wait_answer` sends one for the first signal of any kind, and nothing for a later `SIGKILL`.

| Option | Result |
|---|---|
| Ignore it, or obey it at once | `ls` cannot be killed in an outage, or each `SIGCHLD` during a failover fails a job |
| End the request 30 s after it (1b6fa29, chosen) | Both faults, in milder forms, and only in an outage of over 30 s |
| Reply `ERESTARTSYS` | `fuse_dev_do_write` refuses errors of 512 and above |
| Reply `ESTALE`, so that only a living caller retries | Only calls with a path retry, and only once |
| Return the requests to the kernel's queue, where they are killable | Needs Linux 6.9, stops the whole mount, and `FLUSH` is never killable |
| Read `/proc/TID/stat` (8881a29) | Exact and without a side effect, but the contract excludes `/proc` |
| After an interrupt, call `process_mrelease` on the caller once a second (e38c128) | A killed process exited in 1 s, and 33 s of handled signals caused no error. Reverted: it inspects another process, needs Linux 5.15, and differs between pid namespaces |

It also has a side effect, which is read from `mm/oom_kill.c` and was not reproduced: it frees the dying process's private memory, which holds the list of its robust futexes.

An earlier note said that an exiting process's `FLUSH` gets no interrupt, and commit 511758d weakened the `outage` scenario for that. It was wrong for a killed process: `get_signal` leaves
the signal in the shared pending set. `strace` showed the interrupt after `SIGKILL`, `SIGTERM` and `SIGINT`. A normal exit has no pending signal and still waits, as close-to-open needs. The scenario again requires that exit during the outage, and allows it the same 30 s.

The watchdog stays, because invalidations still wait for pages.

## Two limits that the protocol cannot remove

Both are read from Linux 6.12.124.

**A cached reader that is preempted can return padding.** `filemap_read` takes references to its pages, then loads `i_size`, then copies, with no lock and no request in between. To prevent zeros,
the mount would have to do one of these before the size rises:

| Step | Why it cannot |
|---|---|
| Learn that the reference is gone | `invalidate_complete_folio2` removes a page whatever its reference count, and reports success |
| Put the new bytes into the old page | `fuse_notify_store` raises the size before it copies, and an up-to-date page gets no second `READ` |
| Have no padded page | A cached read returns only up-to-date pages, and a descriptor's mode is fixed at `open`. Files that are being written get direct handles for this reason |

The mount [waits for the readers that it knows](bugs/K2-cached-read-returns-zeros.md). For the others, what remains is a descriptor that was opened before the file began to grow, or any reader before Linux 6.6, that loses its CPU between those two steps.

**A `writev` that touches over 256 pages can be split.** `fuse_direct_io` sends a request for each `max_pages` pages, and each buffer takes at least one. `process_init_reply` limits that number to 256.
`fuse_write_in` has no total length and no flag for a continuation. A later part starts at the end of the previous one, which is also the size at which a new append starts. So one `writev` of 512 short
buffers and two of 256 send identical requests. Only the inode's lock spans the call, and taking it waits for the writer to run. Delaying the commit would only shrink the window.
A cached handle packs the buffers, but `fuse_fill_write_pages` ends a request at a page that is not up to date, which splits small records too.
