# K160: a cluster whose nodes all had new addresses never started

## Found by

A model's review of an earlier fix, with a test on real processes.

## Symptom

The map leader refused every node as a duplicate of its old address.

## Cause

A new address is accepted once the old one is silent, and silence counted only after an accepted heartbeat.

## Fix

A refused heartbeat also shows that the leader hears other nodes.

## Cost

None.

## Tests

The regression scenario `K160`.
