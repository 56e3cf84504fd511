# The release against a4452cf6, and the targets on an idle host

## Method

The host is an idle virtual machine with 32 vCPUs (AMD EPYC) and 128 GiB, and the builds are release builds. *The model* is
`--profile model-small --scale 256 --zones-per-drive 128`, 85% full and aged. Its ageing takes 250 s on 32 cores.

Five earlier attempts at these measurements ran out of time, because each run aged a cluster or reused one that the previous run had changed.
Now the model is aged once with `--keep`. Each run gets a copy of the stopped cluster in its own mount, network and pid namespaces, so runs are independent, and a timeout removes all their processes.
The main job keeps 3.3 cores busy on average, so up to four clusters ran at once on disjoint sets of 7 to 16 cores. They share the caches and the memory bus. The peers and the profile `hdd` had the host alone.

Every byte that a run reads is verified. Unless stated, the final read of all other files was skipped. Times are in seconds, in the order of the rounds.

## 3efab005 on a cluster that a4452cf6 aged

The cluster was stopped, and started with the new binary. The first run of `standard` then also verified all 10.7 GB of other files. The commits alternated, and all twelve runs were valid.

| Shape | a4452cf6 | 3efab005 |
|---|---|---|
| `standard` | 0.61 0.61 0.64 0.59 0.59 | 0.68 0.70 0.62 0.59 0.59 |
| | 0.66 0.60 0.56 0.57 0.57 | 0.67 0.61 0.66 0.65 0.58 |
| | 0.61 0.62 0.54 0.63 0.62 | 0.66 0.62 0.69 0.58 0.57 |
| `shared-file` | 1.06 1.03 1.07 0.91 1.14 | 0.66 0.72 0.73 0.71 0.70 |
| | 1.07 0.92 0.90 1.03 1.03 | 0.70 0.65 0.80 0.63 0.68 |
| | 1.12 1.06 0.98 0.92 0.90 | 0.71 0.66 0.65 0.68 0.64 |

`shared-file` takes a third less time. `standard` is about 0.03 s slower: its medians are 0.617 to 0.651 against 0.569 to 0.617, and each of its three worst times is above the old range.
The last create returns after 0.02 s instead of 0.08, so the time is in `fsync`. The cause was not traced.

The benchmark does not count requests. So the nodes traced their RPCs while 8 ranks on each of 4 mounts saved 16 kB each, on an empty cluster of 12 nodes with HDD timing. These are the counts for each mount in three checkpoints.

| Request | a4452cf6 | 3efab005 |
|---|---|---|
| Create; rename | 8; 8 | 8; 8 |
| `LookUp` | 26, 37, 36 | 23, 22, 17 |
| `GrantStripe` | 5.5, 6, 6 | 5, 5, 4.75 |
| `CommitWrites` | 4.25, 5, 5 | 2.25, 3, 3 |
| `AppendBlocks` | 16.5, 18, 18 | 15, 15, 14 |
| `AcquireCredit` | | 39, 0, 0 |
| `GetClusterUsage`, of all processes | 8.75, 2.5, 2.25 | 17, 2.5, 2.25 |

So a mount needs no further request once it has credit. The 39 requests are from the first seconds of a new cluster.

### The first run of T13

Both halves ran with `--competitor samples,writes,scans --checkpoints 20`, and were stopped after 800 s. No call had failed.

| With | Checkpoints | The slowest rank of the worst |
|---|---|---|
| `--upgrade` | 1.28 2.99 13.7 16.9 28.8 79.6 30.6 41.5 | 79.3 s for space, 5.1 s for drives |
| T2's faults | 1.59 9.31 43.1 39.2 57.7 39.7 | 57.3 s for space, 4.7 s for drives |

The earlier guess was that the benchmark's wait for the last `local upgrade` made this run exceed its timeout. The cause was in the product: the other user's writes took all writable segments within a minute,
and the job's writes then waited in the same queue. `status` showed 0 writable segments of a target of 41, and named the cleaner. This led to 6120f707, which slows sustained writers first.
While nodes restarted, 88 of the cleaner's tasks failed with lost write leases.

## 45bad60f

| Run on the model | Result | Readers: overall, worst 10 s, p99 |
|---|---|---|
| T2's faults, seed 1 | 0.73 0.63 0.68 0.77 0.65 0.64 0.64 0.75 0.65 **1.61** 0.73 0.66 0.59 0.59 0.61 0.69 0.63 0.67 0.60 0.60 | 100%, **82%**, 0.07 |
| `--upgrade --competitor samples,scans` | 0.74 0.62 1.07 1.47 0.74 4.22 5.76 2.46 2.40 **15.3** 1.70 2.16 | **50%**, 21%, 6.7 |
| `--competitor samples` | 0.66 0.64 0.65 0.67; the slowest reader had **41%** | **70%**, 40%, 4.5 |
| `--competitor streams` | 0.66 0.61 0.63 0.61; 94.6% | 99%, **86%**, 1.2 |
| `--competitor scans` | 0.63 0.63 0.63 0.71; 100% | 100%, 100%, 0.09 |
| `--competitor writes` | **1.95** 1.84 1.82 0.75; 99.9% | 100%, **78%**, 0.38 |
| `directory` | 0.75 0.65 0.72 0.67 | Guard met |
| `wide` | 0.68 0.76 0.65 0.65 | Guard met |
| `narrow` | 0.89 0.90 0.88 0.92 | Guard met |
| `many-files` | **2.29 2.30 2.03 2.06** | Guard met |
| `unnamed-files` | 2.00 1.85 1.82 1.62 | Guard met |
| `jobs` | **2.72 2.63 2.64 2.66** | 100%, **82%**, 1.06 |
| `large` | **38.2 32.5**; the standard job beside it 2.58 | 100%, **89%**, 0.80 |
| `bench restore` | 0.95 0.71 0.83 0.75 0.81 0.81 1.10 0.74 0.67 0.83 | Guard met |
| With `--slices 4` | 2.68 1.38 1.60 1.28 1.58 | Guard met |
| Of `narrow`; `shared-file`; `many-files` | 1.04 0.76; 2.01 0.81; 1.88 1.83 | Guard met |
| `bench corpus`, extrapolated | Large 270 GB/s, mixed 125 GB/s, small 83,100/s: 94, 64 and 63% of the roofline | |
| `bench rebuild --checkpoint-interval 20` | 73 s, or 0.70 h for 17 TB | Guard met |
| The same with `--whole-node` | **Stopped after 420 s**, with 131 segments left | Not reported |

- The checkpoint of 1.61 s had a node whose drives became 223 times slower at the barrier, and waited 1.54 s for drives.
- The checkpoint of 15.3 s waited 14.0 s for space, without any competing writer. The upgrade took 426 s, and the longest of 155 upgrades of a mount 14.5 s. No call failed.
- A node is 5% of this model, against 1.25% of the deployment, so its loss leaves the model 89% full. No segment was writable, and 7,254 attempts of a rebuild found no destination.

On the profile `hdd`, one mount saved 1.87 GB in 0.79 to 0.86 s (eight rounds; the drives need 0.49), and the mount's anonymous memory peaked at 893 MiB. Five restores took 1.46 to 1.56 s, of which the shared file took 0.62.

`bench job-start` on 8 cores took 1.60 s from the local disk, 12.6 s cold, 8.0 s warm, 10.3 s on three more mounts at once, and 6.7 s sealed and warm. It was stopped after 300 s, before its other parts had printed a result.

## The peers, with c35c8dfc

The steps of `scripts/peers/compare posix` ran in three rounds, each with both commits and the three peers. The order of the columns is that of the script.

| | Checkpoint GB/s, CPU s/GB | Restore GB/s, CPU s/GB | Stream write, read | Small write, read | Create, stat, rename, unlink |
|---|---|---|---|---|---|
| a4452cf6 | 1.82, 12.8 | 2.25, 13.5 | 1.20, 1.06 | 2.56, 7.45 | 5.80, 16.7, 4.73, 6.39 |
| | 4.17, 6.0 | 4.85, 5.6 | 1.26, 1.13 | 2.58, 7.73 | 5.70, 17.4, 4.64, 6.44 |
| | 4.14, 6.3 | 5.08, 5.7 | 1.29, 1.23 | 2.65, 7.53 | 5.98, 16.6, 4.78, 6.55 |
| c35c8dfc | 4.11, 6.2 | 4.72, 6.2 | 1.20, 1.09 | 2.38, 7.98 | 6.14, 17.8, 4.60, 6.38 |
| | 4.18, 6.0 | 5.08, 5.8 | 1.27, 1.19 | 2.41, 7.49 | 6.03, 18.0, 4.43, 5.74 |
| | 4.08, 6.3 | 4.79, 6.0 | 1.18, 1.27 | 2.58, 7.77 | 6.53, 18.3, 4.69, 6.48 |
| CephFS | 0.93, 21.3 | 2.36, 9.1 | 0.55, 0.58 | 1.49, 1.50 | 3.52, 2.23, 1.53, 1.46 |
| | 1.87, 14.3 | 2.86, 8.0 | 0.54, 0.65 | 1.41, 1.49 | 3.37, 2.13, 1.52, 1.42 |
| | 2.03, 13.7 | 3.07, 7.7 | 0.57, 0.69 | 1.57, 1.61 | 3.53, 2.35, 1.70, 1.65 |
| GlusterFS | 1.02, 23.8 | 1.35, 18.7 | 0.32, 0.45 | 0.66, 0.92 | 1.24, 4.63, 1.65, 2.37 |
| | 1.13, 22.7 | 1.40, 18.4 | 0.33, 0.50 | 0.72, 1.04 | 1.37, 4.85, 1.72, 2.57 |
| | 1.15, 22.9 | 1.36, 19.3 | 0.33, 0.51 | 0.72, 1.02 | 1.32, 4.71, 1.62, 2.44 |
| MooseFS | 0.85, 19.6 | 5.25, 4.9 | 0.54, 0.65 | 2.35, 9.79 | 14.7, 31.8, 11.0, 16.6 |
| | 0.77, 20.8 | 5.40, 4.8 | 0.58, 0.67 | 2.50, 10.5 | 15.5, 32.5, 11.7, 16.7 |
| | 0.41, 26.3 | 2.46, 7.1 | 0.53, 0.59 | 1.96, 7.83 | 10.6, 28.2, 10.6, 15.9 |

The first runs of a4452cf6 and CephFS were probably slow because the virtual machine touched that memory for the first time. In the last round, the vCPUs waited 182 s for their host.

## 88db1097

This commit includes 6120f707, which was reverted afterwards because it broke a fault test. Nothing was measured after that.

Each commit aged one model, both at once, which took 530 s. The alternating runs used copies of a4452cf6's, and all others copies of 88db1097's. Three or four clusters ran at once, on 7 to 11 cores each.

| `standard`, alternating; all valid | a4452cf6 | 88db1097 |
|---|---|---|
| | 0.72 0.56 0.69 0.63 0.56 | 0.62 0.64 0.60 0.61 0.54 |
| | 0.70 0.62 0.63 0.63 0.66 | 0.70 0.57 0.65 0.58 0.57 |
| | 0.67 0.59 0.58 0.61 0.60 | 0.72 0.60 **0.78** 0.58 0.57 |

The medians are 0.58 to 0.61 against 0.60 to 0.63, so the runs show no difference. One checkpoint missed T1.

| Run on the model | Result | Readers: overall, worst 10 s, p99 |
|---|---|---|
| T1: valid, and all 10.7 GB verified | 0.69 0.62 0.59 0.64 0.57 0.68 0.62 0.59 0.60 0.61 0.62 0.55 0.64 0.57 0.60 0.62 0.62 0.59 0.56 0.58 | 100%, 98%, 0.04 |
| T2's faults, seed 1 | 0.67 0.62 0.75 0.69 0.69 0.67 0.64 0.71 0.67 0.66 0.64 0.71 0.58 0.57 0.68 0.72 0.59 0.76 0.70 0.65 | 100%, **87%**, 0.10 |
| T13 with `--upgrade`, stopped after 790 s | **3.92 10.9 26.3 19.4 38.6 32.0 25.7** | Not reported |
| T13 with faults, stopped after 790 s | **5.54** 1.77 2.18 **15.5** | Not reported |
| `--competitor samples` | 0.83 0.67 0.62 0.62; the slowest reader had **32%** | **92%**, 84%, 1.6 |
| `--competitor streams` | 0.69 0.57 0.61 0.59; 99.9% | 100%, **87%**, 0.98 |
| `--competitor writes` | **3.69** 1.40 1.63 1.42; 99.9% | 100%, **74%**, 0.55 |
| `directory`; `shared-file` | 0.71 0.60; 0.65 0.68 | Guard met |
| `wide`; `narrow` | 0.80 0.67; 0.86 0.89 | Guard met |
| `many-files` | **2.12** 1.99 1.75 1.83 1.94 | Guard met |
| `jobs` | **4.61 3.82 3.35 3.04** | 100%, **84%**, 0.77 |
| `large`, stopped after 150 s | **41.3 48.3** | Not reported |
| `bench restore` | **1.55 1.91 0.89 3.98 0.82** | Guard met |
| With `--slices 4` | **1.68 1.83 1.47 2.46 2.01** | Guard met |
| `bench corpus`, extrapolated | Large 230 GB/s, mixed 123 GB/s, small 84,800/s: 81, 62 and 64% of the roofline | |
| `bench rebuild --checkpoint-interval 20` | 66 s, or 0.63 h for 17 TB and 14.6 h for a node | Guard met |
| `bench rebuild --whole-node`, stopped after 175 s | 1 MiB/s, with 444 MiB left | Not reported |

**T13 is still missed.** Slowing sustained writers did not keep segments writable: both runs ended with 0 of a target of 41, and the worst checkpoints waited 38.3 and 14.6 s for space. No call of a job failed.
`local upgrade` restarted all nodes and upgraded 20 mounts. It then failed at the first mount of the other user, whose buffered writes did not commit within 60 s; the old worker continued.
The rounds were up to six minutes apart, for a reason that was not traced. These two runs kept their 9 cores 87% busy, mostly for the unpaced scans by the earlier runs' figures, so CPU time may have contributed.

**Several figures are worse than with 45bad60f**: restores, `jobs`, `large`, large files of the corpus, and checkpoints beside writes. These are single runs, and no cause was traced.
The two differ in the prefetches (8ae03fe0), the cleaner (80136906), the staging drives (c35c8dfc) and the slowing of sustained writers (6120f707), and so in their aged state too. The busiest drive of the large files worked 1.21 times the mean, against 1.06.

`bench job-start` took 2.03 s from the local disk, 10.5 s cold, 8.5 s warm, 10.6 s on three more mounts, and 8.6 s sealed. Four mounts read one cold file of 234 MB in 0.49 s, for which the drives read 235 MB.
The installation on the mount took three minutes, which also explains the earlier timeout. The run was stopped after 360 s, during the selective reads.

| | Checkpoint GB/s, CPU s/GB | Restore GB/s, CPU s/GB | Stream write, read | Small write, read | Create, stat, rename, unlink |
|---|---|---|---|---|---|
| a4452cf6 | 4.13, 6.3 | 4.82, 6.1 | 1.36, 1.20 | 2.65, 7.46 | 6.00, 18.1, 5.06, 6.99 |
| | 3.62, 6.9 | 4.35, 6.7 | 1.16, 1.04 | 2.50, 6.92 | 4.98, 15.3, 4.43, 6.22 |
| | 3.91, 6.6 | 4.44, 6.5 | 1.09, 0.99 | 2.42, 7.30 | 5.57, 16.6, 4.50, 6.18 |
| 88db1097 | 3.96, 6.5 | 4.59, 6.3 | 1.23, 1.11 | 2.15, 7.47 | 5.75, 16.9, 4.26, 5.64 |
| | 3.65, 7.0 | 4.37, 6.7 | 1.23, 1.22 | 2.33, 7.54 | 5.96, 17.3, 4.29, 6.03 |
| | 4.09, 6.3 | 4.60, 6.4 | 1.34, 1.17 | 2.44, 7.64 | 6.15, 18.2, 4.53, 6.08 |
| CephFS | 1.85, 14.9 | 2.84, 8.2 | 0.54, 0.64 | 1.43, 1.46 | 3.01, 2.09, 1.43, 1.31 |
| | 1.85, 14.7 | 2.91, 8.2 | 0.57, 0.64 | 1.45, 1.53 | 3.35, 1.99, 1.49, 1.42 |
| | 1.83, 15.2 | 2.91, 8.2 | 0.58, 0.65 | 1.50, 1.54 | 3.18, 2.05, 1.49, 1.44 |
| GlusterFS | 1.09, 24.1 | 1.30, 20.2 | 0.33, 0.46 | 0.65, 0.97 | 1.29, 4.40, 1.55, 2.31 |
| | 1.13, 23.5 | 1.31, 20.2 | 0.30, 0.45 | 0.66, 0.98 | 1.28, 4.60, 1.62, 2.42 |
| | 1.07, 24.4 | 1.28, 20.1 | 0.31, 0.46 | 0.68, 0.98 | 1.29, 4.55, 1.59, 2.37 |
| MooseFS | 0.82, 21.1 | 5.25, 5.0 | 0.55, 0.66 | 2.33, 9.97 | 15.4, 31.1, 11.3, 16.7 |
| | 0.85, 21.4 | 4.84, 5.4 | 0.58, 0.61 | 2.36, 9.76 | 14.6, 27.8, 10.9, 16.0 |
| | 0.81, 21.7 | 4.90, 5.0 | 0.53, 0.64 | 2.37, 9.84 | 14.3, 31.1, 10.9, 15.9 |

Small writes, renames and unlinks are 3% to 7% slower than with a4452cf6, as they were with c35c8dfc. The other rates are equal or up to 13% higher.

Not run: T6, T5's single thread, T12, the drive model `smr`, and the readers' pace of T13. The benchmark prints that pace only after the last round and the last upgrade.
