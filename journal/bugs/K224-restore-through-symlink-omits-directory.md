# K224: a restore through a symbolic link omits a removed directory

## Found by

A model-run test of earlier fixes.

## Symptom

After `rm -rf run` and a new `run/checkpoints`, `trash restore latest/checkpoints` through a symbolic link exited with 0, without naming the removed checkpoints.

## Cause

The search for an earlier directory followed only the ancestors of the path as it was typed.

## Fix

It follows those of the resolved path too.

## Tests

The `K224` scenario.
