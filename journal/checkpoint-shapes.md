# A benchmark that cannot be fitted

## Problem

The write path was tuned on one shape, and other shapes took 3 to 20 times as long. The benchmark had no link limit, and called a run valid by its options.

## Decisions

| Question | Rejected | Chosen |
|---|---|---|
| What the link limit charges | All bytes of a socket. Control messages are not scaled, so at scale 256 they would cost 256 times their share and queue behind cells | Only payloads, per frame. A frame waits for earlier reservations but not for its own, since the sender's and receiver's transfers overlap. Snapshots are payloads too, and are overcharged |
| The barrier before rank 0 renames | Timing it. The hosts poll files every 50 ms, which a real job does not | The two phases are timed apart and added |
| Retention of large shapes | By count: six checkpoints of `large` are 15% of a model of 128 zones | By bytes, so the fill level holds. A checkpoint above the limit is deleted after its verification, which favours the cleaner |
| Content | Generating it during the writes saves memory, but puts CPU time into the measurement | One copy, generated before the barrier |
| Files per rank in `random` | Up to 16. The roofline has no term for serial commits, and `many-files` covers that case | Up to 4 |
| Proof that timing was on | The switch's exit code | Each drive's bytes against its busy time, in every interval |

## Results up to release 2004859

All times are from a **scale model** (methods) that is 85% full and aged, beside paced readers and churn. Every checkpoint was verified.
Each cell is one run: the worst and the median time in seconds, and the number of checkpoints. An asterisk marks a run whose readers missed their guard.

```sh
shinglefs bench checkpoint --profile model-small --scale 256 --zones-per-drive 128 --shape SHAPE
```

| Shape | Target | `model-small` | `model-deep` | `model-full` |
|---|---|---|---|---|
| `standard` | 0.75 | 0.64, 0.59 (20) | 0.69, 0.62 (20) | 3.80, 0.82 (20) |
| `directory` | 0.8 | 0.69, 0.61 (4) | 0.68, 0.67 (3) | 0.81, 0.80 (2) |
| `wide` | 1.0 | 0.74, 0.71 (4) | 0.70, 0.69 (3) | 1.45, 1.23 (2) |
| `narrow` | 1.2 | 0.91, 0.89 (4) | 0.95, 0.93 (3) | 1.18, 1.12 (2) |
| `shared-file` | 0.9 | 0.76, 0.67 (5) | 1.02, 1.01 (3) | 1.48, 1.43 (2) |
| `many-files` | 2 | 2.90, 2.58 (4) | 3.99, 3.66 (3) | 16.3, 15.0 (2) |
| `jobs` | 2.5 | 2.66, 2.62 (4)* | 2.74, 2.62 (3)* | 3.81, 3.67 (2)* |
| `large`, which exceeds the writable segments | 8 | 15.2, 14.0 (2)* | 7.85, 7.72 (3)* | |

| | Machines | Zones per drive | Commit |
|---|---|---|---|
| `model-small` | One of 8 cores | 128 | `cfc4398` for `standard`; near `6564da2` for `large`; otherwise near `1f52c1b` |
| `model-deep` | Five of 8 cores | 512 | Near `6564da2` |
| `model-full` | 80 servers of 3 cores and 16 clients of 8, with round trips of 2 to 15 ms; 16 shards and 128 reader mounts | 128 | `1f52c1b` with added traces |

The roofline of `standard` is 0.39 s on idle drives. On `model-full`, 18 of its 20 checkpoints took 0.70 to 1.17 s. The other two took 1.8 and 3.8 s, with slow creates
and renames of unknown cause. There, the first checkpoint of new mounts takes 1.4 to 1.7 s. `many-files` waits for the kernel, which runs one mount's changes of a directory
one at a time. [journal/burst-latency.md](burst-latency.md) has the traces.

The kernel also runs a mount's flushes of one file in turn. A mount with `CAP_SYS_NICE` lets its ranks [share them](shared-file.md). Only the `model-small` figure of `shared-file` has that;
it is from `b8bc6ca7` on 32 cores, without the final verification. With writes of 64 KiB instead of one for each rank, the median is 0.94 to 0.99 s.
A small write at an unpredictable offset of a file that other mounts write takes a round trip: four mounts write 8,192 such rows in 1.2 s, against 0.2 s for interleaved or mapped ones.

| Variant on `model-small` | Result | Commit |
|---|---|---|
| `--shape random` | All 20 within twice their roofline plus 0.2 s | Near `1f52c1b` |
| `--drive-model smr`, aged as `hdd` | 0.71, 0.56 (20) | Near `6564da2` |
| `--zones-per-drive 64` | 0.87, 0.71 (10) | Before `37a06e1` |
| The buffers of a 1 GiB mount | 0.78, 0.72 (20) | Before `37a06e1` |
| `--readers-on-rank-mounts` | 0.64, 0.60 (6) | Near `6564da2` |
| `--light-writers` | 0.76, 0.65 (8). Their `fsync` has a p99 of 208 ms, and of 324 ms during checkpoints | Near `1f52c1b` |

A writer that fills the cluster at full speed about doubles the checkpoint time of other jobs. On 12 nodes with over 5% available, 0.72 s became 1.23 to 1.44 s, and up to 1.74 s in the writer's first 5 s.

## Results under faults, up to release 2004859

Each row is one run of `48da98f` on `model-small`. In every second checkpoint, two random nodes or leaders are killed, paused or flapping, or get slow data or metadata drives.

```sh
shinglefs bench checkpoint --profile model-small --scale 256 --zones-per-drive 128 --seed 201 \
  --fault kill,pause,slow,slow-metadata,flap --fault-count 2 --fault-every 2 --fault-target node,shard-leader,map-leader
```

| Cluster | Worst; median | Readers in the worst 10 s |
|---|---|---|
| Newly aged: 20 checkpoints | 1.04; 0.68 s | 99% |
| The same: 12 restores, whose limit is 2 s | 1.42; 1.04 s | 99% |
| Aged by `37a06e1`, after two hours of fault runs: 20 checkpoints* | 10.9; 0.93 s. Five of the last seven exceed 1.5 s, as [the cleaner falls behind](stranded-zones.md#the-cleaners-throughput) | 78% |

With a virtual machine for each node, pairs of real faults gave these times, one checkpoint each and in this order.* Without a fault they were 0.70 to 1.22 s.

| 2% and 5% loss | Partition from the mounts | One-way partition | Power loss | 10% and 30% loss | 150 ms delay, and 5 Mbit/s |
|---|---|---|---|---|---|
| 0.74 s | 1.77 s | 1.04 s | 1.61 s | 3.06 s | 8.39 s |

On 12 nodes at 85%, the data does not fit on ten, so writes wait for two slow or flapping nodes. In 200 s of either fault no call failed. The slowest checkpoint took 7.1 s, and the slowest write of a client that never pauses 7.2 s.

## Details of the method: data

Filling, ageing and the final verification run with drive timing off. The fill level is live data,
with parity and block trailers, as a fraction of the data drives' raw capacity.

| Part | Size | Content |
|---|---|---|
| Corpus | A tenth of the live data | Files of up to 1 GiB (scaled), at least two per reader |
| Checkpoints | As many standard ones as retention keeps in the run; at least six | Placeholders, which real checkpoints replace |
| Churn tree | The rest | Lognormal sizes with a mean of 3 MB (scaled) and sigma 1; about 512 files per directory |

Churn replaces a file by writing a temporary file of the same size, then `fsync` and `rename`. Skewed
churn sends 90% of the replacements to 10% of the files, which are spread over all directories. Ageing
is skewed churn of twice the free space. Content is a function of the file, its generation and the offset. Every read is
compared with it, and all files are read back after the run.

`--keep` keeps the cluster's directory, with enough mounts for every shape. A later run with that `--dir` and the same sizes
skips filling and ageing. It cannot detect a complete but outdated file from an earlier run.

With `--mount`, files go to `shinglefs-bench/` on the given mounts, which are assigned in turn to ranks, churn,
readers, and the further ranks of other shapes. Give `--config` for the cluster's capacity and counters, or `--raw-capacity`.

## Details of the method: background load

It runs during `checkpoint`, `restore` and `rebuild`. At a fill level of 0 only light writers run.

- **Readers** each have their own pace, read 8 MiB (scaled) at a time from the least recently read corpus file, and catch up
  after a stall. They use their own mounts, or with `--readers-on-rank-mounts` the standard job's. The **reader guard** requires 99% of
  the pace overall, 90% in every 10 s window, and a p99 latency under 1 s.
- **Churn** is skewed. `--churn-factor` multiplies its pace.
- A **probe** makes 20 rounds a second of `create`, `stat` through another mount, and `rename`.
- **Light writers** (`--light-writers [COUNT]`; 1,500 in the deployment) are library clients. Every second each creates, writes, fsyncs and
  renames a file of 100 bytes. Their directories, under `/shinglefs-light-writers`, are placed on the shards in turn, and stay.
- A **competitor** (`--competitor samples,streams,writes,scans`; needs root) is another user's unpaced job on mounts of its own: random reads of 128 KiB on four
  threads for each drive, whole corpus files, files of a rank's size, or `stat` of the churn tree. The report has its rates, and the pace of the slowest reader.
- With `--upgrade`, `local upgrade` restarts the nodes in turn throughout the rounds, and every second another mount is upgraded in place.

`scripts/plot_readers.py` and `scripts/plot_checkpoints.py` plot the JSON report of one shape.

## Details of the method: faults

This injects two random faults into every second round of `checkpoint` or `restore`, and clears them after the round's verification:

```sh
shinglefs bench checkpoint --fault-count 2 --fault-every 2 --fault-target node,shard-leader,map-leader --seed 1 \
    --fault kill,pause,slow,slow-metadata,flap,dead-drive,dead-metadata,partition,partition-mounts,partition-nodes,flap-link,slow-link,lossy-link
```

| Kind | Effect on a node | Start |
|---|---|---|
| `kill`, `pause` | SIGKILL, SIGSTOP | After a third of the best earlier time |
| `slow`, `slow-metadata` | Its data drives, or its metadata drive, are 3 to 400 times slower (`--fault-factor`) | Just before the barrier |
| `flap` | Paused for half of each period of 0.1 to 10 s (`--fault-period`) | Up to 10 s before the barrier |
| `dead-drive`, `dead-metadata` | Its first data drive, or its metadata drive, fails | Like `kill`, or up to 3 s before the barrier |
| `partition`, `partition-mounts`, `partition-nodes` | No traffic with any peer, with the mounts, or with the other nodes | The same |
| `flap-link` | No traffic for half of each period | The same |
| `slow-link` | What it receives is 6 to 800 ms late (`--fault-delay-ms`) | The same |
| `lossy-link` | Its kernel drops 1 to 30% of the packets that it receives (`--fault-loss`) | The same |

Random values are log-uniform. The shard leader is that of the checkpoint's directory. `--round-trip-ms` lengthens every round trip in all rounds.
The simulator runs the same job in virtual time.

## Details of the method: several hosts

`checkpoint` and `restore` can divide their load between client hosts of an existing cluster. Run the same
command on each, with its own `--host-index`, and a `--run-id` that no earlier run has used:

```sh
shinglefs bench checkpoint --profile model-full --fill 0.85 --config admin.toml --emulated-drives \
    --host-count 16 --host-index 0 --run-id 1 --fill-threads 512 --reader-mounts 128 --mount=/mnt/{0..12}
```

For `model-full`, define the cluster with 80 nodes of 23
data drives, `zone_size = "1MiB"`, `shards = 16`, `scale = 256`, `drive_size = "64MiB"` and `drive_model = "hdd"`.

Each host takes an equal share of the ranks, background load and fill level. Each of these 16 needs four mounts for ranks, one for
churn and eight for readers; `large` needs four more, and `wide`, `jobs` and `random` twelve.

The hosts exchange values through files in `shinglefs-bench/run-ID`, and measure from an agreed wall time, so the result is
uncertain by their clocks' skew. All print the same report. If one fails, all fail; if one is killed, the others wait for up to an hour.
A later run with the same number of hosts reuses the files. Host 0 injects and reports the faults, except for `kill`, `pause` and `flap`, which need a local cluster.

For 1,504 mounts, start 94 on each host. Fill through a few of them first, because a fill through all can saturate the hosts' links.
With `drive_size = "128MiB"`, also set `metadata_drive_size = "2GiB"`.

```sh
run="shinglefs bench checkpoint --profile model-full --fill 0.85 --config admin.toml --emulated-drives
     --host-count 16 --host-index 0 --fill-threads 512"
$run --run-id 1 --reader-mounts 32 --mount=/mnt/{0..6} --checkpoints 1 --skip-final-verification
$run --run-id 2 --reader-mounts 1424 --mount=/mnt/{0..93}
```

## Details of the method: corpus

Four threads per drive open, read and close files, without other load. `large` takes the least recently read file, after a
warm-up of a quarter of `--duration`. `mixed` and `small` read each file at most once, shuffled; small files are the smallest
eighth of the churn tree. `zipf` has exponent 1 and bypasses only the kernel's cache, so it may exceed the roofline of one seek per file or cell.

## Details of the method: job start

`bench job-start` uses the profile `hdd` with four reading mounts. Each step reports its time, and what does not depend on the host's load: the drives' time,
bytes and commands, and the FUSE requests. The drives' figures include the probes of idle drives for about 4 s.

| `--parts` | Steps |
|---|---|
| `environment` | Runs `--install` (by default `pip`, which needs a package index) on a local disk and on one mount. Times `--program` locally, on another mount cold and warm, on the remaining mounts at once, and sealed |
| `hot-file` | All mounts read one new file of a rank's size: together, and `--stagger` seconds apart |
| `selective` | One mount reads parts of a new file of that size: columns as in a Parquet file, random samples, and shuffled records |

## Details of the method: rebuild

One drive fails, or all of a node's with `--whole-node`, on one node or on two with `--failed-nodes 2`. The time runs from the
failure until no segment is degraded. From status samples 0.5 s apart, the report derives the time until no segment missed two
columns, the spread of the repair over drives and nodes, the largest share of any 10 s that a drive spent on repair that was
not urgent (its budget is 60%), and an extrapolation to a 17 TB drive among 1,840. `--checkpoint-interval` saves checkpoints meanwhile.
With `--keep`, the failed drives return empty at the next start, so take no other figures there.
