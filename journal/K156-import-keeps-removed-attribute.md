# K156: a repeated import kept a removed extended attribute

## Found by

A model-run test of the operator's tools.

## Symptom

The file counted as unchanged.

## Cause

The comparison only required the source's attributes to be present.

## Fix

The sets must be equal.

## Cost

One more request for each unchanged file without extended attributes.

## Tests

The regression scenario `K156`.
