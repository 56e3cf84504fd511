# K100: a late voter stayed unhealthy

## Found by

Model-run tests of K3.

## Symptom

After the faults of [K3](K3-timeout-undoes-a-rename.md), a shard stayed at four healthy voters in three of five runs.

## Cause

Inferred, not traced: the late voter held a vote and committed entries that conflicted with those of the leader elected without it, which Raft does not repair.

## Fix

That leader is no longer elected. After a recovery, late voters delete their replicas.

## Cost

None beyond that of K3.

## Tests

The first two Rust tests of K3 end by requiring five healthy voters.
