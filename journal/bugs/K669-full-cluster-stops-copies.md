# K669: a full cluster stopped replacing its metadata copies

## Found by

An independent model-run test of the operator's tools.

## Symptom

With a period of 10 s, groups got no new copy for 60 s, and `metadata copy` failed.

## Cause

A copy took a zone like a writer, before the previous copy was freed. Writers leave no such zone.

## Fix

A copy that replaces one on the same node may take the zones of rebuilds, and the previous copy is freed before the next group's is written.

## Cost

One more scan of the zone headers, which are cached, for each copy. On a full cluster, a node's first copy of a group still needs an ordinary zone, because it would never return a reserved one.

## Tests

`tests/regressions/run -m K669`.
