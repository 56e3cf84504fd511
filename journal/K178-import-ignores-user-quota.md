# K178: import ignores user quota

## Found by

A model-run test of the admin commands.

## Symptom

`import` ignores the byte and inode limits of the files' owner, and exits with 0.

## Fix

None. The bug is open.

## Tests

The `K178` scenario, an expected failure.
