# The control plane at true size

## Problem

No run had had the true number of segments, and a review had found loops over all drives, shards or segments. `bench control-plane` was written first.
"Before" is 226aae1 and "after" is 6f2fb45. Each figure is **one run** on an idle machine of 32 cores, with 80 nodes, 64 shards and 1,500 mounts.
The changes were measured only together.

| | Before | After | Change |
|---|---|---|---|
| Idle map leader | 0.16 cores, 4.3 MB/s | 0.09, 1.1 | Differences of the map and the usage tables; drives indexed by node; cached capacity |
| Idle shard leader | 0.12 cores, 565 MB | 0.05, 266 | Surveys only after changes; read buffers that start at 1 KiB instead of 144 KiB |
| Idle node | 0.15 cores, 75 reads/s on each drive | 0.015, 0.2 | [restart-verification.md](restart-verification.md) |
| p99 of a job's first grants; the next job's | 93; 69 ms | 43; 32 ms | One dispatch per batch of requests; no copy of every node's drives per segment |
| Map leader in that burst | 0.6; 2.2 cores | 0.4; 0.4 | A bind no longer causes an early heartbeat on a drive with much space |
| First rebuild; first cleaning task | 1,760; 1,537 ms | 344; 146 ms | The planner starts tasks between surveys |

## Wrong guesses and failures

- The survey was tuned for 1% of a core. It took about 40% of the busy CPU samples in a profile, on a machine with slower memory.
- Differences alone do not bound the usage traffic, because under load every shard's row changes all the time. Routine changes of a row are therefore paced.
- **800 nodes did not start**, on one machine in 200 s and on eight in 100 s. All need the whole map of 350 kB at once, the replies came after the heartbeat's timeout,
  and the nodes asked again. A second start on eight machines did succeed. With whole copies paced (8305f65), a power cut of 800 nodes ended after 4 s.
- A burst of all 1,500 mounts on all 64 shards took 15 s before and 8.6 s after, on 8 cores for the whole cluster. Once calls stall for a second, every mount pings
  through two more nodes, and the TLS handshakes add to the overload. That amplification remains; the benchmark's mounts now use no relays.
- 15,000 mounts with 1,280 handshakes at once through one tunnel timed out, and the benchmark did not retry. It now does.
- Sending keep-alives every 10 s without handles was rejected: a partition of 21 s could then fail a mutation with `EIO`.
- Sessions and connections close only after an hour, because a checkpoint on cold ones took 1.45 s instead of 0.8 s.

## Checkpoints on more nodes

[full-topology.md](full-topology.md#more-nodes) has the times. The machines lost up to 40% of their CPU time to other tenants, and the same cluster of 20 nodes gave medians of
1.66 and 0.96 s. The last create, of eight serial ones on each mount, returned after 0.4 to 2.5 s, and the last `fsync` typically 0.3 to 0.6 s later at every size. No trace
separates the machines' delays from the shard's.

| Failed run | Result |
|---|---|
| 20 nodes of 23 drives on one machine of 8 cores, and their 50 mounts on another | 3.2 to 9.4 s |
| Aged `model-full` with 64 zones on 16 machines, 200 mounts and 1,300 light writers | No checkpoint ended. Nothing was writable, and writes waited 77 s. Their blocks of 4 KiB are not scaled, so they write twice as much as the churn |
| The same with 1,304 library clients that only look up names, after a `SIGKILL` of all nodes | Mounted after 17 s. One checkpoint, of 21 s. Lookups fell 80 s behind, with 25 mounts on each 4 cores; the cause was not established |

## The control plane

`shinglefs bench control-plane` runs the production services with 24 drives of 74,508 zones per node, 85% full, without payload. Cleaning and rebuild workers are
stubs. One shard and one node have their true tables, or all with `--complete`. Each column is one run, with the whole cluster on one virtual machine of 32 cores.
The larger one kept about 20 of them busy.

| | 80 nodes, 64 shards, 1,500 mounts | 800 nodes, 640 shards, 15,000 mounts | Target |
|---|---|---|---|
| Idle map leader | 0.09 cores, 161 MB, 1.1 MB/s | 0.66 cores: **missed**; 222 MB, 11 MB/s | 0.25 cores |
| Idle shard leader, with a session of every mount | 0.05 cores, 266 MB, 0.06 MB/s | 0.48 cores: **missed**; 571 MB, 0.34 MB/s | 0.25 cores |
| Idle node, with a connection of every mount | 0.015 cores, 562 MB, 0.02 MB/s | 0.08 to 0.14 cores, 900 MB, 0.05 MB/s | |
| p99 of the first grants: of one job, with 1/23 of the mounts; of one shard's share of all mounts | 32 to 43; 20 ms | 348 to 707; 71 ms: **missed** | 50 ms |
| First rebuild after a drive failure; the map leader meanwhile | 0.34 s; 0.3 cores | 0.5 s; 0.76 cores | |
| First cleaning task after space becomes short | 0.15 s | 0.27 s | |
| Power cut: available after; reads of each drive | 3 s; 154 | 21 s; about 1,200 | |

On seven machines and without mounts, the 800 nodes were available 4 s after a power cut, and the idle leaders used 0.47 and 0.06 cores. So a shard leader's idle cost is its 5,000
keep-alives a second.

With `--complete`, all 12 million segments, the 80 nodes had 0.08, 0.05 and 0.03 idle cores, 0.7 to 0.9 GB each, and grants in 33 and 18 ms. They were healthy 28 s after the power
cut, with all 320 replicas loading on one machine. These shards hold no files, whose snapshots add to that.

**The next limit is the map leader.** It decodes every drive's report four times a second under one lock, so by extrapolation it needs a whole core at 1,200 to 1,700 nodes.
The fixed limits are 65,536 sessions of a shard, 131,072 connections of a node and 4,096 shards.
