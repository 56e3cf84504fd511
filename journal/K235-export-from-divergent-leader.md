# K235: a divergent leader answers an export

## Found by

A model-run test of the operator's procedures.

## Symptom

A shard had two divergent replicas. An export right after a restart held their state. After a recovery from it, 268 of 763 files returned wrong bytes.

## Cause

`export_state` does not require that the leader is verified.

## Why it stays open

No fix has been tested, and no test shows the bug.
