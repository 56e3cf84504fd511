# K228: an export from a deposed leader lacks acknowledged changes

## Found by

A model-run review of `export_state`, and a model-run test of the operator's procedures.

## Symptom

A shard's leader was cut off from its peers, and its successor acknowledged a change. An export that started in the next 2 s succeeded without that change. A recovery from it lost more than its plan stated.

## Cause

`export_state` only checked that the replica considered itself the leader. Copies use the same function.

## Fix

It confirms the leadership like every other read, by the lease or a round of heartbeats.

## Tests

The `K228` scenario.
