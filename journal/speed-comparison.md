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
- Beside the competitor, checkpoints get faster from round to round instead of slower. **The first one takes about twice as long as before.** With both commits the rounds took about 40 s instead of 20, for a reason that was not traced.
- `standard` and the faults are unchanged. In three of six runs, the first `standard` checkpoint after the cluster's start took over 1.2 s, and waited for drives. The worst round with faults had a paused shard leader and a flapping node.
