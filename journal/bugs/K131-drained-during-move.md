# `drain --wait` returned while a column was moving to the node

## Found by

A model-run test of the operator's tools.

## Symptom

"node 5 is drained" came 5 s before a rebalancing move to it committed. Stopping the node then degraded the segment.

## Cause

A shard accepted a draining destination, and the command saw only committed columns.

## Fix

A shard commits no move and no new segment to a draining drive. It reports a map version only once the commits that began before it have ended, and the command waits for that report from every shard.

## Cost

A move to a drive whose drain has begun is discarded.

## Tests

The regression scenario `K131`.
