# Where the main job's time goes

## The question for many machines

One host can neither age `model-full` nor run 1,504 mounts. In the [earlier runs](cleaner-throughput.md), each machine with ranks also carried 90 other mounts, and half of the checkpoints waited for such a machine's round trips.
**With the ranks on machines of their own, which phases and waits make up a checkpoint, why do the last ranks end last, and does a valid run meet T1 and T2?**
The smallest cluster for that has 80 storage machines of 3 cores, which age 128 zones in 20 minutes, 32 of 6 cores for 1,440 mounts of readers and churn, and 16 for the ranks.

The changes to the cleaner, the burst's ramp, reads and failover were each measured on one host or in the simulator, which have neither 1,504 mounts nor 80 nodes' CPU limits. That leaves a second question for the same cluster:
**What do checkpoints take with those changes, alone, beside another user and with two faults; what do restores take; and is every byte intact afterwards?** No run below finished that verification. [full-size-runs.md](full-size-runs.md) has the answer and the current table.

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

## The staging drives

The churn's 640 flushes a second are staged in three copies, and a node put those columns on the first sixth of its drives, so that few of a burst's segments share a drive with them. The rule looked only at their write load.
In run 4, a file on each node switched the rule while the job ran (branch commit 571f5f1d). Each row is one minute, in this order, so the comparison did not alternate.

| Staging columns go to | Busy time: median, p90 and p99 of the drives | Drives over 95% |
|---|---|---|
| **The least loaded of the first third, counting reads too** (c35c8dfc) | 60%, 76%, 87% | 2 |
| The first sixth, as before | 62%, 86%, 100% | 81 |

The two parts of the change were not measured apart. Its effect on the checkpoint time is below the machines' noise, and the light writers' latency, for which the sixth was chosen, was not measured again.
With the faster cleaner of 80136906, 24 drives were over 95% busy in one sample of 20 s.

## All runs of `standard`

The nodes and mounts were restarted before runs 4, 5, 7 and 8, and the cluster was not aged again. Two machines of ranks were exchanged before run 5, and three of readers before run 7. **No run with 1,504 mounts is valid**: each missed the reader guard.

| Run | Code | Checkpoints, in seconds | Readers: worst 10 s; p99 | Writable segments |
|---|---|---|---|---|
| 2 | 3efab005, with 128 mounts and the ranks on the readers' machines | 4.25, on a machine with 84% steal | Guard met | |
| 3 | 3efab005 | [Above](#first-table-3efab005) | 48%; 0.78 s | 0 to 200 from the eighth on |
| 4 | 83dfd915, which keeps the cleaner's slow commits; the new staging rule until about the eighth | 1.26, 1.29, 1.00, 1.43, 0.92, 1.01, 0.91, 1.01, 1.08, 0.99, **5.96**, 4.55 | 45%; 1.24 s | 83 to 475 |
| 5 | 80136906 with the new staging rule: also the bounded prefetches and the faster cleaner | 1.51, 1.23, 2.45, 1.12, 0.73, 0.80, 0.87, 0.89, 1.24, 1.67, 1.12, 1.45, 1.63, 1.69, 1.53, 0.93, 1.62, **3.58**, 1.60, 1.11 | Not recorded | 172 to 680 |
| **7** | c35c8dfc: also fewer handovers. Each reader's mount first read one file, to open its connections | 0.97, 1.37, 1.28, 1.56, 0.98, 1.27, 1.87, 1.09, 1.07, 0.96, 1.12, 0.93, 0.84, 1.79, 1.94, 1.48, 1.22, 1.21, **3.25**, 1.37 | 80%; 0.29 s | 265 to 581, from the fifth on |

The last two of run 4 were on one machine with 77% to 79% steal; half of their mounts had ended after 0.7 s. The ranges of writable segments are those of the samples that were read.
In run 7, the readers missed their guard only in the windows that begin in the first 5 s. They got 100% overall, and the longest read took 15 s. The cleaner copied 58 MB/s in the median.

**No run completed the final verification.** After run 7, the retained checkpoints, the corpus and about half of the 12.5 million other files were read back without an error. That was stopped after five minutes, because the slowest machine would have needed about 17.
`fsck` was clean after runs 5 and 7, in 136 and 217 s. The report is printed only after that verification, so run 7's figures were computed from the values that the hosts had exchanged.

## Second table: c35c8dfc

Run 7 had checkpoints 23 s apart. **It misses T1.**

| | All 20, medians | The worst, 19 |
|---|---|---|
| **Time; as a multiple of the limit** | **1.24 s; 3.0** | **3.25 s; 8.0** |
| `create`: 50%, 90% and all of the 64 mounts have ended it, in s | 0.14, 0.20, 0.29 | 1.35, 2.09, 2.26 |
| `write` | 0.16, 0.23, 0.32 | 1.46, 2.09, 2.29 |
| `fsync` | 0.82, 0.94, 1.08 | 2.76, 2.91, 3.02 |
| `rename` | 0.92, 1.02, 1.24 | 2.97, 3.13, 3.25 |
| The same for the 512 ranks; for the 16 machines | 0.79, 0.95, 1.24; 0.96, 1.05, 1.24 | 2.70, 2.97, 3.25; 3.02, 3.13, 3.25 |
| Single calls, median and p99 in ms: `create`; `write` | 120, 236; 17, 63 | 1,293, 2,121; 83, 201 |
| `fsync`; `close` with `rename` | 518, 796; 71, 208 | 1,005, 1,408; 240, 816 |
| Until the 90%, mounts wait for: drives; commits; grants; round trips; nothing | 73%; 19%; 4%; 3%; 0% | 43%; 22%; 8%; 26%; 0% |
| Drives meanwhile: write; read; seek and flush; idle | 44%; 25%; 20%; 10% | 18%; 33%; 19%; 30% (first 1.9 s) |
| Links in use: ranks' mounts send; nodes receive | 16%; 18% | 5%; 10% |
| CPUs in use, median and highest machine: ranks; storage | 26%, 43%; 26%, 68% | 16%, 24%; 23%, 49% |
| Steal, median and highest machine: ranks; storage | 26%, 70%; 25%, 84% | 30%, 74%; 25%, 85% |
| In the tail, mounts wait for: commits; drives; round trips | 85%; 3%; 1% | 97%; 0%; 1% |
| Steal on the machine of the last rank | 63% | 74% |

The cleaner no longer decides the worst checkpoint. The median is above that of run 3's first seven, and the machines' steal was higher too; the runs do not separate the two.

| Why the last were last | Evidence |
|---|---|
| A slower machine of ranks | In 12 of 20, the last rank's machine had the highest steal of the 16. Its renames take one commit each, in turn |
| A slower leader, in 19 | The shard's leader used 58% to 71% of its three cores in checkpoints 14 to 18 and 20. In 19, the hypervisor withheld 61% of its demand, and all mounts' creates took over a second |
| A handover, in 14 and 15 | That shard changed its leader 0.5 s before 14. Both then wrote to about 300 segments at once, of both terms, although only 184 are disjoint, and a stripe took twice as long. Why they overlap was not examined |

From the second checkpoint on, the directory was on the root's shard, whose leader also answers the first lookup of every path. In eight minutes without an injected fault, leaders handed over 25 times, and two nodes were declared down.

## With faults: 88db1097

Run 8 had 20 checkpoints on 1,504 newly started mounts. **It is not valid and misses T2.** The readers got 75% in their first 10 s and at least 98% in each later period, with a p99 of 0.54 s. No call failed, the retained checkpoints were verified, and 256 to 700 segments were writable.
The benchmark injected the first five pairs of faults, from seed 1; in 4, 6 and 8, its commands returned 0.8 to 1.5 s after the barrier. For the others, a script on each node signalled its process when the burst arrived, and ended the fault after 8 s. A tenth pair missed its checkpoint.

| Checkpoint | Faults | Seconds |
|---|---|---|
| 2 | One node cut off from the mounts, and one from all | 1.64, on a machine with 73% steal |
| 4 | A flapping link; 703 ms of delay at the map's leader | 1.14 |
| 6 | A flapping link; 4% loss | 0.89 |
| 8 | The shard leader's metadata drive dies; another node's is 71 times slower | **5.51** |
| 10 | 2% loss at the map's leader; a metadata drive 223 times slower | 1.23 |
| 14 | The map's leader is killed; a node is paused | 1.12 |
| 16 | The map's leader is killed; a node flaps | 1.36 |
| 17 | The shard's leader is paused; a node flaps | **2.62** |
| 19 | The map's leader and a node are paused | 1.10 |
| The other 11 | None | 1.40, 1.37, 1.11, 0.93, 1.57, 1.13, 1.13, 1.19, 1.43, 1.92, 0.87 |

Only the two faults of the shard's leader stand out from the machines' noise. In 8, all data was durable after 1.53 s, when the drive died. The successor began to replace the lost voter 1.9 s later, and logged commits of 115 to 340 ms from then on,
with flushes of its log of up to 150 ms. Each mount's renames took those commits in turn. That the replacement's snapshot slowed the flushes is a guess. In 17, half of the mounts' creates took 0.77 s or more, and the last rank's machine had 76% steal.

## Other workloads

Each figure is one checkpoint, restore or read, and all workloads miss their targets. The shapes had the code of run 5 and 1,696 mounts, and missed the reader guard.

| Workload | Seconds | Target | Slowest rank |
|---|---|---|---|
| `directory` | 1.89, 1.60 | 0.8 | The publication took 0.34 and 0.23 s |
| `wide` | 5.75, 3.61 | 1.0 | Round trips and commits, with 16 mounts on each machine of 4 cores. In the first, 12 of those had not yet written |
| `narrow` | 1.11, 1.55 | 1.2 | Drives |
| `shared-file` | 1.71, 1.76 | 0.9 | `write`, on machines with 67% and 69% steal |
| Restore (T3) beside the readers, 88db1097 | **15.6, 7.2** | 0.8 | Its own file, on machines with 22% and 27% steal. The shared file took 0.45 and 0.34 s. The first restore was just after the readers' start |
| 1,504 mounts read one cold file of 234 MB (T15), c35c8dfc, without other load and with open connections | 1.88 | 1.5 | 44 of the 48 machines had ended after 1.0 s. The two slowest had 48% and 63% steal |

**The restores are the largest miss, and were not traced**: a mount records no waits for reads. The likely cause is the few drives that are over 95% busy, where the readers' longest reads took 13 to 15 s too.

Not run: `many-files`, `jobs`, `large`, T14, T15 with 16 GB, T16, T17, and 64 zones.

## What stands in the way

| Obstacle | Measurement |
|---|---|
| These machines | The best of 92 checkpoints took 0.73 s, so T1's worst of 20 needs machines without steal. Selecting machines did not provide them |
| The burst's ramp and its uneven end | Together 0.32 s of a checkpoint of 0.90 s, during which the drives read or idle. Not built: opening segments at the first `create`, and successors before their predecessors are full |
| One leader's CPU | It serves all creates, grants, commits and renames of a checkpoint, with two of three cores. Not built: several stripes in one grant |
| The root's shard | The final verification opened 19,300 files a second on 1,440 mounts. About 7,300 lookups and `stat` calls were in progress, beside 330 reads, and over 90% of the root leader's CPU time was used or stolen. Mounts cache no attributes of directories by default |
| The readers' start | 80% of their pace in the first 10 s, against 90%. The machines' own figures were 58% to 98% |
