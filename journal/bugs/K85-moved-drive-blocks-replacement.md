# K85: a moved metadata drive blocked the replacement of its voter

## Found by

A model-run test of the operator's tools.

## Symptom

`drain --wait` of the dead node never ended.

## Cause

`CreateReplica` returned the id of the dead voter, whose replica was still a member and so never deleted itself.

## Fix

A replica whose membership names another node stays out of Raft, and deletes itself once its group has a leader. It is not adopted, because the drive may be a copy of one that still runs.

## Cost

The replica is copied again. If three voters' drives move at once, the group needs `metadata recover`.

## Tests

`tests/regressions/run -m K85` and `voters_whose_drives_move_to_other_nodes_are_replaced`.
