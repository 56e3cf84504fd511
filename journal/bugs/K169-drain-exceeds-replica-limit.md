# K169: a drain whose voters did not fit never ended

## Found by

A model-run test of the operator's tools.

## Symptom

With 40 shards on six small metadata drives, 25 voters stayed on the drained node.

## Cause

Only `create` and `set-shards` checked the replica limits.

## Fix

The drain of a running node compares the sum of the limits with the replica count, without lost nodes and failed or hung metadata drives. The check of those commands, by the smallest drive, refused drains that fit.

## Cost

None.

## Tests

The regression scenarios `K169`.
