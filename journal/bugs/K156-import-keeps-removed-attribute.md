# K156: a repeated import kept a removed extended attribute

## Found by

A model-run test of the operator's tools.

## Symptom

The file counted as unchanged.

## Cause

The comparison only required the source's attributes to be present.

## Fix

The sets must be equal. A directory is merged, as by `cp -a` and `tar -x`, so it keeps its further attributes.

## Cost

One more request for each unchanged file without extended attributes.

## Tests

The regression scenario `K156`.
