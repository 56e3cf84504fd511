# `scrub --wait` succeeded for a scrub that a restart had ended

## Found by

A model-run test of the operator's tools.

## Symptom

"Verified 0 B" and exit status 0, with a corrupt block on the node.

## Cause

The command detected a restart only by a falling byte count, which cannot fall below zero. The zones of a drive that failed during the scrub were skipped silently too.

## Fix

The status has a random id of the process and a count of skipped zones. The command fails if either changes.

## Cost

None.

## Tests

The regression scenario `K69`.
