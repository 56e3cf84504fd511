# The size of a growing file in the page cache

## Problem

A reader that follows a file must never see a size before its bytes. The first design
(`posix-conformance.md`) was written from recall of the kernel and left two races. This one is based on
`fs/fuse/{file,dir,inode,iomode}.c` and `mm/filemap.c` of Linux 6.12; the tests ran on Linux 7.3.

| Race | Cause | Reproduced |
|---|---|---|
| Zeros instead of new bytes | `filemap_read` takes the zero-padded last page, and then loads `i_size`, with no lock. Invalidation ignores references to a page, so it does not stop a reader that is preempted in between | No. The test host runs with `preempt=none`, and that stretch never sleeps |
| End of file below a size that `fstat` returned | `fuse_change_attributes` ignores a reply if anything raised `attr_version` since its request began: another reply, a write or an invalidation | Yes, in 2 of 2 runs of `tailing_readers_follow_file_that_is_reopened_for_writing` |

## Options

| Option | Result |
|---|---|
| Fill the padding before the size rises | Impossible. `FUSE_NOTIFY_STORE` raises the size before it copies |
| Never let the last page be up to date | Impossible. A cached read returns only such a page |
| Direct I/O while the file has a writer anywhere | Misses a file that is reopened for appending, because the mode is fixed at `open` |
| A new node id for each size | Exact, but an open descriptor never sees growth, so `tail -f` stops |
| Direct I/O for every descriptor | Exact, and not built as a default. With `O_DIRECT`, 4 KiB reads made 0.21 GB/s against 0.73, and 64 KiB reads 0.69 against 1.52 (one run, loaded machine). Every `mmap` would drop the file's pages, and every shared mapping would need Linux 6.6 |
| `membarrier` after the invalidation | Exact only on a kernel without preemption |
| Wait for every runnable thread of the host | Exact, but one starved thread of any program would stall the file |
| Wait for the threads that used the file, then store the last byte (chosen) | Costs nothing unless a file grows under a cached descriptor |

## Why the chosen one works

Only a read that reaches past `i_size` can meet the padding, and `fuse_cache_read_iter` sends a `GETATTR`
before each such read. So the mount knows every thread that can be between the two steps. After the
invalidation it waits until `/proc` shows each of them asleep, gone, or 30 ms of CPU time further. The
store then raises the size whatever `attr_version` is, and also makes the kernel ignore all older replies.

Replies to `SETATTR`, `LINK` and `CREATE` carry no version, and an old size in one would make the kernel zero
the tail of a cached page. They are sent under the same lock, and their thread joins the wait.

A thread outside the mount's pid namespace cannot be observed, so its opens bypass the page cache.

## Threads that only splice

`filemap_splice_read` has the same two steps and sends no `GETATTR`, so a thread that hits the cache is unknown
to the mount. With such a thread held off its CPU, the size rose at once. The zeros themselves were not seen.

| Option | Result |
|---|---|
| Read the state of every thread of the host | 152 ms for 5,244 threads at a load average of 347, and any starved thread stalls the file |
| The threads of known processes and their descendants | Not built. Misses orphans and descriptors that were passed over a socket |
| Skip processes whose CPU clock has not moved | Not built. The clock of a running thread lags by a tick |
| Wait for the threads of every process that has the file open (chosen) | A read that follows a remote write took 18.8 ms instead of 1.7 (median of 30; 547 processes, 11,170 descriptors, load average 108) |

The scan runs only if a padded page may have been cached while the file was open. A writer pays it too, once
after each read of the last page on its own mount. `/proc` can block on a process in `execve`, whose `close` can wait for
that writer, so a slow read is abandoned once the lock-free `status` file shows the process asleep.

`splice` reads the page cache through direct handles too, so the scan applies to every handle. A patch changes that, and the
guess that Linux 7.3 has it was wrong: `sendfile` on a direct handle still ended at the old size. fsx maps the last page and then
extends the file. With one scan for each file, it did not finish 40,000 operations in 400 s at load averages of up to 1,100. With
one scan shared by all waiting files, 20,000 took 91 s against 62 s without scans (development builds, side by side, load average about 200).

## The size of a file that is open only for writing

`SEEK_END` holds the inode's lock, so the old guess that a write overlaps it was wrong, and 200 rounds against a
writer and four `fstat` loops passed without a fix. The cause is an older reply that a delayed thread applies during the
request. A test that forces this order failed. Now the mount raises the size of every open file by a store, also when a lock
is granted, which makes the offset after an append exact under a lock. It costs a one-byte read for each growth by another mount that a call observes.

## Failures

- The first version still failed the new test, on the writer's own mount. It recorded the size of a local
  write before the invalidation of that write's range, and before the writing thread had applied it. A
  report now waits for that thread too.
- The store is dangerous if the kernel's size is already larger than the mount assumes, because it could
  overwrite a store to a shared mapping. So the first cached descriptor raises the size at its `open`, when
  no writable mapping exists, and every later change is tracked.

## Other findings from the kernel's source

| Finding | Action |
|---|---|
| With `FUSE_HANDLE_KILLPRIV_V2`, `FALLOCATE` has no flag that asks to clear setuid bits | The mount clears them unless the caller is root |
| `RWF_APPEND` is not passed in `WRITE`, a direct write ends a request after 256 pages, and a TTL starts when the calling thread resumes | See `fuse-gaps.md` |
