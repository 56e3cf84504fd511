# K304: the drain of a dead node reports no columns (open)

## Found by

A model-run test of the operator's procedures, on real processes.

## Symptom

The map's leader dies. `drain` of that node says that it moves 0 columns, although it has 7. The drain rebuilds them nevertheless.

## Cause

`count_drained_columns` sums the drives' reports, and a new leader has none of a dead node.

## Why it stays open

No fix has been tried.

## Test

The scenario `K304`, an expected failure.
