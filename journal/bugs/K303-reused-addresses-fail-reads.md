# K303: reads fail after nodes exchange addresses

## Found by

A model-run test of address changes, on real processes.

## Symptom

Three nodes restart with each other's addresses. Reads return `EIO` within 2.3 s, instead of retrying for 15 s.

## Cause

Until a mount has the new map, it calls nodes that lack the drives. They answer `DriveFailed`, which the reader took as final.

## Fix

A read that lacks columns retries after `DriveFailed`, as after a timeout, unless the map shows the drive as lost.

## Cost

With three drives that have really failed, `EIO` comes once the map shows that, or after 15 s.

## Test

The scenario `K303`.
