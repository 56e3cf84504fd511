# K302: three voters stay in one rack

## Found by

A model-run test of rack outages, on real processes.

## Symptom

On 15 nodes in five racks, a shard has three voters in one rack, after a long outage of other racks or after the nodes got their labels. Nothing moves, and the cluster is `healthy`. An outage of that rack then stops the shard.

## Cause

Racks only ranked the destinations of a voter that had to move anyway. `choose_eviction` moved voters only to even the replica counts.

## Fix

The balancer first evicts a follower from a rack with over two voters of its group, if each affected group has a spare node in a rack with room. `status` still does not report the time until that move.

A model-run review of this fix found in the code that a spare node at its replica limit refuses the voter, so the eviction would repeat without end. That was not shown on real processes. Both kinds of eviction now need a destination below its limit.

On real processes, that review saw balancing put a third voter into a rack, and voters still moved after 240 s with 13 shards. The leader counted each eviction as a failure of the node, and that count overrides the order by racks. It now counts only unreachable voters and failed learners. The case on real processes was not repeated after this change.

## Tests

The scenarios `K302`, `evicted_node_is_preferred_to_a_third_voter_in_a_rack` and `rack_eviction_needs_a_spare_node_below_its_replica_limit`.
