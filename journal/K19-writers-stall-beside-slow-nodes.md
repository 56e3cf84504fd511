# Writers stall beside two slow or flapping nodes

## Found by

The simulator's liveness seeds, and a model-run review that repeated it on real processes.

## Symptom

At 85 to 90% full, `close` takes over 5 s.

## Cause

The live data does not fit on the healthy nodes, so the empty zones [collect on the faulty ones](stranded-zones.md). Writers waited for a whole new segment, although other streams
of their shard had unwritten tails. Only one column at a time moved to a faulty drive. Several seeds come close to the limit, so any change of timing changes which of them fail.

## Partial fix

A mount [shares those tails](K17-early-enospc-with-node-down.md) at once, and up to four columns move to a drive at a time.

| Build | Failing seeds among 5, 9, 12, 28, 33, 38, 45 and 49, one run each |
|---|---|
| Before | 12, 38 |
| Shared tails | 9, 38 |
| Also concurrent moves | 38 |

## Cost

Data of different lifetimes shares segments during a fault.

## Why it stays open

Seed 38 is 90% full on twelve nodes, of which one is paused 83% of the time and one takes 258 ms for a command. Most victims there free fewer zones on the healthy nodes than
their copies take. So the writers advance at the rate at which the faulty nodes accept columns, and four moves at once did not raise that enough.

## Tests

`no_call_stalls_beside_slow_nodes_while_the_cleaner_runs`, and the scenario `K19`, which is expected to fail in some runs.
