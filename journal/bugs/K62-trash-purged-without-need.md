# K62: the trash was purged without need

## Found by

Model-run tests of the trash, and a model-run review of the code.

## Symptom

A wall clock that was 25 hours ahead for 3 s emptied the trash. And once the trash had filled the metadata drives, it kept nothing although it was empty.

## Cause

The shard's leader computed the expiry from its wall clock alone. The fill ratio came from the last snapshot, which still held the purged items.

## Fix

`ExpiryClock` follows the monotonic clock across a forward step, until the step has lasted for the retention. A new leader has no earlier reading, so it expires nothing
for 1/24 of the retention.

From a fill ratio of 0.5 on, a replica writes a snapshot when its state has shrunk by an eighth, also if it is idle.

## Cost

Items can outlive the retention: by an hour after an election, and by up to the retention after a lasting step. They still yield to space and to `trash purge`.

## Tests

`tests/regressions/run -m K62`, and `forward_step_expires_nothing_early`.
