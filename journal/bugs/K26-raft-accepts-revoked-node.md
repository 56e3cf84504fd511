# K26: a revoked node completed a quorum

## Found by
A documented limit, which a model-run test reproduced on real processes.

## Symptom
After a restart, two valid voters of five elected a leader with the vote of a revoked node.

## Cause
That of [K54](K54-restart-forgets-revocations.md).

## Fix
That of K54. The stored serials apply to the connections that a node opens too.

## Cost
A revoked voter counts as a silent one after a restart, until it is replaced.

## Tests
The regression scenario `K26`.
