# K136: the replay of an older log refused a link

## Found by

A model's review of the fix of K27, with an upgrade on real processes.

## Symptom

After an upgrade from 2004859 to 15e23cc, linked `O_TMPFILE` files were gone, and 19 of 20 later files had another file's bytes.

## Cause

The fix of K75 checks a link against the inode quota, and did so for commands of every rules version. No stored log had such a link.

## Fix

The check starts with `V3`. A log that 15e23cc has replayed wrongly is not repaired.

## Cost

None.

## Tests

`logged_link_above_an_inode_quota_keeps_the_result_of_its_release`.
