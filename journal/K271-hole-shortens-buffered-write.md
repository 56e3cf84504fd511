# K271: hole shortens buffered write

## Found by

A model-run test of the mount.

## Symptom

A hole that another mount punches at the end of a buffered write shortens the file.

## Fix

None. The bug is open.

## Tests

The `K271` scenario, an expected failure.
