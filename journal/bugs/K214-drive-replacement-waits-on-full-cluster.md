# K214: a drive replacement waits forever on a full cluster

## Found by

A model-run test of the admin commands.

## Symptom

The procedures for drives, nodes and restarts never got past `wait-healthy` on a full cluster.

## Cause

They need the redundancy, but the command also waits for free space.

## Fix

They use the new `wait-healthy --ignore-space`. Without it, the command still agrees with `status`.

## Tests

The `K214` scenario, which takes the command from the procedure.
