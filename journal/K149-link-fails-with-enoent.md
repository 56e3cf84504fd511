# K149: `link` of an existing file failed with `ENOENT`

## Found by

A model-run test of the clients.

## Symptom

On one mount, up to 5% of the links failed while other processes removed their own links to the file and one called `stat`.

## Cause

The kernel applied a reply that already had the lower link count. `fuse_entry_unlinked` then decremented it again, to 0, and `vfs_link` refuses such an inode.

## Why it stays open

A fix was tried and undone. From the removal of a link until 5 s after its reply, the mount made the kernel ignore the attributes in each reply. That ended the errors on one mount. But the kernel then missed other mounts' links, and reached 0 more often (K221, which the fault test found). A second version admitted higher counts after the reply. With links and unlinks on two mounts, it gave 54 to 176 false errors in 15 s, against 10 without a fix. Admitting higher counts also before the reply has not been tested.

## Tests

`K149_link_fails_with_enoent.py` shows the bug, and `K149_remote_link_after_unlink.py` the fault of the first version.
