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

## Tests

The scenarios `K302`, and `rack_eviction_needs_a_spare_node_below_its_replica_limit`.
