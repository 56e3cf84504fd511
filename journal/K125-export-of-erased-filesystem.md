# K125: an export of an erased filesystem outranked live replicas

## Found by
A model-run test of the operator's procedures, which formatted and created a cluster twice.

## Symptom
`--from` an export of the first filesystem overwrote two current replicas, and 20 of 20 files were lost.

## Cause
The cluster id survives `format` and `create`, and sources were compared only by log position.

## Fix
Drive ids do not survive them. An export is refused if its map names none of the present data drives, while any replica or copy exists. That also works for exports of earlier releases.

## Cost
An export without a readable `cluster-map` file is not checked.

## Tests
The regression scenario `K125`.
