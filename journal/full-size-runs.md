# The main job at full size, after the changes for speed

These runs answer the [second question](time-breakdown.md#the-question-for-many-machines). That file also has the method, the limit of 0.41 s, and the earlier tables.

**Restores and the cleaner are much faster, and every byte was intact. The median checkpoint took 0.77 s when the storage machines had 11% steal, and 1.53 s when they had 39%.** The faults found [K830](bugs/K830-root-failover-repeats.md), which fd1312fe fixes.

## Setting

**Scale model**: `model-full` with 128 zones and 16 shards, on 80 storage machines of 3 cores, 16 of 4 for the ranks, and 32 of 6 for the readers and the churn. Round trips take 2 ms or more, traffic passes through tunnels on the machines' own cores,
and processors may differ by a factor of two. No machine was selected or exchanged, and every run that reached a checkpoint is listed. A script read each machine's counters ten times a second.

7321e86e created the cluster, and 4bff1de1 filled it to 85% with 12.5 million files and aged it, in 20 minutes. All processes were restarted on 7321e86e for run 2, and on 285d0a61 for run 4, where version 10 was finalized.
Runs 5 to 7 kept the mounts of run 4, and run 9 had new ones. All processes were restarted on fd1312fe for run 10, and run 11 kept them. No call failed in any run, no process crashed, and no drive rejected a write.

| Run | Code | Load | Seconds | Readers: overall; worst 10 s; p99 |
|---|---|---|---|---|
| 1 | 4bff1de1 | `standard` on 128 mounts, after the aging | 1.29 | Guard met |
| 2 | 7321e86e | `standard` | 1.08, 1.15, 1.05, 1.20, 1.06, 1.15, 1.19, 1.35, 1.23, **1.47** | 100%; 80%; 0.57 s |
| 4 | 285d0a61 | `standard` | 1.74, 1.64, 1.73, 1.51, 1.95, 1.77, 1.55, **2.08**, 1.57, 1.58, 1.61, 1.38, 1.31, 1.17, 0.91, 1.42, 1.08, 1.47, 1.36, 1.20 | 100%; 17%; 0.41 s |
| 5 | 285d0a61 | Restores | 1.14, **1.36**, 1.13, 1.18, 1.11, 0.86 | 100%; 96%; 0.15 s |
| 6 | 285d0a61 | `--competitor samples,writes`, on 128 more mounts | **8.77**, 4.54, 2.85, 5.05, 3.77, 2.30, 3.28, 2.97, 1.69, 4.70 | 98.4%; 55%; 1.7 s |
| 7 | 285d0a61 | Two faults in every second of 20 | [Up to **104.7**](#with-faults) | 100%; 24%; 1.4 s |
| 8 | 285d0a61 | `standard` on 128 mounts, and the verification | 1.17 | Guard missed |
| 9 | 285d0a61 | The shard's leader is killed or paused in each but the first, beside a second fault | 1.08, **38.6**, 5.41, 20.4, 3.42, 1.76, 29.7, 2.16, 3.19, 2.97 | 100%; 21%; 1.3 s |
| 10 | fd1312fe | The same | 0.83, 1.48, 1.55, 1.39, 2.34, **5.18**, 1.90, 1.63, 1.61, 2.86, 1.63, 2.18, 1.61, 1.48, 1.68, 1.05 | 100%; 90.0%; 0.33 s |
| 11 | fd1312fe | `standard` | **2.53**, 0.70, 0.70, 0.72, 1.01, 0.64, 0.82, 0.74, 0.80, 0.96 | 100%; 96%; 0.12 s |

Runs 5, 10 and 11 are the first valid ones with 1,504 mounts. The others of that size missed the reader guard, and **all four targets are missed**: T1, T2, T3 and the 3 s of T13. Run 3 was stopped before its first round, for the change of binaries.

## The table: 285d0a61

| | Run 2: 7321e86e, medians of 10 | Run 4: 285d0a61, medians of 20 | Its worst, 8 |
|---|---|---|---|
| **Time; as a multiple of the limit** | **1.17 s; 2.9** | **1.53 s; 3.7** | **2.08 s; 5.1** |
| `create`: 50%, 90% and all of the 64 mounts have ended it, in s | 0.12, 0.22, 0.33 | 0.13, 0.25, 0.40 | 0.34, 0.68, 0.91 |
| `write` | 0.16, 0.28, 0.38 | 0.16, 0.31, 0.45 | 0.39, 0.79, 1.05 |
| `fsync` | 0.77, 0.96, 1.08 | 1.08, 1.30, 1.42 | 1.64, 1.76, 1.83 |
| `rename` | 0.86, 1.06, 1.17 | 1.13, 1.34, 1.53 | 1.86, 1.99, 2.08 |
| The same for the 512 ranks | 0.71, 0.97, 1.17 | 0.83, 1.21, 1.53 | 1.69, 1.89, 2.08 |
| The same for the 16 machines | 0.89, 1.09, 1.17 | 1.15, 1.39, 1.53 | 1.90, 2.06, 2.08 |
| Single calls, median and p99 in ms: `create`; `write` | 107, 282; 19, 115 | 119, 308; 18, 105 | 316, 849; 30, 164 |
| `fsync`; `close` with `rename` | 491, 790; 62, 194 | 647, 1,079; 60, 311 | 946, 1,370; 286, 653 |
| Until the 90%, mounts wait for: drives; commits; grants; round trips; gaps | 68%; 19%; 5%; 3%; 3% | 73%; 17%; 5%; 3%; 1% | 62%; 29%; 5%; 3%; 1% |
| Drives meanwhile: write; read; seek and flush; idle | 45%; 26%; 20%; 10% | 36%; 26%; 21%; 14% | 28%; 31%; 21%; 20% |
| Links in use: ranks' mounts send; nodes receive | 19%; 18% | 15%; 15% | 10%; 13% |
| CPUs in use, median and highest machine: ranks; storage | 25%, 29%; 26%, 68% | 23%, 28%; 26%, 69% | 20%, 24%; 27%, 64% |
| Steal, median and highest machine: ranks; storage | 45%, 74%; 26%, 79% | 37%, 76%; 29%, 80% | 52%, 77%; 37%, 78% |
| In the tail, mounts wait for: commits; round trips | 88%; 4% | 91%; 2% | 93%; 4% |
| Steal on the machine of the last rank | 73% | 75% | 76% |
| Writable segments during the run, of 685 | 124 to about 690 | 275 to about 690 | 576 |

**The runs did not alternate, so they do not tell whether the new code is slower.** Run 4 had two parts:

| Checkpoints of run 4 | Median | Half of the mounts have ended | Drives write | Conditions |
|---|---|---|---|---|
| 1 to 11 | 1.64 s | 1.10 to 1.86 s | 28% to 37% | Until the eighth, one storage machine had 63% to 98% steal, and was declared down four times. The shard's leader handed over just before 8, and again before 9 |
| 12 to 20 | 1.31 s | 0.67 to 0.94 s | 36% to 51% | Neither. Run 2 had 0.74 to 1.00 s, and 38% to 46% |

| Why the last were last | Evidence |
|---|---|
| Two slow machines of ranks | In 19 of 20, the last rank was on one of two machines, with 63% to 79% steal. It ended up to 0.57 s after the 90%, waiting for commits |
| Handovers | Leaders handed over 12 times in nine minutes, each time because "its link is slow". Run 2 had none. Checkpoints 9 to 11 followed two of them, and the drives sought for 25% of their time instead of 21% |

Steal is the share of a machine's CPU demand that the hypervisor withheld. Over the whole of run 4, in percent:

| Machines | Median | Each |
|---|---|---|
| Storage | 39 | 10, 26, 18, 50, 44, 29, 38, 22, 29, 73, 21, 75, 45, 34, 71, 60, 63, 35, 66, 16, 6, 72, 20, 60, 51, 64, 16, 48, 20, 52, 46, 12, 37, 44, 15, 63, 21, 35, 53, 7, 16, 27, 69, 57, 33, 59, 44, 41, 11, 60, 27, 11, 22, 30, 63, 32, 22, 38, 42, 53, 73, 26, 29, 34, 43, 39, 41, 37, 41, 51, 5, 58, 31, 33, 40, 43, 57, 40, 46, 30 |
| Ranks | 51 | 70, 36, 57, 45, 41, 31, 37, 77, 43, 39, 62, 63, 9, 66, 60, 60 |
| Readers | 41 | 59, 72, 27, 39, 71, 28, 61, 27, 55, 43, 38, 39, 40, 47, 33, 45, 57, 31, 41, 57, 40, 32, 64, 41, 70, 53, 31, 40, 25, 27, 74, 6 |

In runs 2 and 5 to 7, the medians were 34% to 40%, 49% to 53%, and 33% to 44%.

**The cleaner now reaches its target.** It copied 47 MB/s, and was at the target at the start of checkpoints 13 to 18. No drive was over 95% busy, and under 1% of any checkpoint was a wait for space.

## The table: fd1312fe

Run 11 had only ten checkpoints, for lack of time. Its code differs from that of run 4 only by bug fixes, of which that of K830 acts only after a failover. The machines' steal had fallen, and no leader changed.

| | Medians of 10 | The worst, 1 |
|---|---|---|
| **Time; as a multiple of the limit** | **0.77 s; 1.9** | **2.53 s; 6.2** |
| `create`: 50%, 90% and all of the 64 mounts have ended it, in s | 0.07, 0.10, 0.14 | 1.71, 1.80, 1.84 |
| `write` | 0.08, 0.12, 0.16 | 1.72, 1.81, 1.88 |
| `fsync` | 0.58, 0.64, 0.73 | 2.38, 2.44, 2.50 |
| `rename` | 0.62, 0.69, 0.77 | 2.42, 2.49, 2.53 |
| The same for the 512 ranks; for the 16 machines | 0.52, 0.62, 0.77; 0.64, 0.70, 0.77 | 2.26, 2.42, 2.53; 2.44, 2.51, 2.53 |
| Single calls, median and p99 in ms: `create`; `write` | 61, 136; 10, 38 | 1,696, 1,830; 9, 39 |
| `fsync`; `close` with `rename` | 392, 556; 41, 124 | 503, 696; 52, 146 |
| Until the 90%, mounts wait for: drives; commits; grants; round trips; nothing | 73%; 17%; 6%; 3%; 0% | 26%; 14%; 2%; 5%; 53% |
| Drives meanwhile: write; read; seek and flush; idle | 56%; 19%; 21%; 4% | 22%; 34%; 19%; 25% |
| Links in use: ranks' mounts send; nodes receive | 29%; 21% | 8%; 10% |
| CPUs in use, median and highest machine: ranks; storage | 31%, 43%; 27%, 67% | 15%, 20%; 24%, 54% |
| Steal, median and highest machine: ranks; storage | 12%, 56%; 6%, 70% | 13%, 48%; 6%, 67% |
| In the tail, mounts wait for: commits; drives | 85%; 6% | 95%; 0% |
| Steal on the machine of the last rank | 56% | 19% |

**The worst began late.** All 48 hosts learned the barrier's time about 1.5 s after it had passed, and the benchmark counts that. They exchange it through the filesystem, and what delayed that was not found.
The other nine took 0.64 to 1.01 s. In seven of them, the last rank's machine had the highest steal of the 16.

The median meets the aim of 0.82 s, but the release did not run in that period, so the changes and the lower steal are not separated.

| Machines | Median steal over the run | Each |
|---|---|---|
| Storage | 11 | 5, 5, 49, 47, 6, 15, 52, 9, 46, 32, 10, 37, 7, 5, 1, 10, 3, 2, 7, 59, 14, 4, 31, 31, 40, 37, 17, 13, 20, 11, 48, 3, 51, 28, 11, 7, 3, 3, 4, 67, 9, 60, 59, 40, 1, 29, 3, 5, 2, 34, 52, 15, 2, 34, 10, 11, 3, 1, 11, 13, 6, 5, 24, 2, 7, 44, 20, 33, 8, 3, 4, 6, 2, 6, 7, 18, 26, 21, 2, 34 |
| Ranks | 18 | 38, 29, 14, 9, 17, 1, 16, 37, 22, 26, 4, 29, 20, 40, 15, 10 |
| Readers | 23 | 36, 57, 16, 38, 50, 19, 68, 8, 24, 58, 6, 38, 6, 46, 18, 52, 4, 27, 0, 36, 2, 4, 3, 32, 40, 8, 22, 10, 6, 55, 28, 6 |

## The readers' start

| Run | Mounts | First 10 s | Then |
|---|---|---|---|
| 2, 7321e86e | New | 80% | At least 96% in each period of 10 s |
| 4 | New | 45% | 30%, 92%, and at least 100%. The root's shard changed its leader as they started: [K830](bugs/K830-root-failover-repeats.md) |
| 9 and 10 | New | 83% and 90.0% | The first second had 12% and 15% |
| 5, 7 and 11 | Used before | 96% in each | The first second had 53% to 57% |

So the fix of [K421](bugs/K421-readers-miss-their-pace-at-the-start.md) holds on mounts that have their connections, where c35c8dfc had 80%. New mounts lose most of their first second too, and miss the guard or barely meet it.

## Restores

The limit is 0.33 s. In the median, the shared file was read after 0.28 s, and 50%, 90% and all of the mounts ended after 0.85, 1.06 and 1.14 s. A rank's own file took 0.54 s, with a p99 of 0.88 s.
Until the 90%, the drives read for 59% of their time, sought for 17%, and idled for 18%. In five of the six, the last rank's machine had 57% to 72% steal. A paced reader's longest read still took 11 s.

## Beside another user

The other user read 7,800 samples a second and wrote 16.5 MB/s. Until the 90%, the job's mounts waited 82% of their time for drives, 6% for grants and 2% for space, in the median.
But the drives wrote for only 18% of that time, read for 38%, sought for 25%, and idled for 19%. At the checkpoints' starts, 37 to 136 segments were writable, where a burst can use 184 at once.
The times follow that number loosely: 8.8 and 4.5 s with 37 and 44, and 1.7 s with 129, but 4.7 s with 136. The cleaner copied 31 MB/s.

162 drives were over 95% busy. The slowest reader kept 60% of its pace, and the longest read took 75 s. Checkpoints were 46 s apart on average. A `metadata list` during the fifth had not answered after 40 s.

## With faults

A script on each storage machine read the barrier's time through a further mount, and applied a fixed schedule to its own node. Each fault ended 8 s after the barrier. All ten pairs took effect within 0.51 s of it, or before it.
The checkpoints were on the root's shard. Its voters were profiled at 25 to 99 Hz during most checkpoints from the fifth on.

| Checkpoint | Faults | Seconds |
|---|---|---|
| 2 | The shard's leader is killed; a node is paused | **104.7** |
| 4 | The shard's leader is paused; a node is cut off from the mounts | **37.7** |
| 6 | The shard leader's metadata drive dies; another node's is 71 times slower | 6.49 |
| 8 | The map's leader is killed; a node flaps | 3.51 |
| 10 | The shard's leader is cut off from all; a node is killed | 4.32 |
| 12 | The shard leader's metadata drive is 100 times slower; a data drive dies | 1.64 |
| 14 | 10% loss at the shard's leader; the map's leader is paused | 2.00 |
| 16 | The shard's leader flaps; a data drive is 100 times slower | 5.40 |
| 18 | Both leaders are killed | 2.38 |
| 20 | A node is killed; 300 ms of delay at another | 1.55 |
| The other ten | None | 1.04, 2.15, 2.99, 1.91, 1.20, 1.65, 2.15, 1.13, 1.33, 1.16 |

The first two are [K830](bugs/K830-root-failover-repeats.md). After them, the writable segments stayed below 400, and fell to 13.

Runs 9 and 10 repeated those two pairs in turn, before and after the fix. Run 10 still misses T2: 11 of its 15 checkpoints with faults exceeded 1.5 s. The worst, 5.18 s, was on another shard than the root's, and waited mostly for grants.

## The final verification

After run 7, the 32 machines read back **all 163 GB of the corpus and the 12.5 million other files without an error**, on 128 mounts and with the timing off. `fsck` ran beside that, and was clean after 202 s. Each run verified its own checkpoints, but the other files were not read back again after runs 9 to 11.
A later run takes a file's generation from its first word, so this does not detect a file that has returned to an earlier complete generation.

The verification took 4.5 minutes, and under two on half of the machines. It now opens each directory once (62dda20f). With whole paths it had needed about 17 minutes, on 1,440 mounts of other machines, so that gain is not measured by itself.
Whole paths were not measured again, and K502 stands.

## What stands in the way

| Obstacle | Measurement |
|---|---|
| A failover | Checkpoints of 1.05 to 5.18 s, with a median of 1.63 s. Mounts wait for grants about 27% of the time, against 6% |
| The drives' other work | In run 11 they idle for 4% of a checkpoint, but read for 19% and seek or flush for 21%. They write at over 70% for only 0.3 s |
| These machines | The last rank of every checkpoint of run 4 was on a machine with at least 63% steal. In 14 to 16, half of the mounts had ended after 0.69 s, and 90% after 0.84 s |
| One leader's CPU | The busiest storage machine, nearly always a leader of the root's shard, used 60% to 73% of its three cores in each checkpoint of run 4. A rank's `create` took 0.12 s there, and each mount's renames take one commit each, in turn |
| Too few writable segments beside another user | 37 to 136 of 660, and drives that write for 18% of a checkpoint |
| The restore's start | The ranks open their own files after 0.16 s in the median. The drives read at their full rate, 77%, only from 0.2 to 0.4 s |

Not run: other shapes, an upgrade under load, T14 to T17, and 64 zones. The faults already broke the cluster, so its load was not raised. [K831](bugs/K831-metadata-copies-find-no-zone.md) was also seen.
