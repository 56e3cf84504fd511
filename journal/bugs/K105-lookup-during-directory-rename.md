# K105: a lookup during a directory's move broke `getcwd` and a later rename

## Found by

A model-run test of the clients.

## Symptom

Beside a poller of the old name, `getcwd` failed in the moved directory, and a rename of its new parent published an incomplete file.

## Cause

The poller's lookup removed the directory's location from the mount's table before the rename recorded the move. The kernel also invalidates the dentry of a failed revalidation after a rename has moved it.

## Fix

A rename takes its nodes from the table before its request. When the kernel repeats a failed lookup, the mount restores the invalidated dentry. The files that a rename publishes [come from the shards](K40-rename-publishes-dropped-writes.md).

## Failed attempts

The first version failed in 1 of 1,800 rounds. By the code, it could restore an alias that a late reply had created.

## Why it stays open

`getcwd` fails between the invalidation and that repetition, because it tests `d_unlinked` and sends no request. `fuse_dentry_revalidate` spares the dentry for only three replies. `EINTR` and `ENOMEM` reach the poller as false errors. The old node would show the old name after other mounts have seen the rename, which breaks P2.

That last reply was built, only for the lookups that arrive while the mount's own rename is in progress. In 2 of 300 renames, a `stat` then found the old name after another mount had shown the new one, against none without it. So it was not kept.

## Cost

One loopback call after such a lookup.

## Tests

`names/stat_during_directory_move_keeps_paths.py`.
