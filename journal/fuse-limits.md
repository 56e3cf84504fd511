# Which wrong answers are limits of FUSE

## Problem

Seventeen ids were proposed as limits of FUSE. One counts as such only if the kernel sends no request that could fix the call, and none that the mount could refuse without failing ordinary programs.
Each proof in [bugs/](bugs/) was checked against that rule. The named functions were read in Debian's Linux 6.12.124. Those of K105 and the `fusermount3` of K112 were not read again.

## Verdicts

| Id | Verdict | Evidence | Why no refusal |
|---|---|---|---|
| [K1](bugs/K1-rwf-append-overwrites.md) | Limit, for an append over zeros or after its own truncation | `fuse_write_flags` adds only the flags for synchronous writes, so an unknown `RWF_APPEND` is a `pwrite` at the kernel's size | Other such writes get `EINTR`. These two are how ranks write and rewrite one file |
| K1 | Fixed, for an append that is still buffered or being checked | Another mount's append recalls its lease, which lasts from `check_range` to the write | |
| [K4](bugs/K4-append-is-split.md) | Fixed. The proposal was wrong. A limit on a detached mount without a [private mount](private-mount.md) | No request ends a call, but the inode's lock spans it, and a mount with a path to its file can wait for that lock | Any append of 256 bytes can be a part |
| [K6](bugs/K6-stale-parent-directory.md) | Limit | `getcwd` calls `prepend_path` under the RCU lock, and no operation of the filesystem | No request |
| [K42](bugs/K42-read-after-dropped-writes.md) | Limit | `fuse_getattr` passes no file. The answer is the committed size, and the writer's `write`, `fsync` and `close` fail | It would fail every reader's `fstat`, and the permission check of each new `open` |
| [K43](bugs/K43-failed-asynchronous-write-truncates.md) | Limit | `fuse_do_truncate` sets `ATTR_SIZE` and `ATTR_FILE`. `ftruncate` adds the times, but `update_mtime` drops them, so both requests are equal | Handles that are known to be direct get `ESTALE`. On the others, it would fail `ftruncate(0)` of a new file that another host has written (K13) |
| [K51](bugs/K51-permission-checks-use-old-attributes.md) | Limit, and a clean error | `fuse_do_setattr` calls `setattr_prepare` before its request | It is one, and changes nothing |
| [K63](bugs/K63-locked-read-returns-zeros.md) | Fixed for known readers; a limit for unknown ones on a detached mount without a private mount | No notification lowers a size, and only a known caller's `/proc/PID/fd` reaches the file | A detached mount cannot read the kernel's size. So `EIO` would also hit a plain `open` and `read` after a rewrite, as in a container whose host has unmounted |
| K63 | A stall, for the truncations | No byte is wrong | |
| [K65](bugs/K65-two-mounts-win-one-rename.md) | Limit | `vfs_rename` returns 0 for one inode, after two lookups that equal those of an `open`. A FIFO is opened without a request | `ESTALE` for that lookup would fail the `open` of a moved FIFO |
| [K73](bugs/K73-false-estale.md) | Limit, and a clean error | `do_open` clears `acc_mode` after a `CREATE`, whose request has at most one supplementary group | It is one, and changes nothing |
| [K98](bugs/K98-calls-that-do-not-wait.md) | Limit | Only virtiofs sets `sync_fs`. The offset after an append is the kernel's size plus the reply's length | No request, or that of every append |
| [K105](bugs/K105-lookup-during-directory-rename.md) | Limit, and a clean error | `getcwd` tests `d_unlinked` | It is one, and changes nothing |
| [K112](bugs/K112-remount-uncovers-local-directory.md) | Limit | Without root, nothing can mount over or move a mount. The calls in between go to the local filesystem | A mode cannot close the directory, because `fusermount3` requires write access to it |
| [K174](bugs/K174-append-group-stalls.md) | Fixed, as K4 | No call waits for a record's next part | |
| [K183](bugs/K183-root-without-capabilities.md) | Limit | `vfs_listxattr` checks no capability, and the request has none. Values stay hidden | Root's backups would fail, or silently lack those attributes |
| [K194](bugs/K194-moved-directory-gives-estale.md) | Limit, and a clean error. Its second `flock` is K404 | `__d_unalias` returns `ESTALE` if a `trylock` fails, and tells the mount nothing | It is one, and changes nothing |
| [K279](bugs/K279-setxattr-on-removed-directory-is-stale.md) | Fixed for descriptors; refused otherwise | `OPENDIR` takes a handle on the shard | |
| [K402](bugs/K402-umount-returns-before-commit.md) | Fixed for `umount`; a limit for `umount2` | `fuse_conn_destroy` sends `DESTROY` only for `fuseblk` and virtiofs | No request |
| [K404](bugs/K404-directory-lock-is-local.md) | Limit | `fuse_dir_operations` has no `flock` and no `lock`, so `flock` calls `locks_lock_file_wait`. `locks/directory_flock_excludes_other_mounts.py` shows it | No request. The `OPENDIR` before it is that of every listing |

## Mounting as `fuseblk`

That type gets `SYNCFS` on newer kernels, and `DESTROY` on all. A minimal FUSE server that delayed both replies by 1 s gave these results on Linux 7.3:

| | `fuse` | `fuseblk` on a loop device |
|---|---|---|
| `syncfs` | 0.1 ms, no request | 1.0 s |
| `umount2` | 4.5 ms, no request | 1.0 s |
| Type and source in `mountinfo` | `fuse.SUBTYPE`, as configured | `fuseblk.SUBTYPE`, `/dev/loop0` |
| Device | 0:65 | 7:0 |

So it would fix K98's `syncfs` and K402 for root on such kernels. It was not built into the mount, because each of these breaks a release:

- The documented helper `umount.fuse.shinglefs`, and the `tree` commands of 7321e86e, depend on the type.
- A worker of 7321e86e finds the `abort` file by the minor number alone. After a rollback, it could abort the FUSE mount whose minor number is that of the loop device.
- The last unmount waits for `DESTROY`, so that of a paused mount, or of one between two workers, would hang.

FUSE 7.47 sends `SYNCFS` without any of these, and the mount asks for it. No kernel with it has been run.
