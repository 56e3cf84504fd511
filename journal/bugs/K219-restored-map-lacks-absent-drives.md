# K219: the cleaner gives up columns on drives that a restored map lacks

## Found by

A model-run test of the operator's procedures.

## Symptom

Columns moved to drives that were added after the source of a recovery, and were absent during it. The cleaner marked their bytes as lost, and the returning drives reset the zones.

## Cause

A restored shard waited only for the drives in the cluster map.

## Fix

A restored map cannot show that it lists all drives. So once the map has been restored, a shard never gives up the bytes of a segment from before its own restore.

## Cost

Such a segment with undecodable bytes keeps its zones until those bytes are deleted or overwritten.

## Tests

The `K219` scenario.
