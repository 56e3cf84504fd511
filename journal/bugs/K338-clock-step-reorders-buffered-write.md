# K338: after a clock step, a buffered write replaced a later one

## Found by

A model-run check of recorded histories. c6e99a02 has it.

## Symptom

One mount buffered a write. Another overwrote that range and called `fsync`. If either wall clock stepped by 2 s meanwhile, the file held the earlier bytes, and no call failed.

## Cause

Wall times order two writes that were buffered at once. The leader converts them with the offsets of the last keep-alives, which are wrong for a write on the other side of a step.

## Fix

A mount dates its writes by the wall clock of its last acknowledged keep-alive, and its next one reports the step. The leader converts earlier commits with the old offset.

## Why it stays open

By the source, the offset is still wrong for a commit or query that is in flight together with that keep-alive, and for a commit that two steps follow.

## Failed attempts

For 10 s after a step, the leader used whichever offset gave the later time. Of two writes that were buffered at once, the first to commit then stayed: 24 of 79 files had the earlier bytes.

## Cost

None.

## Tests

`coherence/clock_step_keeps_order_of_buffered_write`, whose four cases fail without the fix. `coherence/writes_keep_order_after_clock_step` fails with that attempt.

## Settled by range leases

The mechanism above is gone; see [range-leases.md](../range-leases.md). No wall clock orders data any more.
