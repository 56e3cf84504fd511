# K340: voters moved without end after a node had returned

## Found by

A model-run test of node failures, on real processes of 676ce60a. c6e99a02 was balanced after four moves.

## Symptom

A node was down beyond the grace period, lost its voters and returned. One group then moved a voter between two other nodes every 12 s, each time with a copy of its shard. The returned node got no replica.

## Cause

A leader counts a failure for the node of an unreachable voter, and tries that node last for the rest of its term. The balancer expects an evicted voter to move to the node with the fewest replicas, so it evicted again.
Before the fix of [K302](K302-voters-stay-in-one-rack.md), each eviction raised a count too, which ended the loop.

## Fix

For a drain or an eviction, only the learners count that have failed since one last caught up. The replacement of a lost or unreachable voter still uses all counts of the term.

## A second trigger

A model-run test of ff41aed8 found another trigger, which c6e99a02 has too. If the node with the fewest replicas is up but a shard's leader cannot reach it, that shard moves a voter between two other nodes about every 14 s.
`Replacer::create_member` takes the next spare node when it cannot create a replica, so the balancer evicts again.

An evicted voter now moves only to a node with at least two replicas fewer, or out of a rack with over two voters. Each move thus lowers the imbalance, whichever node accepts it, so the moves end.
The eviction stays pending while the link is broken, and the balancer starts no other one meanwhile.

## Tests

`tests/regressions/run -m K340`, `eviction_moves_a_voter_to_a_node_that_has_returned` and `eviction_waits_for_a_node_with_fewer_replicas`.
