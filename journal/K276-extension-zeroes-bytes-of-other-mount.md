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

A fill of a writable file ends at the bound on the kernel's size. The client keeps each range of padding until a fill or write replaces it. After the fix, none of 65 files lost a record, nine of them in that load.

The bound rises before the kernel's size does. By the code, a page that is filled in between can still be zeroed by a concurrent extension; those runs did not show it.

## Cost

A write-back of a page with padding is merged also after a write to that page.

## Tests

The `K276` scenario.
