# K102: calls take over 5 s beside two slow or flapping nodes

## Found by

`fault-test run --seed 8417 slow-nodes`, on a cluster that is 45% full.

## Symptom

A read, `fdatasync` or `close` takes 5 to 11 s in some runs, more often on a loaded host.

## Cause

Several waits add up, and each is below the limit. In one run a `close` took 6.5 s beside a node that was paused every 4.3 s: it waited 2 s for busy segments, its shard's leader stepped down,
and no segment was writable, because a copy had lost its worker.

## Why it stays open

Two changes were built, and neither met the limit. The slowest calls of their runs took 5.79 s and 5.03 s.

- While nothing was writable, a drive that delayed any stream was avoided by the cleaner's copies too.
- A copy hedged a column that took 40 times as long as the others, before its usual delay.

## Test

The scenario `K102`, which is expected to fail in some runs.
