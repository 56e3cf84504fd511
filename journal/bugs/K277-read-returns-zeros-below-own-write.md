# K277: a read returned zeros below a cached write

## Found by

A model-run test of the mount.

## Symptom

A mount read the last page of a file, another appended to it, and the first wrote beyond its old size through an `O_RDWR` descriptor. The appended bytes then read as zeros, also after `fsync` and `fstat`.

## Cause

The write raised the kernel's size, which turned the padding of that page into data. Only a direct write dropped the page first.

## Fix

A cached write that starts above cached padding drops those pages before its reply. Any other write beyond the end does not, because it may hold the lock of its own page.

## Failed attempts

At first the mount did not forget padding that it had dropped or truncated, so each write with a gap waited 200 ms after an `O_TRUNC`.

## Cost

One invalidation for such a write, and 15 ms if the page was filled within the past second. The write waits 200 ms if the kernel has evicted that page and the write has locked it.

## Tests

The `K277` scenarios.
