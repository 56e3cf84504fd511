# K304: the drain of a dead node reports no columns

## Found by

A model-run test of the operator's procedures, on real processes.

## Symptom

The map's leader dies. `drain` of that node says that it moves 0 columns, although it has 7. The drain rebuilds them nevertheless.

## Cause

`count_drained_columns` sums the drives' reports, and a new leader has none of a dead node.

## Fix

If one of the drained drives has no report, `drain` counts their columns in the shards first. If a shard fails or takes over 10 s, it prints `an unknown number of columns` and drains nevertheless.

## Test

The scenario `K304`.
