# K402: `umount` returned before stores were committed

## Found by

A model-run audit.

## Symptom

A program unmapped 8 MiB without `msync`, and `umount` returned 0. Killing the mount's process then lost half of the stores, or all of them while the nodes were paused.

## Cause

The mount commits after its connection has ended. In Linux 6.12.124, `fuse_sync_fs` returns early during an unmount, `RELEASE` is a background request, and `fuse_conn_destroy` sends `DESTROY` only for `fuseblk` and virtiofs.

## Fix

A `getxattr` of `system.shinglefs.commit` writes back all mappings and commits all files. The helper `umount.fuse.shinglefs` sends it, and refuses the unmount after a timeout.

The first version had only that helper, and plain `umount` never ran it: libmount 2.38 takes the type `fuse` from `statfs`, and reads the subtype only if that call fails, or with `-c`, `-l` or `-f`.
So the mount commits before it answers the `STATFS` of the program `umount`, which also works where no helper is installed. If that fails, libmount goes on to the helper.

| Option | Why not |
|---|---|
| Commit before the reply to each write-back | Before Linux 6.16 nothing waits for that reply. Every invalidation of a dirty page would wait for the cluster |
| Mount as `fuseblk`, which gets `DESTROY` | It needs root and a loop device, which the documented container lacks, and changes the type in `/proc/mounts`. `DESTROY` cannot refuse the unmount. See the [prototype](../fuse-limits.md#mounting-as-fuseblk) |
| Hold a descriptor of the mount while stores are uncommitted, so that `umount2` gives `EBUSY` | `RELEASE` follows `munmap` asynchronously, so `fusermount3 -u` after a finished job would fail at random. Not built |
| Install the helper as `umount.fuse` | It would run for every FUSE filesystem of the host |

## What remains

A direct `umount2`, as by `fusermount3 -u`, sends no request. Nor can the mount recognize the `STATFS` of an `umount` outside its pid namespace. The process then commits for up to 20 s, as before; see [fuse-limits.md](../fuse-limits.md).

## Cost

One read of `/proc` for each `statfs` of the mount's root. With uncommitted stores and no cluster, `umount` fails after 40 s, or 20 s with `-c`.

## Tests

The `K402` scenarios, of which `mounts/umount2_commits_stores` is marked.
