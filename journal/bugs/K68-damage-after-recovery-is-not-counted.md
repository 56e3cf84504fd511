# K68: after a recovery, `status` counted no damage

## Found by
A model-run test of the operator's procedures, on drives of 8,192 zones.

## Symptom
`fsck` listed 10 unreadable files and 50 inconsistencies, while all of the counters of `status` were 0.

## Cause
The restored table named zones that had been reset. Only the next reconciliation noticed, up to an hour later.

## Fix
The recovery compares the table with the zone headers ([K10](K10-recovery-erases-data.md)), and marks the missing columns as damaged before the shard starts.

## Cost
That of K10.

## Tests
The regression scenario `K68`.
