# K168: scrub did not read a metadata copy's zone header

## Found by

A model-run test of the operator's tools.

## Symptom

It reported no damage, and the copy was gone after the next restart.

## Cause

It used the header in memory.

## Fix

It reads each header from its drive.

## Cost

None.

## Tests

The regression scenario `K168`.
