# K736: the trash made `metadata copy` fail on an empty cluster

## Found by

An independent model-run test of the operator's tools.

## Symptom

With nothing used, `metadata copy` and `drain --wait` failed with "has no empty zone outside its reserve".

## Cause

A copy needs a zone on its own node. The trash releases segments only when the cluster as a whole lacks writable ones.

## Fix

While bytes are available, any copy may take the zones of rebuilds, as one that [replaces another](K669-full-cluster-stops-copies.md) always may.

## Cost

That node's reserve is smaller until its next segments are freed.

## Tests

`tests/regressions/run -m K736`.
