# The full topology on separate machines

## Problem

One host cannot age `model-full`: it has 115 GiB of drives and 6.1 million files. Nor can it show whether
metadata throughput grows with the shards.

All figures are from separate virtual machines with 4 GiB per core, a round trip of about 3 ms, TLS, five voters,
and emulated drives on tmpfs under the HDD timing model. Their traffic passes through tunnels that use the machines'
own cores. Their processors may differ by a factor of two, and their clocks by tens of milliseconds.

## Checkpoints

**Scale model**, scale 256: 80 storage machines of 3 cores with 23 drives of 64 zones, and 16 client machines of 8
cores. 512 ranks used 64 mounts, readers 32 and churn 16. `docs/benchmarks.md` has the command. Each row is one run.

| Run | Code | Shards | Data | Checkpoints | Worst | Median | Readers: overall, worst 10 s, p99 |
|---|---|---|---|---|---|---|---|
| A | Before `e5c6f73` | 64 | 8%, not aged | 5 | 1.83 s | 1.72 s | 97.5%, 88.0%, 1.12 s: **missed** |
| B | Before `e5c6f73` | 64 | 85%, aged | 6, then stopped | 19.6 s | 12.4 s | Not reported |
| **C** | `7cd4463` with `a54f3dc` and `15c7327` | 16 | 85%, aged | 20 | **2.55 s** | 2.01 s | 100.0%, 93.0%, 0.89 s: met |
| D | As C | 64 | The drives of B | 8 | 2.76 s | 2.22 s | 99.6%, 89.9%, 1.49 s: **missed** |

The target of 2 s is **missed**; the roofline is 0.41 s. Ageing was the full twice the free space. The times of C were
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

The target is 6: creates meet it, and lookups **miss** it. The leaders' machines were 72% to 100% busy, the clients' at
most 32% (66% in the last row). There was no election.

The first guess was that one slow or popular shard held back the closed-loop clients. A uniform distribution did not
help: Zipf 0.9 gave 141,000 in the second row's setting. Instead, all leaders were busy with packets. A client creates in one directory,
so its requests share a connection and are batched. Its lookups go to all shards, and the batches shrink:

| A leader in the last row | Lookups/s | TCP segments received per lookup | Cores: node process; other processes, such as the tunnel |
|---|---|---|---|
| 1 shard | 117,000 to 173,000 | 0.3 | 1.6 to 1.7; 0.7 to 0.8 |
| 8 shards | 50,000 to 59,000 | 1.2 to 1.5 | 1.0 to 1.1; 1.3 to 1.4 |

One shard alone also fell to 22,000 and 33,000 lookups/s on 2 cores when 256 clients had 8 requests in flight each. The
ratio on a network with cheaper packets is not measured. Delaying frames to enlarge batches slows a single caller
([rpc.md](rpc.md)), so nothing was changed.

**Overload costs throughput.** With 128 clients and 16,384 creates in flight, one shard served 4,600 creates/s instead
of 15,600, with a p99 of 6 s and no error (one run). The cause is not established. A request is sent again after 5 s,
which adds load at such latencies.
