# K421: a job's readers missed their pace in the first 10 s

## Found by

The runs on [the full topology](../time-breakdown.md), each of which was invalid for it. An [earlier change](../read-overload.md#a-jobs-start-k421) had raised the first 10 s from 50% to 80%.

## Symptom

With 1,408 mounts on an aged cluster, the readers got 75% to 80% of their pace in the first 10 s, and 100% overall. Every window of 10 s that began in the first 5 s missed the guard.
So the readers were still losing time at 5 to 10 s, which a stall at the start does not explain.

## Cause

In these experiments, only an aged cluster shows it. That cluster is small and its cleaner is busier, so the same cause at full size is an inference from the similar timing of the deficit. Three loads meet:

- Each reader fills a window of 4 s at once. On real processes, the mounts requested 4.1, 2.0, 1.5 and 1.4 times their pace in the first four seconds.
- The benchmark's readers close their first files early, so that they do not stay in phase. The unread windows add a quarter to the bytes of the first 13 s.
- The cleaner has a sixfold weight within a budget, which saves up 2.25 s of each drive. Only an urgent read suspended that weight, and a read that is late is not urgent.

So once a drive's reads were late, the cleaner competed with a weight of 144 against their 64. The first checkpoint and its verification follow at 5 s.

## Wrong guesses

| Guess | Experiment, with one reader on each mount | Worst 10 s |
|---|---|---|
| Handshakes, path lookups, FUSE, or the benchmark's accounting | 7321e86e on real processes: `model-small` at scale 256, 45% full, not aged, 90 mounts, on a host with a load of 80 | 99.9% |
| Handshakes exceed the 100 ms of a probe, so that nodes count as slow | The same with round trips of 30 ms, and a load of 130 | 99.4% |
| The size of the cluster | Simulator: 12 x 23 drives, 206 mounts, 8% full | 100% |
| Readers at offset 0 of files that were written together share drives | Simulator: 10 x 6 drives chosen at random, interleaved files | 100% |
| The drives' load alone | The same at 1.3, 1.55 and 1.75 times the pace, with drives 78% to 91% busy | 99.9%, 98.4%, 89% to 91% |

## Fix

The cleaner's weight is suspended while a prefetch is late (b5df1abd). The window of a paced stream starts at 1 s, and grows by a fifth of its age to 4 s (4bff1de1).

The figures are from `shinglefs-sim main-job --nodes 10 --drives-per-node 3 --shards 1 --mounts 1 --background-mounts 22 --fill 80 --age 100 --round-trip-ms 6 --read-size 32768 --seed 3`,
changed to match the benchmark: corpus files of 4 MiB, written in calls of 1 MiB, and a first checkpoint at 5 s. One aged cluster continued with two different delays for each variant.

| Variant | Worst 10 s | p99 | Longest read |
|---|---|---|---|
| 25603602 | 70%, 80% | 1.8, 1.5 s | 7.8, 8.2 s |
| Only the growing window | 82%, 89% | 1.3, 1.1 s | 9.2, 7.1 s |
| Only no weight while any read is late | 99.1%, 99.6% | 0.74, 0.66 s | 3.4, 3.6 s |
| Both | 99.9%, 99.9% | 0.50, 0.57 s | 1.3, 2.3 s |
| **4bff1de1**, aged anew, three runs. Only late prefetches count, and it has other changes to reads and space | 99.9% in each | 0.31 to 0.58 s | 1.1 to 1.5 s |

Without a cleaner, at 1.75 times the pace, three runs each:

| Variant | Worst 10 s | Assessment |
|---|---|---|
| 25603602 | 88.8% to 91.1% | |
| **The growing window** | 91.7% to 92.5% | |
| It starts at 0.5 s, and grows by 0.15 | 93.4% to 93.9% | Leaves 1.25 s of slack for a checkpoint at 5 s |
| The growing window, and 1 s instead of 2 s for streams that are not paced | 94.0% to 94.8% | Halves the window of a restore on busy drives, and gained nothing on the aged cluster |
| At least 60 ms of slack for each cell of distance (one run, other seed) | 97.5%, against 90.2% | The restore took 6.3 instead of 3.9 s |

[At full size](../full-size-runs.md#the-readers-start), mounts that had been used before got 96% in three runs. New mounts got 83% and 90.0%, so the bug remains for them.

## Cost

The cleaner loses its weight on a drive whose readers are behind. That small cluster has no writable segment, so its checkpoint waits for the cleaner: 2.3 and 2.6 s, against 0.9 and 1.7 s while the readers starved.
A stream has less slack in its first 15 s.

## Tests

`window_of_a_paced_stream_grows_with_its_age`. The aged cluster takes two minutes to simulate, so no test has it.
