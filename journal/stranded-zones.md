# Space beside slow and flapping nodes

## Problem

Writers avoid a slow node, so every freed segment leaves an empty zone there that nobody uses. On 12 nodes at 85% the data does not fit on the other ten.
[The first answer](cleaner-reserve.md) made the cleaner write to the slow nodes. Each copy then ran at their speed, and held a reserved segment meanwhile. Beside two nodes
that paused for 1 to 3 s, a checkpoint took 110 s and writes got ENOSPC; beside drives ten times slower it took 29 s.

## Decision

Nobody writes stripes to a slow node. Sealed columns move there in the background (b9153fa). A move costs two transfers of a zone for each zone that it frees, and a copy
at 80% utilization seven. It needs one node instead of ten and no reserve, and a pause only delays it.

| Option | Result |
|---|---|
| The cleaner's output goes to the slow nodes | The figures above |
| Victims ranked by the zones that they free on the other nodes | Kept, but only as a guard: on 12 nodes an average victim then has no yield |
| Each shard plans moves from the cluster status | All shards moved to one drive at once, and gave up when the node was declared down |
| **The map leader publishes destinations, each for one shard at a time** | Below |

The load is a checkpoint of one segment every 2 s, beside a client that replaces files of half a segment without a pause, on 12 x 2 drives of 96 zones at scale 64.
Each figure is one run. The last column counts the seeds 0 to 49 of `shinglefs-sim --liveness` that pass. Rows include those above.

| Change | Slowest checkpoint: flapping; ten times slower | Seeds |
|---|---|---|
| None (37a06e1) | 110 s and ENOSPC; 29 s | 35 |
| Moves; narrow segments before slow ones | 37 s; 17 s | 33 |
| The next table | 5.2 s; 1.6 s | 45 |
| [Hedges by the drive's estimate](#hedges); copies narrow if the data fits | See [the results](checkpoint-shapes.md#results-under-faults-up-to-release-2004859) | 47 |

The moves alone ended ENOSPC but helped no seed. The logs showed these causes, whose remedies were not measured apart:

| Cause | Remedy |
|---|---|
| Six copies each reserved a segment, which took all writable ones. The deficit then kept six copies running | No more copies than the reserve holds, and mounts borrow from the reserve while they run |
| The score chose old victims of 95%, at a yield near zero | The emptiest first, below the lower watermark and during a fault. This also replaced the separate tasks for long tails |
| Eight open segments on the faulty nodes held all the slack, and never counted as idle | They are victims once they have no durable, uncommitted stripe |
| Pauses under 0.5 s were never published, so each shard returned to the node every 3 s | Nodes report their own pauses and round trips |
| A slow voter delayed resets by two of its writes in series, while the cleaner ran on | The waits overlap, and pending resets count against the deficit |
| Pacing counted a burst for each shard, so a writer that changed shards escaped it | The mount reports its burst |

## Hedges

On timed drives in the simulator, 24 of 113 checkpoints under random pairs of faults took over 1.5 s, and up to 4 s. A paused node delays more than the 16 stripes of
the hedge budget, and the rest waited five times as long. The budget exists because lateness does not tell a fault from overload. Readers already settle that by a
probe, so a trailing column now uses the same probe and estimate, and a confirmed fault needs no budget (909a534). A leader that only the mounts could not reach cost 2 s until
its relay; that now takes 0.6 s. All 120 checkpoints then took under 1.4 s. On aged `model-small`, pairs of kills and pauses went from 1.1-4.7 s to 1.0-1.4 s.

## Tails and repair

Two failed nodes of 20 are in three quarters of the open segments, and cost about 18 of 45 writable segments. Continuing a segment on a rebuilt column was not built:
it would save half of the transfers of cleaning the tail, and in the deployment the tails are 0.5% of the writable segments.

What exhausted the model was the urgent repair of the segments that both nodes share, 5 s after they stopped: 35 segments of zones, at twice the readers' weight. Until
a column is lost, that repair now keeps to its budget and stops at the lower watermark. By arithmetic, two destroyed nodes of the deployment are then protected up to 6 minutes later, of 27.

## A writer that fills the cluster

The first guess for the 35 s was the pacing. But the sealed bulk segments were only 93% live: a chunk never spans stripes, and at scale 256 a stripe has eight rows.
With 6% available, the cleaner had only that padding to collect. Chunks now end at cell boundaries, and the cleaner stays idle until the cluster is full.
Before the space ran out, the checkpoint already took 1.85 s instead of 0.75 s, because both writers were in class `Bulk`. A writer now leaves that class after 2 s.

## The cleaner's throughput

On a `model-small` that had taken two hours of fault runs, mixed faults in every second checkpoint gave 5 to 25 s from the tenth on. Each fault leaves tails, and the cleaner copied
only 3 MB/s. It also mixed the surviving checkpoint data with cold data, so that retention no longer freed whole segments. At one writable segment, a checkpoint ran on ten drives.

| Change | Slowest checkpoint of that run |
|---|---|
| Twice the copies while the cleaner is behind (c52908e) | 32 s |
| Also: short-lived survivors return to generation 0, the copy window doubles, and a burst borrows from the reserve for throughput (48da98f; not measured apart) | See [the results](checkpoint-shapes.md#results-under-faults-up-to-release-2004859) |

The times on that cluster still rise from fault to fault: a double fault every 40 s makes tails faster than its cleaner removes them. Continuing the segments is the next step.

## Limit

Where the live data exceeds the healthy nodes, writes can go no faster than the faulty nodes accept columns. At 48da98f, 45 seeds pass. Seeds 9, 12, 38 and 49 have 12 nodes at 85% or 90%,
and seed 28 has 16 at 90%. Two of the nodes are nearly unusable, and the clients replace 0.4% of the capacity each second.
