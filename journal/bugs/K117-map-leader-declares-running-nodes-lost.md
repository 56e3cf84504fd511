# A partly partitioned map leader declares running nodes lost

## Found by

A model-run test of checkpoints under network faults.

## Symptom

The map leader lost its links to three nodes. After the grace period their drives left the capacity, and writes failed with `ENOSPC`.

## Cause

Heartbeats were not relayed, so liveness depended on one link.

## Fix

That of [K78](K78-broken-link-between-leaders.md), which covers heartbeats.

## Cost

None of its own.

## Tests

The `K117` scenario, and `broken_links::nodes_without_a_link_to_the_map_leader_stay_up_and_can_restart` in the simulator.
