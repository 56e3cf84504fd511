# K149: `link` of an existing file failed with `ENOENT`

## Found by

A model-run test of the clients.

## Symptom

On one mount, up to 5% of the links failed while other processes removed their own links to the file and one called `stat`.

## Cause

The kernel applied a reply that already had the lower link count. `fuse_entry_unlinked` then decremented it again, to 0, and `vfs_link` refuses such an inode. The count was also too low if the kernel had ignored the replies with another mount's links.

## Fix

Before a removal or replacement of one of several links, the mount reads the kernel's count back, and refreshes it until it is at least 2. Until the caller has released the directory's lock, the kernel is made to ignore only the replies with a count of 1. `stat` still returns those.

## Failed attempts

The first version made the kernel ignore all attributes until 5 s after a removal. It then missed other mounts' links, and reached 0 more often (K221, which the fault test found). A second version admitted higher counts after the reply, and gave 54 to 176 false errors in 15 s on two mounts, against 10 without a fix.

A model-run review found two faults in the third version. It waited for the caller with a loopback call, which made a following `umount` fail with `EBUSY`; a notification now does that. And it always refreshed all attributes, which stalled for 0.5 s after another mount's truncation; it now first only reads the count.

## Cost

Two loopback calls and two notifications for each such removal. A lazily unmounted mount cannot refresh the count.

## Tests

The `K149` scenarios, and `permissions::deletion_is_notified_after_removal_of_hard_links`.
