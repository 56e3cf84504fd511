# The full topology on separate machines

## Problem

One host cannot age `model-full`: it has 115 GiB of drives and 6.1 million files. Nor can it show whether
metadata throughput grows with the shards.

All figures are from separate virtual machines with 4 GiB per core, a round trip of about 3 ms, TLS, five voters,
and emulated drives on tmpfs under the HDD timing model. Their traffic passes through tunnels that use the machines'
own cores. Their processors may differ by a factor of two, and their clocks by tens of milliseconds.

## Checkpoints

**Scale model**, scale 256: 80 storage machines of 3 cores with 23 drives of 64 zones, and 16 client machines of 8
cores. 512 ranks used 64 mounts, readers 32 and churn 16. `docs/reference/benchmarks.md` has the command. Each row is one run.

| Run | Code | Shards | Data | Checkpoints | Worst | Median | Readers: overall, worst 10 s, p99 |
|---|---|---|---|---|---|---|---|
| A | Before `e5c6f73` | 64 | 8%, not aged | 5 | 1.83 s | 1.72 s | 97.5%, 88.0%, 1.12 s: **missed** |
| B | Before `e5c6f73` | 64 | 85%, aged | 6, then stopped | 19.6 s | 12.4 s | Not reported |
| **C** | `7cd4463` with `a54f3dc` and `15c7327` | 16 | 85%, aged | 20 | **2.55 s** | 2.01 s | 100.0%, 93.0%, 0.89 s: met |
| D | As C | 64 | The drives of B | 8 | 2.76 s | 2.22 s | 99.6%, 89.9%, 1.49 s: **missed** |

These runs **missed** the target of 2 s; [checkpoint-path.md](checkpoint-path.md#the-full-topology-on-80-machines) has the fixes. The roofline is 0.41 s. Ageing was the full twice the free space. The times of C were
1.36, 1.75, 1.66, 1.33, 2.07, 2.17, 1.87, 1.98, 1.91, 2.29, 1.95, 2.55, 2.04, 2.35, 2.28, 2.08, 2.02, 2.01, 2.07 and
1.86 s. The cleaner copied 25 GB, in all 20 intervals. The longest read took 6.3 s in C and 16.4 s in D. Two intervals
of C took 30 s instead of 20 s, and those of D took up to 41 s; the cause was not examined.

Afterwards all 79.5 GB of the corpus and churn tree were verified in C and D, and no drive had rejected a write. After
C, `fsck` was clean in 46 s, and every shard was still in its first term. D began with a restart of all 80 nodes, which
had been killed during B; the cluster was healthy after 10 s.

| CPU load during the checkpoints of C | Median machine | Busiest machine |
|---|---|---|
| Storage, mean | 15% | 51% |
| Storage, busiest second | 33% | 81% |
| Clients, mean; busiest second | 15%; 35% | 17%; 51% |

The other runs were similar, with at most 82% in any second. No machine was saturated for a whole second, but shorter
bursts and the round trip are part of the times. Filling took 129 s and ageing 159 s in C, with timing off.

### What went wrong in B

- **Checkpoints waited for the cleaner.** Ageing left about 30 writable segments, of a target of 338, and a checkpoint
  fills 57. With timing on, the samples stayed below 80, while the drives were only 56% busy. The limit of one task per 256
  segments allowed 44 tasks, before rounding up per shard, for 1,840 drives. It now allows at least one per 20 drives,
  which is 92 here, and changes neither the deployment nor the other profiles.
- **Open segments held the free space.** With 64 shards, 750 segments of 11,600 were open and about half written. This
  is an effect of 64 zones per drive: the deployment has a thousand times as many segments. C therefore used 16 shards.
- **Half of the drives had only their reserve, or no empty zone.** `e5c6f73` pools the reserves of a node.
- **The barrier itself waited for the cleaner.** Hosts exchanged the start time in small files, and one learned it up to
  2.6 s late, which counts as checkpoint time. Short values are now symbolic links. No host was late in C or D.

The gain of each change by itself was **not measured**: C also has `040d935`, and D started from a cleaner that had run
without timing during the restart.

The benchmark called A a valid aged run, because conversion of staged files counts as copying by the cleaner. That test
alone does not show that a cluster is aged.

## Metadata throughput from 1 to 8 shards

Each shard had its own five machines of 2 cores; there were 16 client machines of 8 cores. The code was a development
build from shortly before `d8227ee`. Runs lasted 7 to 9 s, on 48,000 uniformly chosen files. A figure is the sum over the
hosts while all of them ran. Runs with 1 and 8 shards alternated, and each run with one shard used other machines.

| Thousands per second | 1 shard | 2 | 4 | 8 shards | Ratio of medians |
|---|---|---|---|---|---|
| Durable creates; per shard 32 clients with 128 in flight | 17.5, 18.3, 19.6 | 42.8 | 76.3 | 132, 138, 140 | **7.5** |
| Lookups; per shard 32 clients with 64 in flight | 37.5, 48.7, 55.3 | 72.7 | 83.3 | 103, 112, 128 | **2.3** |
| Lookups; 16 clients with 1,024 in flight | 57.6, 65.6, 72.1 | | | 237, 244, 251 | **3.7** |
| The same on machines of 3 cores, with the code of run C | 117, 130, 173 | | | 396, 453, 474 | **3.5** |

The target is 6: creates met it, and lookups **missed** it until the change below. The leaders' machines were 72% to 100% busy, the clients' at
most 32% (66% in the last row). There was no election.

The first guess was that one slow or popular shard held back the closed-loop clients. A uniform distribution did not
help: Zipf 0.9 gave 141,000 in the second row's setting. Instead, all leaders were busy with packets. A client creates in one directory,
so its requests share a connection and are batched. Its lookups go to all shards, and the batches shrink:

| A leader in the last row | Lookups/s | TCP segments received per lookup | Cores: node process; other processes, such as the tunnel |
|---|---|---|---|
| 1 shard | 117,000 to 173,000 | 0.3 | 1.6 to 1.7; 0.7 to 0.8 |
| 8 shards | 50,000 to 59,000 | 1.2 to 1.5 | 1.0 to 1.1; 1.3 to 1.4 |

One shard alone also fell to 22,000 and 33,000 lookups/s on 2 cores when 256 clients had 8 requests in flight each.

### Batching point reads

| Option | Outcome |
|---|---|
| Yield before each write | Slows a single caller ([rpc.md](rpc.md)) |
| The kernel's Nagle algorithm | Behind a request that gets no prompt answer, the next waits for a delayed acknowledgement. Not built |
| A fixed delay | Too long for an idle leader, and too short for a round trip of 15 ms under load. Not built |
| **Hold a read while fewer are queued than are in transit** | No delay below four reads in transit, and about two batches per round trip above |

The server also polls such a handler on the connection's task, so that one batch of requests yields one write. The two changes
were measured only together, as `e5ddfd5`. A read that waits in its handler stops counting as in transit once a later call is answered.

There were 40 storage machines of 2 cores and 16 client machines of 6 cores. Runs with 1 and 8 shards alternated, and those with one shard
used different machines. The old version ran afterwards on the same machines.

| Thousands of lookups per second | Version | 1 shard | 8 shards | Ratio of medians |
|---|---|---|---|---|
| **Scaled load**: 32 clients; per shard 64 in flight each, and 2 client machines | Old | 40, 46 | 136, 199 | 3.9 |
| | New | 120, 121, 124, 135, 139, 146 | 777, 846, 867, 887, 896, 929 | **6.8** |
| Fixed load: 16 clients with 1,024 in flight | Old | 61 | 222 | 3.6 |
| | New | 106, 113, 125, 161 | 804, 894, 910, 912 | 7.6 |
| 256 clients; per shard 8 in flight each | New | 55, 57, 62 | 279, 292, 298, 311 | **5.2** |

The first row gives every leader the same connections and requests in flight with 1 and with 8 shards. A leader received 0.13 to 0.2 TCP
segments per lookup there, and 1.3 to 1.7 in the last row. That row still misses 6. The likely reason is that closed-loop requests pile up
at the slowest leader, so that the other connections have too few in transit to batch. Comparing it with one shard and 32 clients, as the
first table does, gives 2.3 again, but that changes a leader's connections eightfold together with the shards.

Creates, with 32 clients per shard, gave 17,700 and 21,400/s on one shard and 130,000 and 133,000/s on eight. A third pair was lost to a
mistake in the schedule. A later run on one shard, with the changes below, gave only 9,100/s; two others under more load gave 15,600.

### Overload

One shard once served 4,600 creates/s with 16,384 in flight. The guess was the resend after 5 s. But at that load a create takes 1 s, and a second
attempt did not collapse. With 65,536 in flight it did, with three elections: every request went straight into Raft, and heartbeats
waited behind them. Each election and each timeout then resent everything.

Now at most 4,096 proposals are inside Raft, and a resent mutation waits for the original instead of adding a log entry. The two were
measured together. Each cell is one run of 30 s, with 128 clients and a leader of 2 cores:

| Creates in flight | Before | After |
|---|---|---|
| 16,384 | About 15,000/s, with a stall of 3 s | 15,600/s; slowest create 2.1 s |
| 65,536 | 6,600/s while all hosts ran; 3 elections | 15,700/s; no election |

## The full topology on one machine

The fill of the churn tree ran at 450 files/s, with 17 ms of CPU per file. The guess was a segment lease per file. That was one of four causes,
and not the first. Profiles of the nodes showed the others:

| Cause | Change |
|---|---|
| Each of 64 busy shards asked the map leader for the cluster's usage up to 50 times a second, and each answer visited all 1,840 drives several times. That took over half of the map leader's CPU, under the lock that placement needs | The summary is reused for 10 µs per drive |
| Each survey rebuilt its index of all drives, and each drive listed its segments on all shards every 10 s | The index follows the map's version, and a pass waits 2 s per shard |
| Placement ranked all drives even when it then chose a pooled segment | Only a bulk request does |
| All 104 mounts wrote to all 64 shards, so each pair saw a file every few seconds, and leased a segment for it | The fill writes a directory through the mount that created it. The churn during the run still uses any mount |

The first two changes gave 1,800 files/s, and all four 5,300 to 6,500. Other work loaded the machine differently in each of these single runs, and the
first had its drives on a disk, the others on tmpfs. A mount that writes to a shard less than once a second still pays a lease for each file: holding it
longer would take three open zones for every pair of mount and shard.

## More nodes

`bench checkpoint --nodes N` changes the shards, mounts, ranks, readers and churn with the nodes. These runs are a **scale model** at scale 256, 10% full and not aged. Ten to 27 nodes, or
17 to 50 mounts, shared each virtual machine of 8 cores, and those lost up to 40% of their CPU time to other tenants.

![Checkpoint time by cluster size](../docs/images/cluster-sizes.svg)

| Nodes × drives | Ranks | Median; worst | Last create; last `fsync`, in the median |
|---|---|---|---|
| 20 × 23, two runs | 128 | 1.66; 2.23 s, and 0.96; 1.19 s | 0.98; 1.59 s in the first |
| 80 × 23 | 512 | 1.42; 1.72 s | 0.90; 1.25 s |
| 320 × 6 | 512 | 2.65; 6.31 s | 1.66; 2.15 s |

The target, 1.25 times the time of 80 nodes, is **missed** on these machines. 320 nodes of 23 drives have not run, and the main job with 1,500 clients
has [no valid run](checkpoint-tail.md#runs-on-56-machines). An aged `model-small` on one machine of 32 cores, with 1,490 library clients that looked up 750 names a second for 90 s from
before the first checkpoint, took 0.62 to 0.85 s in five checkpoints.
