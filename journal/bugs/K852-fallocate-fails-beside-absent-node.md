# K852: `fallocate` failed with `ENOSPC` beside an absent node

## Found by

An independent model-run review of 31aac77e.

## Symptom

With one of 12 nodes down at 79%, `fallocate` of 60% of the available bytes failed at once. No release had this.

## Cause

[Backed credit](../backed-credit.md) subtracts the capacity of absent nodes from what a shard grants. The same number decided when a reservation above one segment is refused.

## Fix

Such a reservation is refused and granted by the space that exists once all nodes are back.

Letting it wait for the node was rejected by reasoning: the other shards leave the bytes of a waiting request unused, so it would stop their writers for the whole outage.

## Cost

The writes into such a reservation can wait for the node ([K415](K415-credit-for-absent-nodes.md)).

## Tests

`tests/regressions/run -m K852`.
