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

## Larger moves

The faulty nodes accepted columns so slowly because a move waited for a write and a flush for each cell. Four moves to a drive with 77 ms for a command took 5.2 s, while 12 to 16 zones there were empty.
A move now uses the drive's largest transfer. That is 16 cells with the simulator's small zones, and two in a deployment, where the gain is thus smaller. The scenarios of K19 and K102 were not run with it.

The table has the slowest call in seconds, of one run with a limit of 20 s. A dash is below 2.5 s, and an empty cell was not run. The rows include the larger moves, but their builds differ in other commits too, and most omit the audits.

| Further change | Seed 9 | 12 | 38 | 49 | 86 | 99 | 139 | 148 |
|---|---|---|---|---|---|---|---|---|
| 3efab005, without larger moves | | | over 5 | | below 5 | over 5 | over 5 | over 5 |
| **None** | - | | 4.3 | - | 3.5 | | | |
| A writer borrows an impaired tail at once | | | 5.0 | | 9.1 | | | |
| A slow drive stays published for 3 s | | | 2.6 | | 3.5 | 3.1 | | |
| The same for four times as long as it was slow (f872bca9) | | | 2.5 | | | 6.1 | 10.9 | 8.2 |
| Only the shards remember it (fe343737) | 2.6 | 3.2 | 4.5 | - | | 4.5 | | |
| It stays published only after its second listing (0eb8ba38) | 5.6 | - | 4.9 | - | | 3.1 | | |

A moderately slow drive leaves the published list with each large batch, and the segments opened on it meanwhile are abandoned. Keeping it listed helped seed 38, but a restore in `checkpoint_faults.rs` then took 2.26 s.
Two of its reads avoided a drive for 1.5 s beside two new faults, probably one that had just recovered. The two narrower variants showed no gain. None was kept.

**Seed 38 still fails on 2123a3de**, which has the larger moves and other changes of timing. Of the 13 other seeds below 50 with 12 nodes at 85% or any size at 90%, 10 passed, and the others were stopped early.

Of the seeds 0 to 49, only 38 failed on the code of 2e468c49 (37 seeds) and 3c2f6bad (the other 13, and 38 again).

Two causes remain, on 12 nodes at 85% to 90%:

- When a fault begins, the running copies hold all empty zones, and their destinations are on the faulty nodes. They take about 4 s in seed 38, and probably longer in seed 139. Writers get nothing meanwhile. Not tried: cancelling such a copy, and resetting its destination at once.
- In seed 148 two nodes are cut off for 95% of the time, and the data does not fit on the other ten.

## Tests

`no_call_stalls_beside_slow_nodes_while_the_cleaner_runs`, and the scenario `K19`, which is expected to fail in some runs.
