# `maintenance on` ignored a hung drive

## Found by

A model-run test of the operator's tools.

## Symptom

With one node in maintenance and a hung drive that `status` listed, a second node was permitted. With both stopped, all 6 files returned `EIO`.

## Cause

The check knew only the faults in the map, where a hung drive appears after `drive_timeout`.

## Fix

It also counts each other node that reports a hung or failed drive which the map still shows as readable.

## Cost

None.

## Tests

`maintenance_counts_hung_drive_of_another_node`.
