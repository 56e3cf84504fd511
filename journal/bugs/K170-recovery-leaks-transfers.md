# K170: a recovery of many shards never got past its plan

## Found by

A model-run test of the operator's tools.

## Symptom

With one node as the source of 64 shards, every attempt failed at that node's limit of transfers. With 32 shards the documented two commands did.

## Cause

A reader stopped at an archive's last record, so the sender kept each transfer for 5 minutes.

## Fix

The reader also fetches the end of the stream.

## Cost

None.

## Tests

The regression scenario `K170`.
