# K98: calls that did not wait for their commit

## Found by

A model-run review of the documented exceptions.

## Symptom

A modification time that was set alone on a file with buffered writes was neither durable nor visible on other mounts when the call returned.

## Cause

The time is part of those writes' commit, which the call only started.

## Fix

The call waits for that commit.

## Why it stays open

The kernel sends no request that could wait or carry the answer. The functions are those of Linux 6.12.124.

| Call | Reason |
|---|---|
| `sync`, `syncfs` | `fuse_sync_fs` sends `SYNCFS` only for virtiofs, and on newer kernels for [`fuseblk`](../fuse-limits.md#mounting-as-fuseblk). A mount can ask for it from FUSE 7.47 on, and does; Linux 7.3 has 7.46 |
| Closing a direct descriptor of `io_uring` | Only a background `RELEASE` follows |
| An asynchronous read at the kernel's size | `fuse_direct_IO` returns 0 without a request |
| The offset after an append | It is the kernel's earlier size plus the reply's length, and `fuse_send_write` refuses a length above the request's |

One attempt was to keep a dirty page while writes are buffered, and to commit them before the reply to its write-back. With a minimal FUSE server that delayed this reply by 1 s, `syncfs` on Linux 7.3 returned after 0.6 ms.
Only a commit before the reply to each `write` would remain, which takes 14 ms on the `hdd` model.

## Cost

An archiver's `fchown` and `fchmod` no longer overlap the commit.

## Tests

The `K98` scenarios, of which `syncfs_does_not_commit` and `offset_after_append_is_outdated` are expected to fail.
