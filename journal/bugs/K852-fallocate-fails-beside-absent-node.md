# K852: `fallocate` failed with `ENOSPC` beside an absent node

## Found by

An independent model-run review of 31aac77e.

## Symptom

With one of 12 nodes down at 79%, `fallocate` of 60% of the available bytes failed at once. No release had this.

## Cause

[Backed credit](../backed-credit.md) subtracts the capacity of absent nodes from what a shard grants. The same number decided when a reservation above one segment is refused.

## Failed attempt

It is open. d8758560 had the change below, together with those for K852 to K854, and was undone: with it, reserved writes stalled for 120 s in seed 2 of `accepted_and_reserved_bytes_commit_after_random_calls_at_a_limit`. The cause was not traced, so the change may only have moved the timing.

Such a reservation is refused and granted by the space that exists once all nodes are back.

Letting it wait for the node was rejected by reasoning: the other shards leave the bytes of a waiting request unused, so it would stop their writers for the whole outage.

## Its cost

The writes into such a reservation can wait for the node ([K415](K415-credit-for-absent-nodes.md)).

## Tests

`tests/regressions/run -m K852`, marked.
