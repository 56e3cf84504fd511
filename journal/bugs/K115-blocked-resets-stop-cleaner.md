# One broken link stops the cleaner and the release of trash

## Found by

A model-run test of checkpoints under network faults.

## Symptom

Writes failed with `ENOSPC` at 3% full, while a shard's leader could not reach one node that led nothing.

## Cause

The resets of that node's zones were not relayed. They stayed pending, and all shards counted them as space that was about to be free.

## Fix

That of [K78](K78-broken-link-between-leaders.md). A node that no relay reaches is down, and its resets are not counted.

## Cost

None of its own.

## Tests

The `K115` scenario, and `broken_links::zones_are_reset_on_a_node_without_a_link_to_their_shard_leader` in the simulator.
