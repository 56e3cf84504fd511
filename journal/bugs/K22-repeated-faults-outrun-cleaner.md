# K22: repeated faults outrun the cleaner

## Found by

The checkpoint benchmark with repeated double faults, on an aged cluster.

## Symptom

Checkpoints got slower from fault to fault, up to 10.9 s. On twelve nodes at 85% full, a checkpoint without a fault takes 3 to 5 s instead of 1.2 s after some faults.

## Cause

Probably [the cleaner's throughput](../stranded-zones.md): each fault leaves segments with unwritten tails or fewer columns, which take the zones that the next checkpoint needs.

## Why it stays open

One attempt failed, and was undone. It cleaned urgent victims even without a deficit, and allowed twice the copies that the reserve holds. The slowest checkpoint between faults took 12.0, 5.6 and 4.4 s in three runs
of the scenario, and 6.0, 4.8 and 4.1 s without the change. The machine was overloaded in all runs.

Continuing a segment on a rebuilt column would avoid the tails. That was not tried.

## Test

The scenario `K22`, which is expected to fail in some runs. It shows the slow checkpoints after a fault, but not their steady rise.
