# K291: a restarted map leader that reached few nodes never handed over

## Found by

A model-run test of a lead about the fix for [K225](K225-restarted-nodes-join-old-cluster-map.md).

## Symptom

After a restart of twelve nodes, the map's leader reached its voters but no other node. The other voters reached all nodes, yet the cluster still served nothing after 60 s.

## Cause

The leader waited for half of the nodes without a timeout. No node relays a call before it has a map.

## Fix

After 15 s it hands over to the next voter that has no map either, and so waits by the same rule. The timeout doubles with each handover of a process,
because replaced voters that wait for days must not reach the term of the recovery.

## Tests

`voters/map_leader_reaches_all_nodes_after_restart`. Since the [confirmation of nodes](../node-confirmation.md) replaced that wait, no leader exists before a majority has started, so the scenario cut off two fixed voters and could miss the leader.
It now restarts a second time with a bare majority, cuts off the elected leader, and then starts the other nodes.
