# K696: `metadata recover` failed for 90 s after a sealed file was read

## Found by

An independent model-run test of the operator's tools.

## Symptom

The repair of the namespace timed out, although the mount had been unmounted.

## Cause

A repair recalls the lease of the sealed inodes. That lease outlasts its holder's silence until the session has ended, and only an unseal checked for that.

## Fix

Repairs and unseals wait through one function.

## Tests

`recovery/recovery_times_out_after_sealed_read`.
