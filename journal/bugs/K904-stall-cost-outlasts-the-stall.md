# K904: large writes did not resume after all drives had stalled

## Found by

An independent model-run test of the changes for speed. No release had it.

## Symptom

All data drives stalled for 22 s. In some runs, the next write of 2 MiB was still pending 40 s later, while `status` said `healthy`. Small writes continued.

## Cause

A stalled drive reports its stall as the time of one block, so that it is listed as slow. With most drives stalled, that became the median, from which the allocator estimates when a bulk segment's drives start its backlog (10e50be8). It stored that as an instant, minutes ahead with zones of 1 MiB.

When the median fell again, the limit for a grant fell with it, but the instant stayed. Such a segment took no stripe, and still counted as supply and kept its drives. So the writes stopped if each active segment had had a grant between the drives' recovery and their next reports.

## Fix

A segment stores its delay with the time for a block from which it was computed. The delay shrinks in proportion to the current time for a block, and never grows.

Limiting the median to a second for each cell was rejected: a backlog of 32 cells would still delay its successor for half a minute. No other use of the median stores a result.

## Cost

None.

## Tests

`grants_resume_when_the_drives_report_their_usual_cost_again` draws the costs, the drives and the backlogs, and fails without the fix.

The finder's script stayed pending in three of six runs before the fix, and in none of six after it. Three scenarios were tried and not kept, because none of their 11 runs failed without the fix. With all drives stalled, the grants must fall into a fraction of a second. With two of three stalled, a further segment on the recovered drives serves the writer.
