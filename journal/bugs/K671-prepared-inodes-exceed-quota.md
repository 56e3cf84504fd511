# K671: concurrent creations on other shards exceeded an inode quota

## Found by

An independent model-run test of access control.

## Symptom

`tree clone` of 1,000 directories left up to 814 in a tree with a limit of 100.

## Cause

An intent was checked against the quota, but its inode counted only once it was finished. So all concurrent intents passed.

## Fix

From rules V8 on, the inodes of all intents count against the shard's allotment, and the leader keeps that much of it. An intent can abort, so it only makes a creation wait: `EDQUOT` still follows from the committed usage.

## Cost

A creation under an inode limit visits the shard's intents. The fix takes effect with `upgrade finalize`.

## Tests

`tests/regressions/run -m K671`.
