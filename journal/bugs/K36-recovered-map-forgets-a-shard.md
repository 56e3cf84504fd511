# K36: a recovered map forgot an added shard

## Found by
A model-run test of the operator's procedures: `set-shards` after the last copy, and then the loss of all metadata drives.

## Symptom
75 zones stayed in use, reconciliation failed on their drives, and 15 inode ids recurred once the shard was added again.

## Cause
The plan found shards only by replicas and copies. Reconciliation asked a shard that was not in the map.

## Fix
A restored map also gets the shards that zone headers or export files name, so they start with a raised term and reset their zones.
Reconciliation keeps the zones of an unknown shard, and continues.

## Cost
Such a recovery now needs `--allow-empty`. A shard without a trace on any answering drive stays unknown.

## Tests
The regression scenario `K36`.
