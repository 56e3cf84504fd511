# A repeated `maintenance on` made no check

## Found by

A model-run test of the operator's tools.

## Symptom

After two other nodes had failed, the repeated command said "may be stopped". Stopping the node made the cluster unavailable.

## Cause

The checks ran only if the mode changed.

## Fix

They run for every request, and count the node once. The command repeats them after the node has handed over its groups.

## Cost

One more request.

## Tests

`repeated_maintenance_is_checked_again`, and the regression scenario `K67`.
