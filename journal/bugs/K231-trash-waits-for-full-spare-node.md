# K231: the trash blocked a drain or a repair if the only spare node was full

## Found by

A model-run test of the project's history, on real processes.

## Symptom

On eleven nodes, of which one had half the size, `drain --wait` made no progress while the trash was kept. With a dead node instead, `status` stayed `degraded`.

## Cause

Repair and `DrainRule` counted a node as a destination whatever its space. The cleaner does not copy the trash, and the other nodes had enough zones, so the trash did not yield either.

## Fix

For the trash, a node is a destination only while it has a zone outside its reserve. Otherwise the segment stays behind, as [without a spare node](K12-failure-destroys-trash.md).

## Cost

Such a segment keeps one parity column less until a node has space.

## Tests

The scenario `K231`.
