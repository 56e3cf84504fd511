# K712: Stores through a descriptor that a holder received later are not fenced

## Found by

An independent model-run test of the clients.

## Symptom

A holder received an `O_RDWR` descriptor through a socket after it had taken its lock, and mapped it. After the loss, its store and `msync` succeeded, and replaced the next holder's synced bytes.

## Cause

Neither the transfer of a descriptor, nor `mmap`, nor a store to a cached page sends a request. The mount scanned a holder's descriptors and mappings only when it took the lock.

## Fix

While a lock is unconfirmed or lost, each write-back scans that lock's processes and their descendants again. A scan on each write-back under a valid lock was rejected without a trial: every database would pay for it, and reading `/proc/PID/maps` can wait for a `munmap` that waits for the write-back.

## Cost

None while all locks are valid. Otherwise a write-back waits for one scan of up to 2 s for the processes of each such lock; see [K887](K887-lost-locks-drop-unrelated-stores.md).

## Stores from before the doubt

A cut-off mount takes its lock for valid for 20 s. A store that was written back in that time committed after the lock's loss, and its `msync` succeeded. So while a lock is unconfirmed, the mount also makes that scan every 2 s for each file with buffered stores. The shard keeps the lock for 10 s more.

## What remains

These cases are only read from the code. On a mount that was paused past the loss, that scan races with the commit. A holder that has closed and unmapped the file before the scan leaves no trace in `/proc`, and no request has named it: a write-back has no caller.

Scanning at each write-back under a valid lock would close the first case, but adds a cycle. Where `munmap` holds the address space's lock during its write-back, two holders that unmap at once would each wait for the other's `maps`.

## Tests

`locks/lost_lock_fences_stores_through_received_descriptor` and `locks/lost_lock_drops_earlier_store_through_received_descriptor`.

An independent test showed that one descendant which exited during its scan made every mapped file count, so an unrelated process lost stores with `EIO`. Repeating the scan fixed that, but not the same loss beside a process that the mount may not trace. A failed scan now contributes no file, as in 7321e86e (`locks/lost_lock_drops_no_unrelated_store`).
