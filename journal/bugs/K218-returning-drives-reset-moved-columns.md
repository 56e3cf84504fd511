# K218: returning drives reset moved columns

## Found by

A model-run test of the operator's procedures.

## Symptom

Columns moved after the source of a recovery. Their old and new drives were absent during it, and returned together. The new drives reset the only zones of those columns.

## Cause

The shard refused a moved column while its old drive was readable and had not yet reported the missing zone.

## Fix

Before it resets a refused column, a node has the zone in the table inspected. If that is invalid, it reports the damage and offers the column again. Without an answer it keeps the zone.

## Cost

One more request and read for each complete orphan column from before a restore.

## Tests

The `K218` scenario.
