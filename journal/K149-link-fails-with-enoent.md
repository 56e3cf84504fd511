# K149: `link` of an existing file failed with `ENOENT`

## Found by

A model-run test of the clients.

## Symptom

On one mount, up to 5% of the links failed while other processes removed their own links to the file and one called `stat`.

## Cause

The kernel applied a reply that already had the lower link count. `fuse_entry_unlinked` then decremented it again, to 0, and `vfs_link` refuses such an inode. The count was also too low if the kernel had ignored the replies with another mount's links.

## Fix

Before a removal or replacement of one of several links, the mount reads the kernel's count back, and refreshes it until it is at least 2. Until the caller has released the inode's lock, the kernel is made to ignore only the replies with a count of 1. `stat` still returns those.

## Failed attempts

The first version made the kernel ignore all attributes until 5 s after a removal. It then missed other mounts' links, and reached 0 more often (K221, which the fault test found). A second version admitted higher counts after the reply, and gave 54 to 176 false errors in 15 s on two mounts, against 10 without a fix.

## Cost

Two loopback calls and up to four reads of the attributes for each such removal. At a load average above 200, the scenarios completed 30 to 50% fewer links. The fix has no effect on a lazily unmounted mount.

## Tests

The `K149` scenarios, and `permissions::deletion_is_notified_after_removal_of_hard_links`.
