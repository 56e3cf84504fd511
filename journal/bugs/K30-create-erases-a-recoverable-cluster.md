# K30: `create` erased a recoverable cluster

## Found by
A model-run test of the operator's procedures, which replaced all metadata drives and followed the advice of `status`.

## Symptom
`status` suggested `create`, which started an empty filesystem. Its shards reset the old zones as orphans, so 20 of 20 files were unreadable after a later recovery.

## Cause
`create` looked only for replicas and a map. The advice was the same for every cluster without a map leader.

## Fix
`create` refuses if any data drive has a used zone. The zone table answers that without I/O. The advice names `metadata recover` for such a cluster.

## Cost
Reusing the drives of an earlier filesystem needs `format --force` for the data drives too.

## Tests
`files_survive_the_loss_of_all_metadata_drives` end to end; the regression scenario `K30`.
