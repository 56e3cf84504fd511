# K225: restarted nodes join the cluster map from before a recovery

## Found by

A model-run test of the operator's procedures.

## Symptom

After a recovery and a stop of the whole cluster, the nodes that had been named as destroyed started with most others, but before the restored voters. A mount saw a rename undone, and a file that it had fsynced later disappeared.

## Cause

A node without a restored replica knew of the restore only from the map in its memory.

## Fix

Every node stores the minimum term of the map's group on its metadata drive. It follows no leader of an earlier term, and an earlier replica does not start once its poll of the seeds returns that term. A later recovery chooses a term above it, and `create` refuses such a node.

The term deletes no replica, because a node may have it from an earlier filesystem with the same cluster id.

Old voters that started before all other nodes still served the old state. So a leader of the map that has had no map since its start now waits until half of the nodes, or half of its seeds, accept its term.
Shards do not serve without a map. A refusal only fails to count, so a node of an earlier filesystem cannot stop the cluster.

## What stays open

Old voters still serve in two cases.

- Their processes never restarted, as after a pause or a partition. Every shard would need a lease from half of the nodes.
- Half of the nodes have missed the recovery. A recovery may run on any three nodes, and the others cannot distinguish it from an outage of those three. So no rule excludes it unless every such outage blocks a restart.

That lease was tried and undone. Each node renewed it every second, and refused the shards' requests 3 s after the last renewal. A node with a later minimum term of the map did not count.
`destroyed_nodes_resume_alone` then passed in its one run, as did five scenarios with broken links or unreachable leaders. But with 11 of 21 nodes down, none of them a voter, `mknod` was still blocked after 20 s.
Every node also called every other one each second, and an overload that delays those calls would stop all shards without any fault. A recovery of only a shard was not covered.

## Cost

A new record on the metadata drives. If the map's leader restarts while most nodes are down, the map and `status` wait for them, or until they are deleted from `seeds`.

## Tests

The `K225` scenarios, of which `destroyed_nodes_resume_alone` is expected to fail, and `min_map_term_survives_reclamation_and_crashes`.

## Settled

The rules above were replaced by [one confirmation lease](../node-confirmation.md), which closes the open cases. All scenarios are strict.
