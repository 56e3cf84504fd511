# K701: 600 threads defeat a share's weight

## Found by

An independent model-run test of limits.

## Symptom

Two users with the weights 400 and 100 read random blocks with 60 and 600 threads. Their rates had a ratio of 0.86 instead of 4.

## Cause

It is not confirmed.

## Fix

It is open, and no fix was tried.

## Tests

`administration/many_threads_defeat_share_weight`, which is marked.
