# K84: a shard elected no leader after three voters changed their addresses

## Found by

A model-run test of the operator's tools.

## Symptom

All nodes were up, and two shards had no leader.

## Cause

Replicas used only the addresses in their membership, which only a leader updates.

## Fix

Addresses come from the cluster map, and for the map's own group from the seeds' answers. An answer of another node at a voter's address counts as silence, not as a blank drive.

## Cost

None.

## Tests

`tests/regressions/run -m K84` and `voters_of_the_map_find_their_new_addresses_through_the_seeds`.
