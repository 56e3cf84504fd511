# K197: a reader gets a cached append's bytes at the wrong offset

## Found by

A model-run review of the mount.

## Symptom

A process appends through an `O_RDWR` descriptor to which `fcntl` has added `O_APPEND`, beside another mount's appends. About 1 in 400 cached reads on its mount return those bytes at offsets that hold the other mount's record. The file itself is correct. The release 5349e9c does that too.

## Cause

Such a descriptor [uses the page cache](K45-read-into-mapping-is-lost.md), so the kernel copies the record into its pages at its own size, before it sends a request. The append commits at a higher offset. By the source, a raise of the size, or the kernel's own after the reply, exposes those pages before the mount has dropped them.

## Why it stayed open

An attempt waited up to 200 ms for that invalidation before the reply. It left 2 wrong reads of 5,810 in two runs, against 27 of 8,856 in one run without it, and each run completed a third as many reads. It was not kept. The writer holds the lock of an incomplete last page until the reply, so that wait often times out, and no wait covers a raise between the copy and the request.

Only a descriptor that bypasses the cache avoids the copy. The `open` decides that, and `fcntl` sends no request.

## Tests

The `K197` scenario.

## Final fix

The size rises under the inode's lock, and the append [drops its copy before the reply](../last-page.md#the-page-that-a-write-has-locked-k352-k197). The scenario is strict.
