# K232: writes fail with ENOSPC beside two very slow drives

## Found by

A model-run test of the project's history, on real processes.

## Symptom

On ten nodes at 86% full, two drives became 100 times slower. Overwrites stopped, and failed with `ENOSPC` after 62 s.

## Cause

Each copy needs the slow drives. Its queued appends exceed their timeout of 15 s, so its destination is given up, and the cleaner's reserve is then in unfinished segments.

## First attempts

Beside a faulty node, [slow progress](K18-full-cluster-loses-its-reserves.md) causes `ENOSPC` no earlier than no progress does. The error now comes after 116 s.

A second fix was built: an append to a slow drive of a running node had 120 s, a copy's write had 600 s, and running copies deferred `ENOSPC` for as long.
No append and no write failed any more, but no overwrite completed in 210 s either, against eight without the change. That replaced an error by a hang, so it was dropped.

## Fix

[No timeout causes `ENOSPC`](../enospc.md) any more. The writers wait, and `status` says that the cleaner depends on slow drives.

Excluding those drives from the cleaner's destinations was rejected: at 6+2, the other eight nodes hold only 60% of the capacity.

## What stays open

The wait is long. Two runs completed two and five overwrites in the 150 s of the fault, and the first logged 78 appends that timed out. The slow drives limit the rate in any design, but each timeout also wastes a destination.
The next thing to try is one stripe in flight per slow drive for all copies together, so that no append queues for 15 s.

With [backed credit](../backed-credit.md), one run completed 21 overwrites in the fault, but 20 of them within 17 s, between stalls of 52 and 72 s. That bounds the wait of accepted bytes, and leaves the cleaner as slow as before.

No design avoids waits here. Each segment of ten nodes at 86% needs both slow drives, and a victim frees about a seventh of what its copy writes. The writers therefore get about 1/700 of the drives' normal rate.

## Tests

The scenario `K232`, which is marked for a stall of 30 s, and also checks the status and the recovery. Also `allocator::admission`.
