# The cleaner's throughput on the full topology

## Problem

With 1,504 mounts on an aged `model-full`, the cleaner copied 31 MB/s beside 7.8 MB/s of churn and still fell behind, until checkpoints waited up to 48 s for space
([checkpoint-tail.md](checkpoint-tail.md#what-the-slow-checkpoints-waited-for)). `model-small` has the same load per drive, and keeps its target.

## The question for many machines

One host cannot hold an aged `model-full` of 128 zones: its drives take 230 GiB. The suspected limit is per node, and needs 23 drives on each of many nodes.
**What bounds the cleaner on 80 nodes, and does the main job then meet T1 and T2 with 1,504 mounts?** The cluster has 80 machines of 3 cores, one for each node, and 16 of 8 for the mounts.
With two nodes on 4 cores, ageing 128 zones was too slow to finish.

## Setting

**Scale model**: scale 256, 128 zones, 16 shards, 2 GiB metadata drives, round trips of 2 ms or more. Traffic passes through tunnels on the machines' own cores. The hypervisor took 20% to 60% of the CPU time
of about a third of the machines, and which ones changed within minutes. Twelve client machines were exchanged for that reason, without a lasting effect. No case was reproduced on one host first, apart from the tests named below.

| Cluster | Ageing |
|---|---|
| First | a4d64519, with two copies for each node. Filling and ageing took 18 minutes |
| Second | The same, with four copies, and with staging spread over all drives to avoid the [moves](#hot-drives). 20 minutes |

## Causes

Each copy logged its waits. A file on each node changed single parameters while the job ran, so most comparisons are successive minutes of one run.

| Cause | Evidence | Change | Gain by itself |
|---|---|---|---|
| One copy took its node's whole `cleaner_memory` | A task waited 10 to 26 s for memory, and then copied for 8 to 11 s. `model-small` has a quarter of the drives on each node, so it never met the limit | One copy for every five drives of a node (8401d250) | From 15 to 21 MB/s to 47 to 52 MB/s. That minute also had load-aware destinations |
| All shards started every unused task | When space became scarce, each shard saw its own urgent victims beside the others' old scores. 1,396 tasks started in one second, against a limit of 184 | A shard adds only its part of the unused tasks (8401d250) | About 200 tasks at most in the samples that were read, and 248 once beside a partitioned leader |
| Rebalancing concentrated the corpus | See below | Moves take any segment that is three quarters live (1c7168f4) | Not measured: no cluster was aged with it |
| Hedged reads sustained an overload | See below | They need a token for their first 6 s (a4bc38e0) | The median drive went from 70% to 59% busy, and from 362 to about 315 kB/s of reads. Six client machines changed too |

**Write amplification.** The churn's mounts write 2.5 files a second to each shard, so 6.5 of its 7.8 MB/s are staged and then converted. That adds 0.8 to the figure of `bench churn`.
Victims were 56% to 83% live. The first guess was that the cleaner copied short-lived checkpoints: they were 4% of the victims' bytes in the one sample, early in a run.

### Hot drives

The tenth of the drives that were over 90% busy were the three staging drives of each node. The first guess, their staged writes, explains only part: they also served 1.6 times the reads.
They held 1.41 times the mean share of the corpus, and the busiest drive 2.5 times. During the fill, 14,000 zones of staging waited for conversion on them. Rebalancing then refilled them with 10.7 GB of the segments with the most live bytes, which are the corpus.
A new drive in a deployment would get the same selection. On the second cluster, staging drives served 1.05 times the reads of the others.

| Tried | Result |
|---|---|
| Staging leaves a drive that is 60% or 70% busy with reads and writes together | No change on the first cluster. On the second, about 90 instead of 120 of the 240 were over 90% busy, in half a minute. Not kept |
| Other columns avoid drives that are 77% busy | Those drives collected up to 25 empty zones, and half of all drives had at most one, which a burst needs. Not kept |

Readers cannot avoid a hot drive by reading parity. The benchmark writes its corpus with full buffers, so a file of 16 stripes had 99 extents, and nearly none was a whole stripe.

### Hedges

With 1,424 mounts of one reader each, the drives read 670 MB/s for 390 MB/s of readers. On 32 traced mounts, decodes added 39% to 53%, and two thirds of them began after their read's deadline. Those mounts were new, so up to half of these used their initial tokens.
Such a mount has samples of few drives, so all others seem punctual, and any read that is 1.5 s late was hedged. The limit of four hedges applies to each mount.
`queue_of_a_healthy_drive_causes_few_decodes` has not run without the change.

## Runs of `standard`

Every read and every checkpoint was verified. **No run with 1,504 active mounts is valid.**

| Run | Cluster, code | Active mounts | Checkpoints, in seconds | Writable segments, of 685 |
|---|---|---|---|---|
| 1 | First, a4d64519 | 112 | 0.89 | 403 |
| 2 | The same, with one copy for each node, and four from the sixth on | 1,504 | 2.42, 1.28, 0.88, 0.87, 0.94, 4.36, 0.98, 8.22, 3.24, 5.34, 1.56, 1.41, 1.11; then stopped | 118 to 486 |
| 3 | The same, with four copies | 1,504 | 1.21, 1.88, 22.2, 12.5, 5.55, 4.31 | 59 to 628 |
| 11 | Second, as it was aged | 112 | 1.71 | 426 |
| 12 | Second, nearly 3b9c0b53 | 1,504 | 4.92, 7.57, 4.71, 4.23, 3.69, 17.8; then stopped | 76 to 406 |
| **13** | Second, 3b9c0b53 with a4bc38e0 | 1,504 | 12.5, 9.81, 6.28, 11.3, 0.88, 0.88, 6.54, 8.54, 9.99, 1.25, 1.03, 0.96, 4.63, 1.38, 4.16, 0.95, 1.04, 1.07, 10.4, 1.39 | 14 to 484 |

**Run 13 misses T1.** No slowest rank waited for space.

| Its checkpoints | Slowest rank |
|---|---|
| Ten of 4.2 to 12.5 s | Round trips, for nearly all of the time. Its host lost 39% to 74% of its CPU demand, and six were on one machine. That those hosts' tunnels dropped packets is a guess |
| Ten of 0.88 to 1.39 s | `create` 0.09 to 0.24 s, `fsync` 0.60 to 1.12 s, nearly all of it on the drives, and `rename` 0.02 to 0.51 s. Their hosts lost 20% to 60%, so steal alone does not separate the two groups |

Before creates left the kernel's lock, they took 0.3 to 0.5 s of such a checkpoint. The total did not fall, because the drives end no sooner. The roofline is 0.41 s.

Readers got 99.6% overall, with a p99 of 2.2 s. Their first three periods of 10 s had 50%, 73% and 89%, and the other 76 at least 92%. At the start, every mount requests a full window as urgent.
Verification was slow, so the intervals averaged 40 s.

**The cleaner still misses its target.** It copied 27 to 65 MB/s, and the writable segments fell throughout. At the end, 473 survivor segments were open and a third written, so their tails took about 320 segments, which is half of the target.
Urgency doubles the tasks and thus their destinations. Not tried: fewer generations while space is scarce, copies without a barrier after each window, and the cleaner before prefetches that are not due.

## With faults

Run 14 had the code of run 13, and 208 active mounts of the 1,504. Every second checkpoint had two faults of links or drives, from seed 1; no process was killed or paused. **It is valid, and misses T2.**
Readers got 100% overall and 94% in the worst 10 s, with a p99 of 0.32 s. The writable segments fell to 4.

| Checkpoints | Seconds |
|---|---|
| With faults | 0.84, 0.99, 0.85, 1.89, **4.86**, 1.18, **5.94**, **5.47**, 1.90, **5.32** |
| Without | 0.82, 0.83, 1.00, 0.86, 2.27, 0.91, 1.56, 2.91, 2.16, 3.42 |

From the 13th on, and in the 10th, the slowest rank was on one machine that lost 65% to 71% of its CPU demand, and it mostly waited for round trips. So the run does not separate the faults from that machine.
In the 8th, the leader's metadata drive died, and the renames took 1.06 s. The commands of late faults returned only after 0.9 to 4.0 s, so some may have missed their checkpoint.

## Shapes

Run 15 had 128 reader mounts and two checkpoints of each shape. Only `directory` met the readers' guard, and all miss their targets. In 12 of the 14, the slowest rank's host lost 44% to 73%.

| Shape | Seconds |
|---|---|
| `standard` | 1.30, 7.21 |
| `directory` | 3.93, 4.30 |
| `wide` | 2.76, 2.91 |
| `narrow` | 1.78, 1.76 |
| `shared-file` | 1.53, 1.89 |
| `many-files` | 11.6, 24.0 |
| `jobs` | 23.7, of which 18.8 waited for space; 10.5 |

**`all-hosts` at 6% of its size had not ended after two minutes**, against 7.8 s, and was stopped. Its first 20 s took about 500 writable segments, although a tenth of that was written. Then it waited for space.
The map's leader changed twice meanwhile, and one shard's four times. In the 50 minutes from run 13 on, leaders handed over 58 times as unfit, at least 47 of them without an injected fault.
That each change strands the burst's open segments is a guess.

Not run: T16, the other shapes of T17, `large`, restores, and 64 zones. **No run had the final verification**: run 15's check of its retained checkpoints failed because run 16 was started too early and deleted them.
`fsck` was stopped after 130 s. The nodes' and mounts' logs of runs 13 to 16 have one error, from an injected fault.

## Job starts with 1,504 mounts

The code was that of run 13, without other load. Each figure is one run, and all miss their targets.

| Target | Slowest mount |
|---|---|
| T15, 234 MB in 1.5 s | 4.0 s. The hosts' medians were 0.4 to 3.5 s. One host started 5 s after the others |
| T15, 16 GB in 30 s | 60 s. Twelve hosts had ended after 43 s |
| T14, a sealed environment in 6 s | No host had ended after 75 s. Its files are not scaled, and 94 imports from a local disk already take 8 to 20 s |

## One shard's share in the simulator

A second aged `model-full`, of 3efab005, showed K420 again ([time-breakdown.md](time-breakdown.md)): each copy ran at about 0.25 MB/s, on drives that were 55% busy.
Commit 40b50f6c, on the branch `cleaner-experiment`, reproduces one of its 16 shards: 20 x 6 drives of 128 zones, one shard, the same cleaner memory for each drive, and staged churn from six mounts.
Its files are zeros, so the cluster takes about 1 GB, and it is aged once and stored. Ageing took 30 minutes on a loaded host. Its cold files are nine times as long as the hot ones.

```sh
IMAGE=aged SETTLE=12 SCHED=1 CW=6 CI=6 BUD=0.15 SPREAD=2 STALL=4 shinglefs-sim main-job --shards 1 --zones-per-drive 128 --fill 84 --age 200 --checkpoints 8
```

Each row is one run with seed 0, in virtual time. The first runs had 48 zones, where nothing was writable and some drives were always busy. They covered two or three checkpoints, so a difference under 0.1 MB/s is noise.

| Variant, on 48 zones | MB/s of one copy | Its waits for reads; writes |
|---|---|---|
| Before | 0.35 | 5.8; 11.0 s |
| The cleaner before prefetches that are not due (`SCHED`) | 0.36 | 5.4; 10.3 s |
| Each stripe to the survivor segment with the least backlog (`SPREAD`), first interval only | 0.32 | |
| Both, and three times the weight against writes (`CW`) | 0.40 | 4.8; 7.0 s |
| And eight times the weight against reads (`CI`) | 0.63 | 3.8; 5.5 s |
| Six times both weights within 15% of the drive (`BUD`), two cells for each segment, a stall after 4 s (`STALL`) | 0.47 | 4.5; 7.6 s |
| The same with staging on all drives | 0.53 | 3.8; 6.0 s |

So no change helps much by itself. A copy waits for the slowest of 18 drives, and removing one wait exposes the next. The budget bounds what a burst of terabytes loses to the cleaner, and a queued urgent read suspends the higher weight.

| On 128 zones, eight checkpoints | MB/s of one copy | Writable segments after each, of 43 to 46 | Checkpoints | Readers' p99 |
|---|---|---|---|---|
| Before | 0.53 | 34, 35, 37, 28, 28, 36, 32, 34 | 0.56 to 0.71 s | 85 ms |
| With the budget, as on main (80136906) | 0.77 | 34, 38, 39, 29, 30, 39, 38, 43 | 0.58 to 0.63 s | 95 ms |

**The model does not collapse without the change**: it has no host that loses CPU time, and no change of leader. Its copies are twice as fast as the real ones.
On the 80 nodes, that change and staging on a third of the drives gave 43 to 74 MB/s, and 320 to 550 writable segments in the first four checkpoints. [time-breakdown.md](time-breakdown.md) has the later runs.

| Not built | Reason |
|---|---|
| Copies without a barrier after each window | Writes already take 76% of a copy's time, so it would gain at most a third in the same memory |
| Less staging | By arithmetic, a staged file of 3 MB takes 142 ms of drive time with its conversion, and a short 8+2 stripe 210 ms. Conversions were 6% of the copied bytes |
| Fewer generations while space is scarce | The tails follow the running copies, which reserve their destinations. One generation [doubles the copies](#generations) |
| Two copies on each node of `model-small`, with half the window | 0.23 against 0.26 MB/s beside random reads |

### Beside unpaced random reads

With `--competitor samples`, the drives are 80% to 100% busy, and a copy runs at 0.21 MB/s. The writable segments fell from 41 to 6 in 40 s.
Giving the cleaner its higher weight against urgent reads too (`URG=0`) gave 0.38 MB/s and 18 segments, but the paced readers fell from 81% to 69% of their pace. That was rejected. Four times the window gave 0.26 MB/s.
**So the cleaner still falls behind there.** What stands in the way is the wait for the busiest drive: a copy gets 27% of that one, and leaves its share of the other 17 unused. More copies would use it, but each reserves most of a segment.
[Later measurements](cleaner-copies.md#roofline) found that more copies, and more requests in flight, gain nearly nothing there.

## Discarded copies

The logs of a run on `model-small` had 405 cleaning tasks that failed with `the write leases are lost`, and those of the 80 nodes about 2,250. Since clones (856ef7e2), a copy dropped its stripes before it committed them.
A full destination was then sealed after 50 ms, and the copy's later commits were refused. Runs 13 to 16 above did not have that defect. a5395596 keeps the stripes until the commit has ended.

## Generations

On the aged `model-small` with 128 zones, 1,229 of 1,553 segments were in the oldest generation, and 88% live. Each shard had 57 free segments, below the 64 that generations required, and conversions of staged files went to the oldest generation too.
That is the [model's](cleaning-policy.md#first-model-without-lifetime-prediction) case without generations, which has twice the write amplification. A limit of 16 failed `writes_take_under_5_s_while_two_nodes_are_ten_times_slower`, with 34 free segments.
That test passed again with a limit of 48 (4.3 s), which main has, and also with 16 if survivor segments were filled in order (4.5 s). The gain on `model-small` was not measured, and clusters with 64 zones do not get it.

A sealed bulk segment was an urgent victim below 75% live, while space was scarce. Three checkpoints share one, so each was copied after the first deletion, shortly before it died. The limit is now 50%; that was not measured by itself.

## A burst's open segments

The guess that changes of leader strand them explains little. In the simulator, `all-hosts` at 6% opened 41 and 49 segments without a fault, and 47 to 74 with a killed or paused leader.

The cause that was found is the stall of a segment behind a late stripe. Its drives go to a replacement, and after its recovery it takes stripes only if all ten are unused at once. Among 1,840 drives, that hardly ever happens.
A stream now opens segments for throughput only up to 1.5 for every ten drives, and ten more. If the disjoint ones then leave a quarter of the drives idle, the others take stripes too (83dfd915).

| Allocator model: 80 x 23 drives for 30 s, with stripes that are 1.5 s late | Most open segments: before | With a limit of 2 for every ten drives |
|---|---|---|
| One stripe in 61 | 597 | 410 |
| One in 23 | 1,209 | 417 |
| One in 7 | 3,243 | 436 |
| One in 23, on 40 x 6 drives | 51 | |

Main's limit gave 359 in the second row's first 10 s. The model does not charge an overlap, and `all-hosts` was not repeated on real machines.
`jobs` on four shards still opens 184 segments on each, which exceeds the target of drives with 128 zones. The deployment's target is 37 times that.

## Waits that are no lack of space

A request for a stripe is refused after 2 s, so that its sender repeats it. The mount logged each refusal as `a write is waiting for a segment`, and charged the time to space: 433 times in one burst on an empty cluster.
It now recognizes the reason for busy drives. That text is the same in earlier releases, so no new error type was needed.
