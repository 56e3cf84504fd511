# K75: quotas refused falsely, were exceeded, or lost files

## Found by

Model-run tests of tenants and of the operator's tools.

## Symptom

1. `EDQUOT` directly after a deletion on another shard.
2. A small change on another shard never counted.
3. `EDQUOT` for the overwrite of a fragmented range.
4. `O_TMPFILE` and `linkat` exceeded an inode limit.
5. A file of a removed tree counted for no tree, although it had a link in one. After a recovery, neither did parts of a tree.

## Cause

1. The shard refused by the usage of its last exchange.
2. It did not commit a change below 1/16 of the headroom.
3. The mount read one page of extents, and took the rest for a hole.
4. The link or write with which a file starts to count did not check that usage.
5. Tree ids only rose, and each directory was scanned once.

## Fix

1. The first refusal of a creation, link, commit or write makes all shards exchange their usage. Only the second is final.
2. Every change is committed.
3. The mount reads pages until the write fits or the range ends.
4. Both check it.
5. Each shard scans its directories again after a removal, a recovery and the upgrade. A file ranks its trees by the ones that remain.

A file still counts for a tree in which it no longer has a link, while that tree has its quota, and cannot be linked in the other. No index leads from a file to its directories.

## Cost

An `EDQUOT` takes a request to each shard, and waits while one has no leader. A shard logs up to ten more entries per second. A rescan reads all entries in quota trees.

## Tests

The simulator's `quotas` tests, and the six regression scenarios.
