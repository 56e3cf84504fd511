# K727: removing a remotely shortened file holds the root for 2 s

## Found by

An independent model-run test of the fix of K710.

## Symptom

After the kernel had reclaimed its dentries, each `unlink` or `rename` of a closed file in the mount's root that another mount had shortened took 2 s. 7321e86e took no time.

## Cause

The fix of K710 lowers the size through the loopback directory before the reply to a lookup. If that directory has no dentry, its own lookup needs the root's lock, which the caller holds.

## Fix

It is open, and no fix was tried. The change stays, because K710 lost synced bytes. A lookup in the root could only drop the pages while the directory has no dentry.

## Tests

`names/unlink_of_shortened_file_does_not_stall_root`, which is marked.
