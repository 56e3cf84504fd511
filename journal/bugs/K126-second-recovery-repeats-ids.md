# K126: a second recovery issued the same inode ids

## Found by
A model-run test of the operator's procedures, which recovered twice from one export.

## Symptom
Two directories got the same inode id.

## Cause
The first recovery left no trace of its term outside the metadata drives, so the second chose the same term.

## Fix
A recovery ends by replacing the copies, whose headers hold the new term. The map's `min_terms` count as a trace too.

## Cost
The time of `metadata copy`. A failure of that step is a warning.

## Tests
The regression scenario `K126`.
