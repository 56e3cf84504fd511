# K602: an extending write after an upgrade was committed as zeros

## Found by

An independent test of worker replacement, on Linux 6.18.

## Symptom

After the upgrade of an idle mount, one thread stored to the last page, wrote at the end of the file and called `fsync`. Up to 3% of the files ended in zeros.

## Cause

A successor had 0 as the offset below which no page has padding. After a fill of the last page, a write at the end seemed to expose padding in the whole file, so the worker dropped the pages before its reply.
That wrote the dirty last page back at the old size, and such a kernel then zeroes the bytes above it.

The successor also dropped the inherited pages in the background, which could start the same write-back.

## Fix

Exposed padding starts at the predecessor's recorded lower bound, which release 7321e86e records too. The inherited pages are dropped [before the first request](../successor-pages.md), and not again.

Setting the padding offset itself to that bound was rejected. It also bounds the kernel's size, and a crash can lose the reply that was to raise that size. An `RWF_APPEND` would then pass for an overwrite.

## Cost

None measured.

## Tests

`successor_takes_no_byte_below_the_size_for_padding` checks the cause. `mounts/extension_after_upgrade_keeps_bytes` can show the zeros only on a kernel with the regression; on Debian's 6.18.15 under qemu, 7321e86e zeroed 3 of 150 files, and this fix together with [K603's](K603-write-back-zeroes-extending-write.md) none.
