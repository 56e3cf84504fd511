# K62: the trash was purged without need

## Found by

Model-run tests of the trash, and a model-run review of the code.

## Symptom

A wall clock that was 25 hours ahead for 3 s emptied the trash.

## Cause

The shard's leader computed the expiry from its wall clock alone.

## Fix

`ExpiryClock` follows the monotonic clock across a forward step, until the step has lasted for the retention. A new leader has no earlier reading, so it expires nothing
for 1/24 of the retention.

## Cost

Items can outlive the retention: by an hour after an election, and by up to the retention after a lasting step. They still yield to space and to `trash purge`.

## Tests

`tests/regressions/run -k K62_`, and `forward_step_expires_nothing_early`.
