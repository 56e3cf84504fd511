# Where the main job's time goes

## The question for many machines

One host can neither age `model-full` nor run 1,504 mounts. In the [earlier runs](cleaner-throughput.md), each machine with ranks also carried 90 other mounts, and half of the checkpoints waited for such a machine's round trips.
**With the ranks on machines of their own, which phases and waits make up a checkpoint, why do the last ranks end last, and does a valid run meet T1 and T2?**
The smallest cluster for that has 80 storage machines of 3 cores, which age 128 zones in 20 minutes, 32 of 6 cores for 1,440 mounts of readers and churn, and 16 for the ranks.

## Setting

**Scale model**: `model-full` at scale 256, with 128 zones, 16 shards and 12.5 million files, 85% full and aged by 3efab005 in 25 minutes. The commands are in [benchmarks.md](../docs/reference/benchmarks.md#several-hosts).
Round trips take 3 ms or more, traffic passes through tunnels on the machines' own cores, and processors may differ by a factor of two.

**The machines were selected against steal.** The ranks got the 16 of 36 machines of 4 cores that lost the least CPU time in a probe of 30 s, and three of the readers' machines were exchanged. That did not last:
machines that lost under 5% in the probe lost up to 81% in later checkpoints. The storage machines were not selected.

The benchmark records each rank's steps and each mount's waits. A script read every machine's CPU, network and drive counters ten times a second, and the ranks' mounts logged each stripe.

**The limit is 0.41 s.** A checkpoint is 120 GB, or 150.6 GB with parity and block trailers, and 1,840 idle drives write 200 MB/s each. A mount's link needs 0.19 s, and a node's 0.15 s.
The limit has no term for seeks, readers, or the two commits that precede and follow the transfer.

## First table: 3efab005

Run 3 had 20 checkpoints, on average 43 s apart. **It is not valid and misses T1**: the readers got 48% and 83% in their first two periods of 10 s, and at least 93% in the other 84, with a p99 of 0.78 s.
Every read and every checkpoint was verified, but not the whole dataset. The times were 1.10, 0.90, 0.90, 1.04, 0.98, 1.10, 0.99, 1.30, 1.74, 1.23, 1.08, 1.22, 2.53, **3.66**, 3.43, 2.62, 1.69, 2.47, 1.99 and 1.47 s.
From the eighth on, fewer than 200 of the target's 685 segments were writable.

| | Checkpoints 1 to 7, medians | The worst, 14 |
|---|---|---|
| **Time; as a multiple of the limit** | **0.99 s; 2.4** | **3.66 s; 8.9** |
| `create`: 50%, 90% and all of the 64 mounts have ended it, in s | 0.13, 0.16, 0.21 | 0.15, 0.24, 0.33 |
| `write` | 0.15, 0.19, 0.23 | 0.19, 0.25, 0.41 |
| `fsync` | 0.82, 0.88, 0.96 | 2.67, 3.04, 3.21 |
| `rename` | 0.87, 0.93, 0.99 | 2.89, 3.24, 3.66 |
| The same for the 512 ranks; for the 16 machines | 0.73, 0.87, 0.99; 0.90, 0.99, 0.99 | 2.02, 2.91, 3.66; 3.06, 3.31, 3.66 |
| Single calls, median and p99 in ms: `create`; `write` | 115, 173; 6, 53 | 141, 260; 12, 113 |
| `fsync`; `close` with `rename` | 538, 754; 65, 178 | 1,755, 2,840; 167, 473 |
| Until the 90%, mounts wait for: drives; commits; grants; round trips; nothing | 76%; 16%; 3%; 3%; 0% | 77%; 13%; 8%; 1%; 0% |
| Drives meanwhile: write; read; seek and flush; idle | 48%; 23%; 17%; 13% | 24%; 31%; 17%; 29% (first 1.9 s) |
| Links in use: ranks' mounts send; nodes receive | 21%; 19% | 9%; 12% |
| CPUs in use, median and highest machine: ranks; storage | 27%, 32%; 26%, 68% | 20%, 24%; 24%, 59% |
| Steal, median and highest machine: ranks; storage | 15%, 62%; 18%, 79% | 36%, 73%; 38%, 78% |
| In the tail, mounts wait for: commits; drives; round trips | 86%; 6%; 0% | 88%; 0%; 12% |
| Steal on the machine of the last rank | 56% | 73% |

**The machines mostly wait for drives, and the drives write for only half of that time.** The tail is short: 0.07 s. It is the renames of one mount, which the kernel runs in turn, at one commit each.
In 10 of the 20 checkpoints, the last rank was on the machine with the highest steal of the 16. With the ranks on their own machines, the earlier runs' checkpoints of 4 to 12 s, which waited for round trips, did not recur.

| Part of a checkpoint of 0.90 s (2 and 3), from the stripes' log | Seconds |
|---|---|
| Until the first stripes leave: path lookups, the commit of `create`, and a grant | 0.06 |
| Until stripes end at the full rate: the other creates, opening 50 to 80 segments, the read in progress, and a first batch | 0.15 |
| The transfer at that rate. About 170 of 184 possible segments are active, 3% is padding, and every second cell has a flush | 0.53 |
| The slowest segments, often successors that were opened after 0.45 s | 0.11 |
| The last commit and the renames | 0.05 |

**Checkpoints 13 to 20 waited for the cleaner**, although no mount reports a wait for space. Most drives had no empty zone, so only 30 to 130 segments took stripes at a time.

**The staging drives are overloaded.** Over three minutes, those 240 were 89% busy in the median, and 66 of them over 95%; the other drives were 56% busy, and 4 of them over 95%. The longest read took 57 s, and about 100 appends of the cleaner timed out in four minutes.

A wrong guess: the long intervals were first blamed on the verification's reads from those drives. The network counters showed that it took under 4 s. The rest was the benchmark's barrier, which read the values of 48 hosts in turn.
