# K236: changed addresses keep a restarted map leader from serving

## Found by

A model-run test of the fix of K225, which causes it.

## Symptom

Seven of 12 nodes, none a voter of the map, got new addresses while the cluster was stopped. The voters kept their `seeds`. All nodes started, and the cluster stayed unavailable. Five changed addresses did no harm.

## Cause

`wait_for_accepting_nodes` called only the addresses in its `seeds` and its map. The heartbeats with the new addresses failed until it returned.

## Fix

The leader also announced itself to the senders of those heartbeats.

## Regression (open)

The confirmation of each node by a majority has replaced that wait. It counts a node only at its recorded address or at a seed, because a certificate proves a role and no node id.
Otherwise one holder of a revoked certificate could answer for a majority, and keep an isolated node from learning of the revocation. So half of the nodes can change their addresses at once only together with `seeds`.
An unaided start needs certificates that name their node.

## Test

`tests/regressions/scenarios/voters/map_leader_serves_after_changed_addresses.py`.
