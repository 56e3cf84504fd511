# K294: a recovery hung if most nodes and most seeds were destroyed

## Found by

A model-run review of the fix for K237.

## Symptom

Three nodes of seven survived, one of them among the five seeds. `metadata recover --accept-loss` restored the groups and then hung without a message. 5349e9c recovered.

## Cause

The restored leader of the map had received no map since its start, so it waited for half of the nodes or seeds, as a replaced voter must.

## Fix

A process in which a recovery has restored the map counts as having had one. After its next restart it waits as any other.

## Tests

`recovery/does_not_wait_for_destroyed_seeds`.
