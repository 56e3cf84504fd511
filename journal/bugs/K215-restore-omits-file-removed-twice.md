# K215: a restore omits a file whose name was removed twice

## Found by

A model-run test of the admin commands.

## Symptom

`trash restore --all` returned the later of two files with one name, and exited with 0. The earlier one then expired unnoticed.

## Cause

Only an earlier directory of a restored name was reported.

## Fix

An earlier file of the same deletion is named too, unless it was empty, and the command exits with 1. `--as` restores it.

## Tests

The `K215` scenario.
