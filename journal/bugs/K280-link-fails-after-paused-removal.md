# K280: `link` failed with `ENOENT` after a paused removal

## Found by

One failure of `names/link_succeeds_beside_remote_unlinks` at a load average of 330, and a model-run test that paused the mount.

## Symptom

After a mount was paused during the `unlink` of one link, `link` of another name of that file failed with `ENOENT`: 3 times in 26 pauses.

## Cause

The fix of [K149](K149-link-fails-with-enoent.md) raises the kernel's link count before a removal. Three timeouts let the removal proceed without that, so the count reached 0: 500 ms for the update, 2 s for the lookup of the loopback directory, and 5 s for the record that a name has several links.

## Fix

The first timeout exists for a deadlock that needs the eviction of the loopback directory. The mount now counts that directory's lookups, and gives up after 5 polls at which the kernel lacks it, or after 300 in all. Polls are 100 ms apart, and a pause or an outage counts as one. A failed lookup leads to a refresh of the count. A name stays recorded until at least 4,096 others follow it.

A recorded name can be outdated, so two removals can concern one inode at once. They are now counted, so that one does not end the protection of the other.

## Cost

The removal of one of several links can wait for the shard of the mount's root.

## Tests

`names/link_succeeds_after_paused_removal`.
