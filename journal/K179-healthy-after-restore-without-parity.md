# K179: healthy after restore without parity

## Found by

A model-run test of the admin commands.

## Symptom

A node of ten is retired while a tree is in the trash, whose segments then lack a column. After `trash restore`, `wait-healthy` succeeds at once, because the status still counts those segments as trash. Two failed nodes then make the restored files unreadable.

## Fix

None. The bug is open.

## Tests

The `K179` scenario, an expected failure.
