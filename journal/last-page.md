# The kernel's zeros in the last page

## Problem

Five bugs had one symptom: a write-back committed zeros over fsynced bytes, or lost stores, in the page at a file's end
([K276](bugs/K276-extension-zeroes-bytes-of-other-mount.md), [K330](bugs/K330-short-write-back-zeroes-base.md), [K331](bugs/K331-write-back-zeroes-appends-of-other-mount.md),
[K350](bugs/K350-lock-hides-own-append-from-mapping.md), [K362](bugs/K362-write-back-beside-gap-write-zeroes-record.md)). Each had its own special case, and two causes were unknown.

## What the kernel does

Read in Debian's 6.12.124, in `fs/fuse` of mainline after its conversion to iomap, and in `iomap_writeback_handle_eof`. It zeroes a cached page in place, without a request and without dirtying it:

| Who | Zeroes from | Reads that size under | Then |
|---|---|---|---|
| A short fill | The reply's end | The page's lock | |
| A write-back, since 6.17 | `i_size` | The page's lock | It crops the request at a later `i_size`, so it can send the zeros |
| `fuse_perform_write` above the size | `i_size`, to the write's offset | The inode's lock | It waits for the page, so a fill can come in between |
| `fuse_do_setattr`, `fuse_file_fallocate` | The old `i_size`, after the reply | The inode's lock | The same |
| A reply with another size | That size | No lock | The same |

So the kernel only ever zeroes from a size that it has had. The size notification takes neither lock before it sets the size. The mount raised it whenever a `stat` saw growth,
and filled pages up to a bound on the size. Both gave the kernel file bytes above a size that it could still use.

The second row explains the unknown causes of K331 and K362: the mount could force a merge, but the page's base had the record, so the merge took the zeros for stores.

## The rule

**A page that can be stored to has no file byte above a size from which the kernel can still zero it. Where the mount cannot ensure that, those bytes are padding, and no write-back commits a zero in padding.**

- **The size rises under the inode's lock.** The mount calls `removexattr` on its own file and withholds the reply. A write, truncation or `SEEK_END` holds the lock already.
- **A fill confirms the size.** If it has data above the last confirmed size, it queries the kernel's size, and raises it before its reply.
- **A truncation that extends a file** raises the size before its reply, unless a padded page is cached. That page may be dirty, and its write-back is suspended until the reply. The kernel then drops it, and a fill of the new range waits until the lock is free.
- **If the lock is not free**, and [the caller may hold it](#the-error-under-load), the raise goes on without it. A fill in that range is marked as padding, and is dropped once the lock has been free.
- **In padding**, a write-back commits only changed bytes other than zero. A byte that has become zero is ambiguous: it stays as committed, and `msync` fails with `ESTALE`.

That error needs another mount's growth, one of those fallbacks, and a write-back before the page is dropped.

The first version gave it to a single mount that extended a file with `ftruncate` beside processes that followed its size (`mappings/stored_zeros_after_extension_commit`, 4 of 4 runs).
A follower raised the size before the kernel had applied the reply, so the padded page stayed; a raise now drops it. In 2 of 6 runs the error remained, after a stall of 1 s, presumably of a fill that
waited for a lock whose holder waited for that fill. A fill now neither waits nor becomes padding unless another mount has changed the file.

Deleted: the version 0 that forced a merge, in two places; the end of cached writes since the last fill; the rest of a short write-back as padding; the second drop after a raise; and a truncation's raise to a reported size.
A short write-back now replaces only its own bytes of the base, which is all of K330.

## Options

| Option | Why not |
|---|---|
| Only detect ambiguous zeros, and fail | In the K276 scenarios the kernel zeroes the page of a program that stores no zero, in up to half of the files. Each would be an error |
| Pad every fill during a raise | Reads return those zeros until a second drop |
| Fail such a fill | A page fault gets `SIGBUS` |
| Tell zeros from stores by their shape | A consumer clears a record from the old size on, as the kernel does |
| Bypass the cache for `O_RDWR` | It ends cached writes, but each `mmap` then drops all pages, which loses [reads into mappings](bugs/K45-read-into-mapping-is-lost.md) |
| Leases alone | They order mounts, not the kernel's threads |
| Raise a truncation's size before the reply in all cases | The kernel then keeps a dirty padded page, which reads return after the call |
| Drop the last page before the reply to each extending cached write | Designed for the regression below. The request itself can have the zeros, and the read after each write would pay a fill |

## A wrong guess, and a regression of the kernel

By the source, a write-back between a cached write's copy and its reply zeroes the written bytes. 2,340 such writes beside a loop of stores and write-backs lost none on a4452cf6.
A minimal libfuse program that delays its `WRITE` showed why: this 7.3 kernel zeroes only above the write in progress (`fuse_iomap_writeback_eof`).

Kernels from 6.17 without that fix do zero them. The patch "fuse: update i_size before unlocking the EOF folio in write-through writes" reports 493 losses in 500 runs, and that the request itself can carry the zeros,
because it refers to the page. This entry first concluded that a mount cannot tell those from written zeros. It can ([K603](bugs/K603-write-back-zeroes-extending-write.md)).

## The page that a write has locked (K352, K197)

A cached write keeps its last page locked if that is not up to date. The request does not show it, and an invalidation of that page sleeps until the reply. The mount waited 200 ms for it, twice.
It now stops once its thread sleeps for a page while no fill or write-back is unanswered or queued. `FUSE_NOTIFY_RETRIEVE` would be exact, but fuser discards its reply; `mincore` needs an `open`, which breaks a lease.
A write also no longer waits 15 ms for a reader that is its own thread.

With that, a cached append can drop its copy before the reply, and the inode's lock keeps a raise from exposing it earlier. That fixes [K197](bugs/K197-cached-append-beside-reader.md).

## Results

On Linux 7.3 at load averages of 20 to 80, with a development build:

| Scenario | a4452cf6 | Now |
|---|---|---|
| `mappings/truncation_keeps_reread_page` | 10 of 20 files lost bytes, in both runs | None in 5 runs |
| `mappings/stores_to_new_record_survive_other_page_read` | 2 and 1 of 1,800 records | None in 4 runs |
| `locks/lock_shows_concurrent_append` | 70 of 100 mappings | None in 4 runs |
| `appends/cached_append_beside_reader_is_consistent` | 1 of 3,031 reads | None in 2 runs |
| `mappings/write_beyond_end_keeps_reread_page`, `K331`, `mappings/write_back_beside_gap_write_keeps_record` | None in 2 runs each, so these runs show no gain | None in 4 or 5 runs |
| Fifth fastest of 30 gap writes after a read; also after an eviction | 17 ms; 420 ms | 0.9 ms; 11 ms |

## What remains

- A mount that reaches neither its mount point nor a descriptor of the file takes no lock and confirms no size.
- The caller of a `stat` that changes the size of a file without handles truncates the pages whenever it next runs. That was later observed, and fixed ([K710](bugs/K710-preempted-stat-erases-stores.md)).

## Spill files (K405)

Bases above 64 MiB and stalled writes went to the host's disk as cleartext. Both now use one type, which encrypts each record with AES-256-GCM under a key that exists only in memory.

| Option | Why not |
|---|---|
| Keep only hashes of pages that were read | A fill does not show whether a store follows. Interleaved rows of two mounts would fail with `ESTALE` |
| Keep the copies in memory | The kernel reports no eviction, so that is 4 GiB for each file, which the host cannot reclaim |
| Drop the kernel's pages at the memory limit | Each `numpy.memmap` would have a cache of 64 MiB |
| Read a base from its old extents | The cleaner frees them |

A read still wrote that ciphertext. Now the copies of fills stay in memory, up to 1/32 of the host's, and the file with the most of them loses its pages above that. A base moves to the other pool when its page is written back.
The cost: the kernel caches that much of files that are open for writing, instead of 4 GiB of each, and the host cannot reclaim the copies.

| Option | Why not |
|---|---|
| No copies while the mount is the only holder of `Map` | Loaders on several hosts with the default mode of `numpy.memmap` would still need copies. So would stores after an expired session, which the merge now keeps |
| Hashes only, and each commit of stores first makes the other holders read their bases | Exact, and free for readers. But a dead reader would delay each `msync` for 30 s. Not built |

## The error under load

At load averages of 200 to 400, two of the three scenarios that extend a file beside stores each got `ESTALE` from `fsync` once. Ten busy loops on one core did not reproduce it in one run.
A paused mount did: its lease keeps a fill of the last page waiting (`mappings/extension_beside_slow_page_read_keeps_bytes`, 13 failed calls on 16 files). There were three causes.

| Cause | Fix |
|---|---|
| A write had read the old size and waited for that page. After 1 s, a `stat` raised the size without the lock | After another mount's change, a caller that `/proc` shows in `stat` or `read` waits for the lock, as `LOOKUP` and `OPEN` do. Any other waits while the last page has a request. `SETATTR` and `LINK` are known to hold the lock |
| A truncation counted a recalled page as padded, and so left the size to the kernel, which zeroed the refilled page | A recall or a new fill of that page clears the record |
| A truncation gave up its raise after 200 ms | It waits until the kernel shows that size |

Two cases remain as limits of FUSE. No bytes are lost in either.

- A `GETATTR` does not show whether its caller holds the inode's lock, as in the permission check of `setxattr`. So an unknown caller cannot wait for the lock without a limit, and a preempted writer sends nothing.
- A truncation cannot drop a dirty padded page before its reply, because it suspends the write-backs. If another mount's write drops that page between the reply and the kernel's zeroing, the truncation waits for the next fill, and then zeroes it.
  A failed fill is `SIGBUS`, and a store sends no request.
