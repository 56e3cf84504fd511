# K216: a recovery's plan omits absent data drives

## Found by

A model-run test of the admin commands.

## Symptom

The plan named failed metadata drives, but no absent data drive, which can hold a later copy than the chosen source.

## Cause

The survey did not compare the drives that answered with the cluster map.

## Fix

The plan states their number and their nodes.

## Tests

The `K216` scenario.
