# K739: drains destroyed the data of a preserved state

## Found by

Two independent model-run tests, of the core and of the operator's tools.

## Symptom

Three nodes were drained and removed beside a divergent replica. After `metadata recover --preserved`, the files that had been deleted since the divergence gave `EIO`.

## Cause

The zones of freed segments are kept by postponing their resets. They are in no segment, so a drain neither moved them nor waited for them.

## Fix

A shard refuses to report a draining drive as unused while it postpones such a reset there. So `drain --wait` and `remove` fail, and name the divergence. Moving those zones would not help, because the preserved state has their old locations.

## Tests

`recovery/drain_keeps_data_of_preserved_state`.
