# Alternating runs against release 7321e86e

## Method

The host is a virtual machine with 32 vCPUs (AMD EPYC) and 128 GiB that runs nothing else, and the builds are release builds. Its own host has other tenants, so each run lists its *steal*: the seconds for which the vCPUs waited.
The two commits ran in turn. *The model* is aged once, and each load of each run starts on a new copy of the stopped cluster, in its own namespaces and on its own 8 to 12 cores. The loads of one run share the caches and the memory bus.

```bash
# As root. $binary is the commit under test.
model="--profile model-small --scale 256 --zones-per-drive 128 --dir /run/m --keep --skip-final-verification"
faults="--fault-count 2 --fault-every 2 --fault-target node,shard-leader,map-leader --fault kill,pause,slow,slow-metadata,flap"
faults+=",dead-drive,dead-metadata,partition,partition-mounts,partition-nodes,flap-link,slow-link,lossy-link"
run_isolated() { unshare -nmpf --mount-proc --kill-child bash -c "ip link set lo up; mount -t tmpfs -o size=90% t /run; $1"; }
run_load() { run_isolated "cp -a /dev/shm/aged /run/m; taskset -c $1 timeout -s KILL 250 $binary bench $2 $model"; }

run_isolated "$binary bench checkpoint $model --checkpoints 1 --interval 1 && cp -a /run/m /dev/shm/aged"   # once

run_load 0-7 "checkpoint --checkpoints 9" &
run_load 8-15 "restore --restores 8" &
run_load 16-23 "checkpoint --checkpoints 10 $faults --seed 7741" &   # 7751 and 7761 in the second and third run
run_load 24-31 "checkpoint --checkpoints 8 --competitor samples,writes" &
wait

SHINGLEFS=$binary ROUND_COUNT=1 scripts/peers/compare posix shinglefs   # alone on the host
```

Every byte that a run reads is verified, but the final read of all other files is skipped. The first round begins 5 s after the readers, on cold mounts.
The three seeds give the faults of 30 consecutive rounds from seed 7741, but not the cleaner's backlog that so long a run builds up. Times are in seconds, in the order of the rounds.

## The bug fixes up to 25603602 cost no measurable time

Four changes were suspected: the identification of the calling process in each write, the new space account, three callback connections for each mount, and the trash table.

### Without drive timing

Each cell has six runs, after one untimed run. No run had more than 5 s of steal. The last four rows are `dd if=/dev/zero bs=SIZE count=COUNT conv=fsync` on a new cluster of the same kind.

| | 7321e86e | 25603602 |
|---|---|---|
| Checkpoint, GB/s | 4.35 4.21 4.23 4.22 4.16 4.38 | 4.05 4.37 4.11 4.11 4.30 4.25 |
| Its CPU s/GB | 5.91 5.96 6.00 6.02 6.17 5.91 | 6.14 5.76 6.17 6.25 5.97 6.00 |
| Restore, GB/s | 5.30 5.42 5.41 5.28 5.08 5.23 | 5.27 5.12 5.23 5.00 5.42 5.33 |
| Its CPU s/GB | 5.62 5.36 5.42 5.46 5.65 5.59 | 5.36 5.59 5.49 5.82 5.35 5.55 |
| Stream write, GB/s | 1.30 1.31 1.29 1.27 1.28 1.35 | 1.29 1.31 1.22 1.15 1.23 1.25 |
| Stream read, GB/s | 1.21 1.22 1.05 1.03 1.13 1.25 | 1.12 1.23 1.12 1.19 1.16 1.13 |
| Small write, thousand/s | 2.47 2.40 2.31 2.23 2.35 2.49 | 2.25 2.31 2.24 2.25 2.39 2.38 |
| Small read | 7.94 7.39 7.67 7.48 7.56 7.89 | 7.45 7.87 7.33 7.50 7.95 7.66 |
| Create | 6.18 6.21 5.70 5.70 5.90 6.34 | 6.04 6.21 5.94 5.88 6.00 6.10 |
| Stat | 17.9 18.0 16.5 17.0 17.4 18.9 | 17.0 17.7 16.9 16.7 17.9 17.5 |
| Rename | 4.56 4.47 4.07 4.03 4.31 4.69 | 4.49 4.45 4.36 4.11 4.49 4.44 |
| Unlink | 6.34 6.18 5.58 5.30 5.77 6.39 | 5.97 6.22 6.10 5.79 6.03 6.23 |
| 100,000 writes of 512 B, s | 4.89 5.16 4.81 5.42 5.01 4.64 | 4.80 4.96 5.18 5.17 5.28 5.26 |
| 100,000 of 4 KiB | 5.47 5.49 5.40 6.06 5.28 4.99 | 5.14 5.30 5.87 5.86 5.27 5.68 |
| 10,000 of 64 KiB | 1.12 1.11 1.11 1.26 1.11 1.04 | 1.09 1.12 1.18 1.14 1.05 1.11 |
| 1,000 of 1 MiB | 0.73 0.77 0.73 0.81 0.76 0.75 | 0.75 0.79 0.80 0.76 0.78 0.76 |

No median differs by more than 5%, and all ranges overlap. Only the median of stream writes is outside the old range: it is 4% lower, or 0.055 GB/s, where the old runs span 0.08. The medians of the other writes lean the same way, so a cost of a few percent is possible.

### On the model

7321e86e aged the model, and the copy of 25603602 had `upgrade finalize`. Three loads ran at once, with a timeout of 150 s, and two rounds of `compare posix` after them.
**Only the last two runs had a quiet host**, so this comparison could only have shown a large loss.

| Commit | Steal | `standard` | Restore | `--competitor samples,writes` | `compare posix`: checkpoint, GB/s |
|---|---|---|---|---|---|
| 7321e86e | 1,234 | 0.69 0.58 0.70 0.69 0.66 | 5.03 0.88 1.23 1.00 0.96 | 3.86 5.07 10.8 23.1 | 2.82, 3.04 |
| 25603602 | 1,752 | 0.85 1.70 1.84 0.83 0.60 | 3.01 1.52 1.61 0.97 0.73 | 3.72 11.1 11.8 12.9 | 2.23, 2.24 |
| 7321e86e | 1,213 | 0.85 0.75 0.57 0.80 0.63 | 7.54 0.97 0.86 0.84 0.81 | 6.35 2.27 6.36 15.9 | 2.22, 4.03 |
| 25603602 | 500 | 0.77 0.65 0.63 0.79 0.61 | 8.14 5.29 1.08 0.86 0.80 | 2.13 5.13 3.45, timeout | 3.94, 4.21 |
| 7321e86e | 2 | 0.66 0.66 0.61 0.60 0.61 | 2.81 2.84 0.83 0.86 0.78 | 1.51 2.73 6.49 16.7 | 4.20, 4.28 |
| 25603602 | 5 | 0.62 0.70 0.69 0.61 0.56 | 3.86 0.95 1.56 1.13 0.82 | 3.00 6.08 9.89 11.5 | 4.08, 4.14 |

The first restore was the slowest in five runs, and took at least 2.8 s in all six. Only the last run with the competitor printed its report before the timeout: the worst checkpoint waited 79% of its time for space.

## The first speed changes: 6b43c657 against 25603602

6b43c657 has two changes for restores (6bcf17bd, b5df1abd), and the headroom of [K510](bugs/K510-unpaced-writer-takes-all-segments.md) (ace38aff to 6b43c657). 25603602 aged the model, and the commands are those above.
The runs had 57, 3 and 5 s of steal with 25603602, and 3, 6 and 26 s with 6b43c657. All runs of the first three loads were valid.

| Load | 25603602 | 6b43c657 |
|---|---|---|
| `standard` | 1.21 0.63 0.65 0.63 0.65 0.59 0.64 0.55 0.58 | 1.37 0.67 0.57 0.64 0.61 0.65 0.64 0.60 0.58 |
| | 0.71 0.60 0.61 0.61 0.58 0.57 0.64 0.57 0.56 | 0.70 0.61 0.58 0.60 0.58 0.58 0.61 0.54 0.58 |
| | 0.68 0.64 0.72 0.61 0.55 0.57 0.60 0.55 0.55 | 1.35 0.65 0.64 0.60 0.63 0.57 0.63 0.58 0.62 |
| Restore | 5.59 1.07 0.78 0.96 1.06 0.74 0.96 0.74 | 0.94 0.72 0.67 0.72 0.68 0.80 0.71 0.67 |
| | 4.31 0.93 0.88 1.01 0.81 1.01 0.80 0.88 | 0.92 0.74 0.68 0.76 0.79 0.63 0.69 0.67 |
| | 1.81 1.16 0.91 1.01 0.90 0.75 1.02 0.82 | 0.94 0.70 0.76 0.77 0.63 0.66 0.66 0.64 |
| Faults | 0.67 0.73 0.76 0.64 0.61 0.57 0.63 0.71 0.65 0.63 | 0.74 0.70 0.61 0.66 0.60 0.59 0.59 0.72 0.68 0.64 |
| | 0.65 0.66 0.67 0.75 0.65 0.69 0.62 0.82 0.59 0.69 | 0.76 0.65 0.65 0.75 0.62 0.75 0.60 0.65 0.64 0.70 |
| | 0.68 0.61 0.64 0.62 0.56 1.14 0.68 0.68 0.63 0.63 | 0.69 0.68 0.63 0.61 0.58 1.22 0.60 0.62 0.66 0.66 |
| Their readers' worst 10 s | 99.0, 97.2, 94.6% | 99.7, 99.8, 98.8% |
| `--competitor samples,writes`, until the timeout | 2.64 8.25 8.76 18.4 10.7 | 6.21 1.86 0.87 0.74 0.65 0.73 |
| | 2.66 9.16 4.71 24.7 25.5 | 4.44 2.16 1.12 1.25 0.66 0.76 |
| | 1.32 6.51 12.1 18.2 22.1 | 5.33 1.81 0.97 0.70 0.64 1.64 |

- The median restore falls from 0.94 to 0.71 s, and the first from 1.8-5.6 s to 0.94 s at most.
- Beside the competitor, checkpoints get faster from round to round instead of slower. **The first one takes about twice as long as before.** With both commits only five or six rounds, which should be 20 s apart, fitted into 250 s; the reason was not traced.
- `standard` and the faults are unchanged. In three of six runs, the first `standard` checkpoint after the cluster's start took over 1.2 s, and waited for drives. The worst round with faults had a paused shard leader and a flapping node.

## All speed changes: 285d0a61 against 7321e86e

7321e86e aged the model. Each copy was started and stopped once before its load, for `upgrade finalize --timeout 20s`. That was too short for a new map leader, so **285d0a61 ran with protocol version 9**, in which shards do not report their paced demand for the headroom of K510. No other speed change depends on the version. The previous comparison ran with version 10.
`standard`, restores and `samples,writes` had six rounds each. `--shape many-files,jobs --checkpoints 2` followed `standard` on the same cluster, and `--competitor samples --checkpoints 3` followed the restores.
The timeout of a cluster was 255 s with 7321e86e, and 295 s with 285d0a61, so that it could print the competitor's report.

The runs had 4, 4 and 263 s of steal with 7321e86e, and 4, 6 and **3,989 s** with 285d0a61. So the last run, in italics, lost 38% of the host's CPU time, and there was no time to repeat it. The conclusions rest on two runs of 285d0a61.

| Load | 7321e86e | 285d0a61 |
|---|---|---|
| `standard` | 0.68 0.57 0.65 0.65 0.60 0.55 | 0.62 0.62 0.61 0.69 0.56 0.59 |
| | 0.64 0.65 0.63 0.61 0.60 0.56 | 0.66 0.58 0.59 0.56 0.56 0.63 |
| | 0.65 0.61 0.55 0.62 0.56 0.56 | *1.33 1.27 1.19 0.87 1.24 1.06* |
| Restore | 3.48 0.88 0.90 0.79 0.74 0.78 | 0.91 0.65 0.71 0.63 0.65 0.64 |
| | 4.42 0.81 0.83 0.88 0.83 0.97 | 0.99 0.62 0.71 0.67 0.70 0.67 |
| | 6.49 0.94 0.77 0.87 0.76 1.24 | *5.67 1.09 1.00 0.90 0.77 0.79* |
| Faults | 0.67 0.71 0.65 0.64 0.59 0.55 0.64 0.73 0.58 0.74 | 0.65 0.62 0.71 0.68 0.61 0.56 0.57 0.68 0.63 0.63 |
| | 0.59 0.62 0.61 0.64 0.69 0.76 0.62 0.61 0.66 0.68 | 0.61 0.63 0.61 0.74 0.62 0.76 0.63 0.66 0.62 0.73 |
| | 0.67 0.60 0.64 0.66 0.63 1.15 0.61 0.64 0.62 0.67 | *2.00 0.67 0.89 1.35 0.66 1.37 1.45 1.06 1.37 1.31* |
| Their readers' worst 10 s | 96.1, 93.7, 88.7% | 99.8, 98.5, *90.7%* |
| `--competitor samples,writes` | 1.85 3.53 19.5 20.8 20.6, timeout | 4.29 1.52 1.01 0.74 0.66 0.67 |
| | 4.77 4.07 7.61 9.58 22.1, timeout | 4.60 1.30 0.78 0.82 0.66 0.63 |
| | 2.65 3.34 18.4 18.1 23.4, timeout | *6.73 6.16 2.05 1.20 1.84, timeout* |
| Their readers' worst 10 s; slowest reader | Not reported | 82.3, 85.1%; 100, 100% |
| `--competitor samples` | 0.65 0.62 0.67; 0.65 0.59 0.62; 0.72 0.63 0.61 | 0.59 0.61 0.60; 0.56 0.59 0.59; *1.53 1.46 1.57* |
| Their readers' p99 | 1.05, 1.13, 0.84 | 0.27, 0.21, *1.93* |
| Their slowest reader | 92.0, 99.5, 99.7% | 99.9, 99.8, *70.9%* |
| The competitor's reads a second | 927, 952, 954 | 1,251, 1,306, *471* |
| `many-files` | 1.77 1.77; 1.83 1.76; 2.02 1.99 | 1.86 1.90; 1.77 1.76; *9.93 7.30* |
| `jobs` | 3.05 3.24; 3.16 3.26; 3.06 3.18 | 2.98 3.10; 2.84 3.02; *6.50, timeout* |

`compare posix` ran once after each run. Both third runs were disturbed.

| | Checkpoint GB/s, CPU s/GB | Restore GB/s, CPU s/GB | Stream write, read | Small write, read | Create, stat, rename, unlink |
|---|---|---|---|---|---|
| 7321e86e | 4.26, 5.95 | 5.08, 5.75 | 1.40, 1.22 | 2.56, 7.74 | 6.42, 19.0, 4.63, 6.51 |
| | 4.05, 6.17 | 5.11, 5.74 | 1.34, 1.23 | 2.49, 7.78 | 6.25, 18.4, 4.67, 6.28 |
| | *2.29, 6.81* | *2.85, 6.72* | *1.03, 0.83* | *0.82, 1.73* | *1.56, 3.79, 1.39, 1.65* |
| 285d0a61 | 4.29, 6.01 | 5.27, 5.61 | 1.39, 1.13 | 2.48, 7.28 | 5.84, 18.2, 4.38, 5.97 |
| | 4.17, 6.19 | 5.12, 5.74 | 1.38, 1.12 | 2.52, 7.43 | 6.23, 17.7, 4.56, 6.35 |
| | *2.81, 6.82* | *3.55, 6.20* | *1.00, 0.89* | *1.29, 3.42* | *3.07, 9.73, 2.66, 3.69* |

- **`standard` gained nothing on this model**: the medians are 0.61 and 0.60 s, against a roofline of 0.39 and an aim of 0.55 for the worst. `jobs` is about 5% faster.
- **Restores** have a median of 0.67 s instead of 0.87. Only the first after the cluster's start misses 0.8 s.
- **Beside `samples,writes`**, the worst checkpoint falls from 21-23 s, nearly all for space, to 4.3-4.6 s. That is the first one, and it misses 3 s. It waited 3.6 s for grants, and in the second run 4.2 s for drives. The competitor wrote 2.2 MB/s, against 4.0 in the one run of 25603602 that reported it. Six rounds do not show whether this lasts for hours.
- **Beside `samples`**, the readers' p99 is a quarter, and the competitor gets a third more. The slowest reader's 32% of K511 did not occur with 7321e86e either, so these runs cannot confirm that it is fixed.
- **With faults**, no run on a quiet host exceeded 1.5 s with any commit. These runs of ten rounds are too short for the cleaner's backlog, and the round with the paused leader fell into the disturbed run.
- Without drive timing, stream reads are 8% and small reads 5% slower in both pairs. That is about the range of 7321e86e's six runs above, so it is a lead and no result.

## The later bug fixes: 3c2f6bad against 335ab598

335ab598 aged the model. `standard` had four rounds and `--competitor samples,writes` three, at the same time on 16 cores each. No run had over 5 s of steal.

| Load | 335ab598 | 3c2f6bad |
|---|---|---|
| `standard` | 0.67 0.66 0.63 0.57 | 0.64 0.64 0.65 0.56 |
| | 0.64 0.63 0.58 0.65 | 0.61 0.62 0.59 0.56 |
| | 0.71 0.58 0.59 0.57 | 0.67 0.71 0.64 0.62 |
| `--competitor samples,writes` | 4.87 0.86 0.84 | 5.45 1.32 0.89 |
| | 4.70 1.18 0.75 | 6.63 1.78 0.91 |
| | 3.48 1.97 0.74 | 3.34 1.13 1.05 |
| Their readers' worst 10 s | 83.0, 80.0, 78.6% | 84.1, 91.1, 78.9% |
| Their readers' p99 | 0.30, 0.25, 0.25 | 0.71, 0.65, 0.53 |

The job alone is unchanged. Beside the competitor, the third checkpoint is about a fifth slower, and the readers' p99 has more than doubled. The throttle of K510 has moved before the acceptance of bytes, which is the likely cause, but the changes were not measured singly. The first checkpoint misses its target of 3 s with both commits.
