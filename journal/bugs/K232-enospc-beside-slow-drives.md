# K232: writes fail with ENOSPC beside two very slow drives

## Found by

A model-run test of the project's history, on real processes.

## Symptom

On ten nodes at 86% full, two drives became 100 times slower. Overwrites stopped, and failed with `ENOSPC` after 62 s.

## Cause

Each copy needs the slow drives. Its queued appends exceed their timeout of 15 s, so its destination is given up, and the cleaner's reserve is then in unfinished segments.

## Partial fix

Beside a faulty node, [slow progress](K18-full-cluster-loses-its-reserves.md) causes `ENOSPC` no earlier than no progress does. The error now comes after 116 s.

## Why it stays open

A fix was built: an append to a slow drive of a running node had 120 s, a copy's write had 600 s, and running copies deferred `ENOSPC` for as long.
No append and no write failed any more, but no overwrite completed in 210 s either, against eight without the change. That replaced an error by a hang, so it was dropped.

## Test

The scenario `K232`, which is expected to fail in some runs.
