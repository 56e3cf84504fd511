# Writers stall beside two slow or flapping nodes

## Found by

The simulator's liveness seeds, and a model-run review that repeated it on real processes.

## Symptom

At 85 to 90% full, `close` takes over 5 s.

## Cause

The live data does not fit on the healthy nodes, so the empty zones [collect on the faulty ones](../stranded-zones.md). Writers waited for a whole new segment, although other streams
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

With the timing of c6e99a02, all eight seeds pass, but the scenario still fails. A further attempt started up to 16 moves to a drive at once, also above the lower watermark, and was undone. The scenario failed in all three runs,
with a slowest `close` of 5.3, 6.1 and 6.6 s, against 6.3, 6.5 and 9.1 s without the change. The machine was overloaded in all runs.

## Tails on slow drives

With 409fb719, 49 of the liveness seeds 0 to 49 passed. In seed 9, the cleaner's copies had taken every zone, and waited for the slow drives. Bulk writers went on in their impaired segments, but a small flush needed a new staging segment,
and could borrow only a healthy tail. After 3 s without any segment, a writer now also borrows an impaired one.
With that and other changes of timing, seed 9 passes and seed 38 fails again, so the count is still 49 of 50.
The scenario still failed too, in one run at a load average of 94: its slowest `close` took 5.7 s. The scenario of K102 passed in one run at that load.

## Tests

`no_call_stalls_beside_slow_nodes_while_the_cleaner_runs`, and the scenario `K19`, which is expected to fail in some runs.
