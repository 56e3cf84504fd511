# K212: scrub succeeds beside a down node

## Found by

A model-run test of the admin commands.

## Symptom

`scrub --wait` exited with 0, although it had not read the drives of a node that was down.

## Cause

The skipped node caused only a warning.

## Fix

The command scrubs the other nodes, prints the result, and then fails.

## Tests

The `K212` scenario.
