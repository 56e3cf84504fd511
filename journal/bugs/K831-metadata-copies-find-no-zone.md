# K831: metadata copies find no zone on nodes with few empty ones

## Found by

The logs of the [runs at full size](../full-size-runs.md) of 285d0a61.

## Symptom

At 85%, holders of all 16 shards logged `cannot copy the metadata`, because a drive "has no empty zone outside its reserve": 128 times in 26 minutes. Retries succeeded for most shards.
The root's shard kept a copy of 58 minutes, although a new one had been due for 28. `status` showed the cluster as healthy.

## Cause

By reasoning: a copy is written to one node before the previous one is deleted, and nothing makes room for it. A shard's snapshot had 160 to 270 MB, which is as many zones of the scale model, and the cleaner keeps about 85 writable on each node.
The model does not scale metadata. In the deployment, a full shard needs at most 24 zones, so mostly clusters with small zones or few drives on a node are affected.

## Fix

A copy no longer needs its own size in empty zones. If it does not fit beside its predecessor, it borrows the cleaner's reserve, or else overwrites the predecessor while the other holders keep theirs. [copy-space.md](../copy-space.md) has the options.

## Cost

Such a copy is downloaded twice, because the first download measures it. During an overwrite, the group has one complete copy less. Before protocol version 10, two holders can overwrite at once, and only the most recent copy is certain to remain.

## What remains

Nothing frees zones for a copy. A first one, or the growth since the last, must fit its node's empty zones. Letting the retries collect them was built, and stopped writes and rebuilds ([K862](K862-oversized-copy-keeps-free-space.md)).

## Tests

The simulator's `metadata_copies`. Without the fix, `full_holders_replace_their_copies_periodically_and_one_at_a_time` fails. `copies_grow_on_a_full_cluster` is the expected failure for the rest. The fix has not run at full size.
