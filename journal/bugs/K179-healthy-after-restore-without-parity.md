# K179: healthy after restore without parity

## Found by

A model-run test of the admin commands.

## Symptom

A node of ten is retired while a tree is in the trash, whose segments then lack a column. After `trash restore`, `wait-healthy` succeeds at once, because the status still counts those segments as trash. Two failed nodes then make the restored files unreadable.

## Cause

The status has the counts of each shard's last survey, which omit the trash that cannot be rebuilt.

## Fix

If a shard reports such trash and no degraded segment, `wait-healthy` reads its segments itself. `trash restore` waits until the status agrees with them, because the safety checks of other commands use it. A segment that leaves the trash makes the survey of a large table outdated, as damage does.

## Tests

The `K179` scenario.
