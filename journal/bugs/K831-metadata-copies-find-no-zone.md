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

None yet.

## Tests

None.
