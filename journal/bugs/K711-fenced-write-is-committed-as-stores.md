# K711: A fenced write replaces the next holder's bytes

## Found by

An independent model-run test of the clients.

## Symptom

After the loss of its lock, a process's `pwrite` through an `O_WRONLY` descriptor failed with `EIO`, but its bytes were committed, because another process had stored to that page.

## Cause

The kernel copies a cached write into its page before it sends the request. The write-back of that page took those bytes for stores, and depended only on the locks of the processes with `O_RDWR` handles.

## Fix

The opener of a cached `O_WRONLY` handle counts as a mapper of its file, from the open on, because a write-back can precede the write's request. The scan of [K712](K712-received-descriptor-escapes-fence.md) finds a holder that uses another process's handle.

Making those handles direct was rejected: each direct write drops pages, which can lose a read into a mapping (K45).

## Cost

While a former holder has a mapped file open with `O_WRONLY`, other processes' stores to it are dropped with an error, as they already were for `O_RDWR`.

## Tests

`locks/lost_lock_fences_write_to_dirty_page`.
