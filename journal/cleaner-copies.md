# What bounds the cleaner's copies

## Problem

Beside another user's unpaced load at 85% full, the writable segments fall to zero (K22, K420, K510). The cleaner used a small part of the drives' time where it may use 27%.
The first guess was that [each step of a copy waits for the busiest of 18 drives](cleaner-throughput.md#beside-unpaced-random-reads), so that more reads and writes in flight would multiply its speed. **That guess was wrong.**

## Setting

All figures are from the simulator, on stored aged clusters of zeros with one shard, 84% full, 128 zones per drive, and a checkpoint every 15 s. **None was repeated on real processes.**
Each figure is one run of 45 to 140 s with 15 to 60 large victims, so a difference under 10% is noise.

| Cluster | Drives | Cleaning tasks; if urgent | Target of writable segments |
|---|---|---|---|
| Small | 20 x 3 | 3; 6, which is `model-small`'s number for each drive | 22 |
| Large | 20 x 6 | 6; 12 | 45 |

6bae4cd4 has the designs that main lacks, and 0b2b25a4 a switch for each change that it has. `IMAGE` names the stored cluster.

```sh
IMAGE=aged SETTLE=10 TASKS=0.5 shinglefs-sim main-job --nodes 20 --drives-per-node 3 --zones-per-drive 128 --shards 1 --mounts 2 \
  --background-mounts 3 --fill 84 --age 100 --read-size 32768 --checkpoints 4 --interval 15 --competitor samples
```

## Roofline

A copied byte is read once and written 1.25 times, which takes 2.9 s of drive time for each MB at this scale. With seeks and flushes, the cleaner takes 3.3 to 3.8 s.
If each of 60 drives gave it 27%, it would copy 4.7 MB/s. Beside `--competitor samples` it copied 2.0 to 2.8 MB/s, with three tasks as with six.

**The busiest drives already give it their 27%.** In the run with tripled churn, the first had a job of the cleaner queued for 94% of the time and served the cleaner for 25%. The median drive had one for 26%, and served it for 14%.
A column takes about 5 s at that share, and each copy has 18 of the 60 drives. So nearly every copy needs a saturated drive, and several queue there. More requests in flight only lengthen that queue.

## Where the writable segments went

They went into open tails, and not into garbage. Beside `--competitor samples,writes`, six tasks had 17 to 28 open survivor segments, of which about a third was written.
In 45 s, such a segment became impaired 83 times, always through a suspicion and never through a stall. Most came from mounts, whose probes found a busy drive slow. Each time, further segments were opened to cover the reservations again.

## Changes

| Change | Load | Before | After |
|---|---|---|---|
| A survivor segment ignores the suspicions of other streams (0e712a27) | Small, `samples,writes`, seeds 0 to 2 | At most 20, 24 and 28 open survivor segments | 9, 10 and 13 |
| A copy hedges a trailing column after 10 s instead of 2 s (4c3b9f8a), added to the first | The same | 9, 10 and 13; 15 hedges of copies with seed 0 | 8, 8 and 9; none. Seed 0 also had a longer stall timeout |
| Urgent victims that are at most a quarter live may double the tasks (a6a55f04), added to both | The same, seeds 0 to 2 | The victims' garbage and tails came to 10.6, 15.4 and 13.7 MB/s | 18.6, 16.8 and 17.2 MB/s |
| | With the [headroom](fair-sharing.md), seeds 3 to 5 | 8.1, 6.6 and 10.2 MB/s; a mean checkpoint of 1.55 s | 8.5, 9.0 and 10.2 MB/s; 1.29 s |
| A window borrows half of its node's unused memory (09d88779) | Large, six tasks on five workers with four shares each, as on nodes with 23 drives; seeds 1 and 2 | 4.65 and 4.86 MB/s copied | 5.27 and 5.43 MB/s |

The first three together, on the small cluster:

| Load | Figure | Before | After |
|---|---|---|---|
| `samples` and doubled churn, seeds 1 and 2 | Writable segments at the end | 8 and 6 | 13 and 11 |
| | Readers' worst 10 s | 99% and 85% | 93% and 96% |
| | Slowest restore | 5.2 and 11.4 s | 5.0 and 4.2 s |
| | Copied | 2.09 and 1.90 MB/s | 1.96 and 2.05 MB/s |
| `--all-faults`, eight checkpoints, seeds 1 and 2 | Slowest checkpoint | 1.58 and 2.34 s | 1.25 and 1.75 s |
| | Writable segments at the end | 4 and 4 | 6 and 0 |
| | Readers' worst 10 s | 68% and 69% | 74% and 44% |
| | Copied | 2.73 and 2.25 MB/s | 3.08 and 2.37 MB/s |

## Cost

**Beside unpaced writes, the competitor gets the gain, and the job is somewhat slower.** These runs have all four changes and the headroom of 6b43c657, with `samples,writes` and seeds 3 to 7.
They precede that day's changes of the read path. The first checkpoint of each starts before any headroom exists.

| Figure | Before | After |
|---|---|---|
| The competitor's writes | 1.3 to 1.8 MB/s | 1.8 to 2.7 MB/s |
| Copied | 1.3 to 2.8 MB/s | 1.4 to 2.4 MB/s |
| The first checkpoint | 1.4 to 2.9 s | 1.9 to 3.9 s |
| The other 21: mean; worst | 1.05; 2.36 s | 1.26; 2.66 s |
| Slowest restore | 2.7 to 3.7 s | 3.3 to 11.1 s |
| Readers' p99; worst 10 s | 0.6 to 1.3 s; 65% to 79% | 0.7 to 1.5 s; 68% to 80% |

The drives serve more of the competitor's writes. It is a guess that the surplus survivor tails also were a reserve that checkpoints borrowed. The changes stay, because those tails took half of the target under paced loads too.
The copied bytes for each written byte did not rise in these runs. `bench churn` was not repeated.

## Attempts without a sufficient gain

| Attempt | Result |
|---|---|
| A pipeline without a barrier: all reads that fit two windows are in flight, and each stripe is written at once | One copy on the small cluster: 0.98 and 0.98 MB/s alone, and 0.65 and 0.65 MB/s beside `samples`. With tripled churn, all hedges rose from 29 to 136, and open survivor segments from 14 to 23 |
| The same on the large cluster, with a quarter, half and all of a node's memory | From 4.58, 5.52 and 5.42 MB/s to 4.81, 5.59 and 6.31 MB/s. Only the last is above the noise, and it is one run. Worth another attempt on drives that are not saturated |
| The pipeline, with a victim's long-lived and other extents copied at once | From 2.04 to 2.15 MB/s with four tasks beside `samples`. The readers' worst 10 s fell from 96% to 87% |
| And destinations that avoid drives with a load above 0.8 | 2.25 MB/s, on nodes with three drives |
| The pipeline, and the cleaner's higher weight against users without an allowance for urgent reads | From 2.76 to 2.56 MB/s. The readers fell from 96% to 88% of their pace |

## What stands in the way

The cleaner copies at half of its roofline, because all copies share the few saturated drives. Each drive must take as many columns as are freed on it, so writes cannot avoid those drives for long.
Not built: reading any eight of a dense victim's ten columns, which would free a saturated drive of the cleaner's reads; and choosing victims by their drives' queues, which the planner does not know.

## Tests

`placement::survivor_segment_is_replaced_only_after_a_copy_has_found_its_drive_faulty` and `hedge_of_a_mount_borrows_no_survivor_tail_on_its_faulty_drive` fail without their changes.
So do the [tests](test-strictness.md#tests-against-the-removal-of-a-fix) of the later hedges, the short copies and the borrowing.
