# K737: `maintenance on` left two nodes with a writable drive

## Found by

An independent model-run test of the operator's tools.

## Symptom

After the drains of the only drives of two of five nodes, `maintenance on` accepted a third node, and writes waited.

## Cause

No check counted the nodes with a writable drive.

## Fix

The check of [K731](K731-maintenance-stops-majority.md) also refuses a maintenance or a drain that lowers their number below three.

## Cost

None.

## Tests

`administration/maintenance_keeps_three_writable_nodes`.
