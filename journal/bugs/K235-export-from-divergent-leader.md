# K235: a divergent leader answers an export

## Found by

A model-run test of the operator's procedures.

## Symptom

A shard had two divergent replicas. An export right after a restart held their state. After a recovery from it, 268 of 763 files returned wrong bytes.

## Cause

`export_state` did not require that the leader is verified.

## Fix

A leader that is not verified answers `NotLeader`, which the caller retries. Copies use the same function.

## Cost

After a restart, exports and copies wait for the group's comparison.

## Test

`divergent_leader_refuses_exports_after_a_restart` in `crates/sim/tests/simulator/divergent_replicas.rs`.
