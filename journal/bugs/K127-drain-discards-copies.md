# K127: a drain discarded metadata copies

## Found by
A model-run test of the operator's procedures, which drained and removed the three holders of a shard's copies.

## Symptom
The cluster was healthy, but the shard had no copy until the next period.

## Cause
Copies were replaced only periodically.

## Fix
A node with a copy on a draining drive asks the new holders to make theirs, and retries until they have. They fetch the current map first.

## Cost
`drain --wait` also waits for those copies.

## Tests
The regression scenario `K127`.
