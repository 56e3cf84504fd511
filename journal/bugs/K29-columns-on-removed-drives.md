# K29: columns on a removed drive were never rebuilt

## Found by
A model-run test of the operator's procedures, which retired a node between a copy and a recovery.

## Symptom
11 segments waited without end "for their nodes to return". Two node failures then made 21 of 30 files unreadable.

## Cause
A drive that the map lacks counted as down, and never became overdue.

## Fix
The planner counts such a drive as lost, which also covers a restored map that lacks a failed drive. Its zone tasks are dropped.
Most such columns now need no rebuild, because the recovery finds their new zones ([K10](K10-recovery-erases-data.md)).

## Cost
A planner whose map is older than a new drive may rebuild a column needlessly.

## Tests
`columns_of_a_removed_drive_are_rebuilt` in the simulator; the regression scenario `K29`.
