# K149: `link` of an existing file failed with `ENOENT`

## Found by

A model-run test of the clients.

## Symptom

On one mount, up to 5% of the links failed while other processes removed their own links to the file and one called `stat`.

## Cause

The kernel applied a reply that already had the lower link count. `fuse_entry_unlinked` then decremented it again, to 0, and `vfs_link` refuses such an inode.

## Fix

From the request that removes or replaces one of several names until 5 s after its reply, the mount invalidates the file's attributes before each reply to `LOOKUP` or `GETATTR`. The caller still gets that reply, but the kernel keeps its own count. The exceptions are the replies that apply a lower size, other permissions or a higher count than the removals leave.

## Failed attempts

The first version also hid another mount's new link, so the next removal led to 0 again.

## Cost

One notification for each such reply.

## Tests

The two `K149_*.py` scenarios.
