# K360: a node panicked while it stopped

## Found by

A model-run check of recorded histories, once. It did not repeat in 240 further stops.

## Symptom

A panic after `SIGTERM`. Nothing was lost.

## Cause

The shutdown of the runtime cancels tasks in any order. The planner took a cancelled task for one that had panicked, and so did a mount's write buffer.

## Fix

Both ignore a cancelled task.

## Cost

None.

## Tests

`cancelled_task_causes_no_panic`, for the planner.
