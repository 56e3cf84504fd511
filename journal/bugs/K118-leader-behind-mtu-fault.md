# A leader whose port drops large packets stalls all readers

## Found by

A model-run test of checkpoints under network faults.

## Symptom

Listings and reads blocked for as long as the fault lasted, while `status` was `healthy`.

## Cause

All messages that tested a node or a path fitted into one small packet.

## Fix

The callback of [K95](K95-unreachable-leader.md) carries 10 KB in each direction, as does the ping that ends the use of a relay.

## Cost

Included in that of K95.

## Tests

The `K118` scenario, and `broken_links::unreachable_leader_*` in the simulator.
