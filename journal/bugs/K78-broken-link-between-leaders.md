# One broken link between two leaders stops transactions or all writes

## Found by

A model-run test of the metadata service under network faults.

## Symptom

A rename between two shards blocked until their leaders' link returned. Without a link between a shard's leader and the map leader, writes stopped on all shards.

## Cause

Only the methods of the `client` role were relayed, because a relay calls its target with the `node` role.

## Fix

Each role has its own relay method, which forwards only the methods of that role. So every call but Raft's is relayed, and `status` names the link. A node without a map uses its seeds as relays.

## Cost

A broken link delays its first call by 0.6 s, and makes `status` `degraded`.

## Tests

The two `K78` scenarios, `broken_links` in the simulator, and `relay::only_a_node_has_the_methods_of_nodes_relayed` in `rpc`.
