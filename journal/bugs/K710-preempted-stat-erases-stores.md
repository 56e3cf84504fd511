# A preempted `stat` erases stores and synced writes

## Found by

An independent model-run test of clients. [The last page](../last-page.md) had reasoned that it was possible.

## Symptom

A mount has cached a file and closed it, and another mount shortens it. A process with a low priority calls `stat`. Meanwhile a third opens and extends the file, and stores to it. In 11 of 12 files, `msync` succeeded and the store was lost. A synced write in a dirty page became zeros.

## Cause

After a reply with a smaller size, its caller truncates the kernel's pages, without a lock and whenever it next runs. The mount lowered the size itself before such a reply, but only for a file with a handle.

## Fix

It does so for every file. Without a handle it first drops the pages, so that its own truncation is short: an extension waits only 1 s for that.

| Option | Why not |
|---|---|
| Only files with cached pages | A caller can also be preempted between the size and the truncation of an empty cache |
| Make the kernel ignore the reply | `SEEK_END` on a later descriptor would use the old size |

## Cost

A few calls on its own mount point, once for each remote truncation of an inode that the kernel holds. Such a `stat` took 12 ms instead of 1 ms (development builds, load average about 100 on 32 cores).

## What remains

After a replacement of the worker, the kernel's size of a closed file is unknown. Unless the file has been read since, a reply is sent without a lowering, because each inode would otherwise pay for one. Its caller has no pages to truncate, and would have to be preempted between two adjacent steps. Reasoned, not observed.
A detached mount only drops the pages, which leaves the same window.

## Tests

`mappings/store_survives_preempted_stat` fails without the fix.
