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

## Two causes

On `model-small` with 128 zones, [all survivors shared one generation](../cleaner-throughput.md#generations), which doubles the copies.

Each fault also leaves open bulk segments that overlap their replacements, and so take no further stripe. They ranked as young garbage. Now they are urgent victims while space is scarce.
The figures are from [one shard's share in the simulator](../cleaner-throughput.md#one-shards-share-in-the-simulator), with `--all-faults`: one run each, in which every second checkpoint has a killed or paused node and one further fault.

| Variant | Writable segments after each checkpoint, of 43 to 46 | Open bulk segments at the end | Slowest checkpoint |
|---|---|---|---|
| Without the faster copies, stopped early | 34, 21, 26, 19 | 14 | 1.18 s |
| With them | 34, 22, 25, 17, 28, 13, 13, 6 | 29 | 1.12 s |
| And those victims, and a limit of 50% for sparse segments | 34, 25, 30, 21, 28, 17, 27, 21, 28, 20, 22, 22 | 8 | 1.15 s |

The count no longer falls, but stays near half of the target, where the cleaner doubles its copies. Twelve intervals do not show that it holds for hours.

## Long runs on real processes

Both had `bench checkpoint --profile model-small --scale 256 --zones-per-drive 128 --checkpoints 200` with two faults of all kinds in every second checkpoint, from seed 1, on a newly aged cluster.
The host was overloaded by builds and tests. The first run had 8 cores of its own, and the second a higher priority. Both were stopped early, so neither has the final verification or the readers' figures.

| Code | Checkpoints | Above 1.5 s | Median; worst | Writable segments, of about 42 |
|---|---|---|---|---|
| 3efab005 | 59 | 31, from the 26th on | The worst took 40.9 s, nearly all of it for space | 0 at the end |
| 88db1097, aged by b6193d1d | 120 | 4, all with faults | 0.76 s; 2.28 s | Mostly 10 to 30, and 0 in five samples of about 120 |

In the second run, no slowest rank of those four waited for space. Each had a fault of the shard's or the map's leader, and waited about 1.5 s for drives. **The target, 200 checkpoints within 1.5 s, is missed.**
That build had the longer delay of sustained writers, which [was reverted](../fair-sharing.md#space).

## A third cause

Each suspicion of a drive [opened further survivor segments](../cleaner-copies.md#where-the-writable-segments-went), whose tails took half of the target. Without those, the simulator keeps 11 to 13 of 22 segments writable
beside random reads, instead of 6 to 8. With repeated faults the count still falls to 6 or 0, so the bug stays open.

## Test

The scenario `K22`, which is expected to fail in some runs. It shows the slow checkpoints after a fault, but not their steady rise.
