# Slow disks and partial partitions

## Problem

In the [independent check](final-check.md), two nodes with slow disks stalled writes and reads for 15 to 20 s. Two nodes that only the mounts could not reach
stalled reads for 14 s. In both cases the cluster map listed the nodes as up.

The simulation has 20 nodes with two drives of 96 zones, 4 shards and 6 mounts. Each mount writes small, mixed and bulk files, and reads in two loops. For 20 s,
two nodes that lead Raft groups get the fault. "Slow" adds 1.3 s to a flush and 144 ms to every command, because the check's three drives shared one disk.
All figures are single runs.

## Slow disks

Wrong guess: a Raft leader on a slow disk. With only the metadata drives slow, no operation took over 62 ms, because the three other voters commit.

| Cause | Evidence | Fix |
|---|---|---|
| A drive's speed was measured without its flush, and only on large transfers | With flushes of 1.3 s, no drive was ever listed | Whole batches are measured too, for reads and writes apart |
| The hedge budgets suit one drive among hundreds. Two nodes of twenty used them up, and a write asked only once | Reads and writes ended at the request timeout of 15 s | No budget applies if the other drives are 10 (writes) or 16 (reads) times faster |
| The cleaner does not hedge, so its appends waited for that timeout, and writers ran out of segments | At 83% full, writers were refused throughout, and the cleaner's appends timed out | It seals a segment that a listed drive delays, and avoids the node |
| A read of a freed segment waited for the slow drive, which alone had not reset its zone | A directed test. Probably the read of 6.8 s below | A decode that meets a reset zone asks the shard after 500 ms |
| The one read in 16 that probes a slow drive delayed its caller by 500 ms | From the code | It is decoded at once |
| Two nodes of twelve exceed a tenth of the drives, so their list was not published | From the code | Two nodes are always published |

The longest write of a small / mixed / bulk file, and the longest read, in seconds:

| Cluster | Code | Writes | Read |
|---|---|---|---|
| 10% full, zones of 512 KiB | Before | 15.0 / 15.1 / 17.1 | 15.0 |
| | The first two fixes | 1.6 / 1.6 / 2.9 | 2.5 |
| 83% full, zones of 512 KiB | Before | 15.9 / 20.8 / 16.3 | 15.0 |
| | The first two fixes | 2.9 / 7.8 / 6.3 | 6.8 |
| 83% full, zones of 256 KiB | The first two fixes | 15.6 / 19.4 / 18.4 | 2.5 |
| | All fixes | 5.1 / 6.8 / 5.5 | 2.5 |
| | **Commit `26fda44`**, which also changes placement | 3.0 / 6.2 / 5.1 | 1.5 |
| | The same, with two nodes powered off instead (another seed) | 3.6 / 3.6 / 4.5 | 2.5 |

The fixes within a row were not measured apart. The tests in `partial_failures.rs` isolate the cleaner and the freed segment.

**Not kept: mounts also seal a segment that a slow drive delays.** On three seeds the longest write took 5.5, 6.5 and 13.0 s, against 6.8, 7.1 and 8.2 s with their hedges alone.
That variant only omits the test of `is_hedged` in `append_stripe`.

## Nodes that only the mounts cannot reach

Their shards kept their leaders, so every request to them waited for the end of the partition. After 30 s the mounts' sessions would have expired.

| Option | Assessment |
|---|---|
| Mounts report the node, and its leaders move | Not built. One mount with a bad link would move leaders for all, and two mounts may share no reachable voter. Drives would need a second mechanism |
| Shorter timeouts | Not built. They cannot tell a deep drive queue from a partition, and do nothing for a leader |
| **Ping through other nodes, and relay while only that succeeds** | One mechanism for shards and drives. It changes nothing for a node that is slow or down |

| Longest operation | Before | With relays |
|---|---|---|
| Simulation, 10% full, partition of 20 s | 20.3 s | 3.1 s |
| Twelve real processes, TCP and nftables, partition of 10 s | 11.0 s | 2.1 s |

## Without faults

Five checkpoints on `model-small`, 20% full, had a median of 0.81 s before and 0.79 s after these and other changes. That is one run each, at a load average of 140 to 350.

## What remains

- At 83% full, writes beside two slow nodes took up to 7.0 s on three seeds. They probably wait for segments: a drive is listed only after 2 to 6 s, while a silent node is down after 1.5 s.
- The cleaner still waits for slow drives on a cluster that needs their nodes for full-width segments. Avoiding them there would make it widen its own copies for ever.
- All requests for one node go through one relay per mount. Its throughput was not measured.
