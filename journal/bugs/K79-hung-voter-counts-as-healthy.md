# K79: a voter with a hung drive counted as healthy

## Found by

A model-run test of the metadata service.

## Symptom

The voter was never replaced, and `maintenance on` permitted a stop that ended the quorum.

## Cause

openraft answers a heartbeat without waiting for later entries, and every answer counted.

## Fix

Each reply states how long the drive has stalled. From the term timeout on, that time counts as silence: for `status`, replacement, learners and zone resets.

## Cost

None.

## Tests

`tests/regressions/run -m K79` and `follower_with_a_hung_drive_is_unhealthy_and_is_replaced`.
