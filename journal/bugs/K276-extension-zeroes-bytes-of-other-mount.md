# K276: extending a mapped file zeroed another mount's bytes

## Found by

A model-run test of the mount.

## Symptom

A mount stored to the last page of a mapped file, and extended the file with `pwrite` or `ftruncate`. It then committed zeros over the bytes that another mount had fsynced in that page. Every call succeeded.
With four processes on two mounts that each extended a file by `pwrite`, 22 of 22 files lost records.

## Cause

A fill returned the bytes up to the client's size, also above the kernel's, and recorded them as the page's base. Linux 7.3 zeroes the page above its old size during an extension, without a request. The write-back took those zeros for stores.

The client also knew the padding of only one page, and forgot all of it after a write to a part. So the rest could commit without a merge.

## Fix

A fill of a writable file ends at the bound on the kernel's size. The client keeps each range of padding until a fill or write replaces it.

The bound rises before the kernel's size does, and a review showed that a page which is filled in between was still zeroed, in 20 of 20 files with `fallocate`.

- `fallocate` and a truncation zero the page after their reply, so the mount raises the size before it. A truncation raises it only to a size that has been reported.
- A cached write zeroes it before its request. So a raise waits for the inode's lock, and drops such a page again.

## Failed attempts

| Attempt | Result |
|---|---|
| During a raise, zeros from an old size on counted as padding | Real stores of zeros were lost beside a second `fstat` in 20 of 30 files, and after the storing process's own `ftruncate` in 30 of 30 |
| They counted only during a cached write, and up to its offset | The race lost none of 1,000 files, but 19 of 600 records that one mount had cleared between its writes were lost |
| The rest of a short write-back's page counted as padding | Its merge exposed [K330](K330-short-write-back-zeroes-base.md) on a single mount |
| A truncation raised the size to the end of the page | Stores beyond the old size were committed, and reads saw that size |
| Only a file with cached pages was raised before the reply | `fallocate` lost the bytes in 2 of 720 files |

## Why it stayed open

`fuse_perform_write` reads the size and then zeroes the page, without a request or a lock that a raise takes. If a raise ends before that page's write-back, the zeros are the same as a program's stores of zeros.
Both attempts to tell them apart lost data in more common uses, and were undone. The scenario loses 8 of 180 files, against 12 on c6e99a02; a debug build loses about a quarter.

A truncation to at most the other mount's size has the same race: one to that size lost 19 of 100 files in a debug build. The kernel drops its pages only if the reply changes its size, and reads saw a raise to one byte less.

## Cost

A write-back of a page with padding is merged also after a write to that page. An extension of a file with cached pages takes one more notification, and a raise beside a fill one more invalidation.

## Tests

The `K276` scenarios.

## Final fix

[One rule](../last-page.md) replaced the second drop and the raise to a reported size. All `K276` scenarios are strict.
