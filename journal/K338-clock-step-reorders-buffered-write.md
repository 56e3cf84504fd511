# K338: after a clock step, a buffered write replaced a later one

## Found by

A model-run check of recorded histories. c6e99a02 has it.

## Symptom

One mount buffered a write. Another overwrote that range and called `fsync`. If either wall clock stepped by 2 s meanwhile, the file held the earlier bytes, and no call failed.

## Cause

Wall times order two writes that were buffered at once. The leader converts them with the offsets of the last keep-alives, which are wrong for a write on the other side of a step.

## Fix

Each error is bounded so that the committed write appears no earlier than it was. The order of the commits, which needs no wall clock, then decides.

- A mount compares its clock with that of its last keep-alive. It adds a backward step to the times that it sends, and a forward step to those that it receives.
- For 10 s after a reported step, the leader uses the offset that gives the later time.

Steps below 100 ms are within the error of the offsets.

## Cost

For 10 s after a step, of two writes that were buffered at once, the earlier one can stay.

## Tests

`K338_clock_step_reorders_buffered_write`, whose four cases fail without the fix.
