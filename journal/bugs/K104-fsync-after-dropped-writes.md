# K104: `fsync` succeeded after dropped writes

## Found by

A model-run test of the mount.

## Symptom

`program >> log && sync log` succeeded with the record missing.

## Cause

The error ended with the last handle, and only the discarded result of a `close` had it.

## Fix

The record of dropped writes notes how they were reported. An `fsync` through a handle without a write fails once if no write or `fsync` has returned the error.

## Cost

None.

## Tests

`dropped_writes` in the simulator, and the regression scenario of K104.
