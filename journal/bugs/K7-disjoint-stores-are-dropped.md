# Disjoint stores to one page are dropped

## Found by

The review in [mapped-files.md](../mapped-files.md), and a model-run test with two mounts.

## Symptom

Two mounts stored to interleaved bytes of one page, and the later `msync` failed with `ESTALE`.

## Cause

A merge needs the page as it was before the stores. Those copies were in a cache of 64 MiB, and a hash recovers only simple patterns.

## Fix

Each page keeps its base for as long as the kernel may cache it, and a buffered write-back keeps the base that it replaced. Copies above 64 MiB are in an unnamed file.
If that file has no space, the copies stay in memory. From 256 MiB on, the mount drops a file's pages after each 16 MiB, which frees their bases.

Before Linux 6.16, the barrier also missed write-backs that the kernel had not queued yet: the second one of a page, and those that another thread's `fsync` suspends. It now runs twice, and an unlock
first waits for the inode's lock. That is reasoned from the kernel's source; no test showed it. The rename of a directory does not wait for the locks of its files.

## Cost

Up to 4 GiB of the spill directory for each file that is read or written through `O_RDWR`. The mount drops such a file's pages after 4 GiB instead of 32.
Without that directory, the copies take 256 MiB of memory, and up to 16 MiB more for each open file. Refused stores are dropped, with their error, once all copies exceed 1 GiB.

## Tests

The `K7` scenarios, and the unit tests of `copies.rs`.
