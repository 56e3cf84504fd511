# K302: three voters stay in one rack

## Found by

A model-run test of rack outages, on real processes.

## Symptom

On 15 nodes in five racks, a shard has three voters in one rack, after a long outage of other racks or after the nodes got their labels. Nothing moves, and the cluster is `healthy`. An outage of that rack then stops the shard.

## Cause

Racks only ranked the destinations of a voter that had to move anyway. `choose_eviction` moved voters only to even the replica counts.

## Fix

The balancer first evicts a follower from a rack with over two voters of its group, if each affected group has a spare node in a rack with room. `status` still does not report the time until that move.

## Tests

The scenarios `K302`.
