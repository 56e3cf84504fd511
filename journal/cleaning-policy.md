# Cleaning policy

## Problem

Zones are reset whole, so deleted files free nothing until the live data beside them is copied. At 85% full the target
(T6) is a write amplification (WA) of 1.1 for checkpoint retention, 2.0 for skewed churn and 4.0 for uniform churn.

## What is known

- Under uniform churn at utilization u, a victim's live fraction v solves v = exp(-(1-v)/u), and WA = 1/(1-v): 3.5 at
  85% and 4.0 at 87%. No policy does much better, so every empty or open segment costs.
- Greedy takes the emptiest segment. Under skew, cold segments stay just above its threshold and trap the free space.
- LFS's cost-benefit score, age (1-v)/(1+v), cleans old segments earlier. SepBIT and MiDAS add age classes.
- Zoned XFS keeps separate counters for free and writable space, gives the cleaner a reserve, and remaps an extent only
  if its address is unchanged. We do all three.
- Ceph's SeaStore met cost-benefit choosing old victims that were 92 to 94% live, and added a greedy override.

Our own score follows from pricing space. If a copy costs 1 and a segment costs p per unit of time, the cheapest moment
to clean is when 1/p = (integral of v dt - v t)/v. With exponential decay that is age ((v-1)/ln v - v)/v. We call it
*space-time*. Near v = 1 it is age (1-v)/2v; unlike the LFS score it grows without bound as v nears 0, so a nearly dead
young segment is never passed over.

## Model

`crates/maintenance/examples/cleaning_model.rs` calls the production policy functions. It has 2,450 segments of which 42
are kept empty, 4 shards that take turns under the 0.7 score threshold, and lognormal files of 1/680 segment. It writes
five capacities and measures the next three, with one seed. Checkpoints are 56 segments on 8 writers; the last three
and every fifth of the last 50 are kept. **All figures are from this model.** It has no padding, no concurrency and no
stale scores, so a cluster will be somewhat worse.

WA at 70 / 85 / 92% full. With 0 generations, survivors share segments with new data.

| Score | Generations | Skewed | Uniform |
|---|---|---|---|
| greedy | 0 | 2.66 / 4.87 / 9.05 | 1.94 / 3.85 / 7.74 |
| greedy | 2 | 2.24 / 4.34 / 8.59 | 1.95 / 3.89 / 7.93 |
| cost-benefit | 0 | 2.63 / 4.75 / 8.81 | 1.95 / 3.87 / 7.80 |
| cost-benefit | 2 | 1.47 / 2.33 / 4.64 | 1.95 / 3.91 / 7.99 |
| space-time | 1 | 1.50 / 2.62 / 5.03 | 1.95 / 3.88 / 7.89 |
| space-time | 2 | 1.44 / 2.35 / 4.67 | 1.95 / 3.90 / 7.98 |
| **space-time** | **3** | **1.45 / 2.21 / 4.39** | **1.96 / 3.93 / 8.08** |
| space-time | 4 | 1.45 / 2.22 / 4.22 | 1.96 / 3.95 / 8.18 |

Checkpoint retention is 1.00 in every row and at every fill: in its own stream, a checkpoint's segments die whole, and
the few shared with a kept checkpoint die with that one before space runs short. This workload has no other churn.

Variations with three generations at 85%:

| Change | Skewed | Uniform |
|---|---|---|
| None | 2.21 | 3.93 |
| Cost-benefit score | 2.23 | 3.93 |
| Age raised to 0.5; 0.75; 1.3 | 2.47; 2.25; 2.26 | not run |
| 8 empty segments | 2.09 | 3.62 |
| 86 empty segments | 2.45 | 4.44 |
| A file that replaces a young file goes to a short-lived stream | 2.19 | 3.95 |
| The same, and long-lived survivors go straight to the oldest generation | 2.06 | 3.95 |

## Choice

Space-time with three generations. It meets the checkpoint and uniform targets in the model. **It misses the skewed
target: 2.21 against 2.0.** No variation reached 2.0.

- Neither an age term nor generations help much alone (4.87 to 4.75 and 4.34); together they halve WA.
- The derived score is no better than LFS's in this model. It stays because it never passes over a nearly dead segment.
- A fourth generation gains only at 92%, and each generation holds open segments on every shard.
- There is no greedy override. Under skew a hot victim frees several times as much as a cold one, so an override on that
  ratio would always fire and give greedy's 4.3. A minimum yield of 1/64 is the only guard.
- Empty segments matter more than the score: each 1% of them adds about 0.25 to uniform WA. So copy tasks, which each
  hold a partly written destination, are limited to one per 256 segments.
- Wrong guess: predicting lifetimes at write time should have reached about 1.9. Alone it gained 0.02, because hot and
  cold survivors meet again in generation 0. Keeping them apart gave 2.06. That needs a lifetime per file name, which
  shards do not track, so it exists only in the model.

## On a real cluster

All at 85%, on a machine with a load average of 130 to 440 on 32 cores. A round writes as much as the free space.

On `model-small`, ageing first had a WA near 10. Of 103 free segments, 24 were the drives' reserves, about 25 were tails
of idle pooled segments, 12 were leased tails and 7 were survivor tails. The changes below were not measured singly; the
gains are counts of segments, at the model's 0.25 of uniform WA per 1%.

| Change | Space returned to the cleaner |
|---|---|
| Reserve of 1/256 of the zones instead of 1.5%; one zone on nodes with four or more drives | 26 of 2,455 segments on `capacity`; 12 of 756 on `model-small` |
| Target of 1.5 bursts within a fifth of the free space, instead of 3 within a third | Up to 14 on `model-small` |
| Pooled segments of mounts compete as victims | None at first: 13 pooled bulk segments stayed half empty |
| Placement prefers the oldest pooled segment | 2 to 4 pooled bulk segments remained on `capacity` |

The third failed alone because placement took the least loaded pooled segment. A trickle of large files then touched
all of them in turn, and none looked idle. [small-flush.md](small-flush.md) has the gain from denser stripes.

Then, on `capacity`, in this order on one cluster:

| Workload | Empty zones | WA by round | Target |
|---|---|---|---|
| Uniform, right after the fill | about 700 | 3.17, 4.59, 4.87, 4.79 | 4.0 |
| Uniform, after a restart | about 260 | 4.15, 4.24 | 4.0 |
| Skewed, **not in steady state** | about 220 | 2.82, 2.62 | 2.0 |
| Retention, **not in steady state** | 1,172 | 1.70 | 1.1 |

- **Uniform misses its target.** The fill's one burst of large files holds the cleaner's target at its cap for an hour,
  which costs 0.6. A restart forgets it. Requiring a burst to recur would leave a first checkpoint without space.
- About 75 segments were open or awaiting conversion, and their tails and replicas held about 1.2% of the capacity.
- The other two runs were stopped for lack of time. Skewed churn was still separating hot from cold files, and retention
  was paying once to compact the garbage of the earlier churn.
- With 128 zones a drive, uniform WA is 7: the open segments and reserves do not shrink with the drives.
- Not tried: fewer generations on small clusters, and lifetimes predicted from the replaced file.

A churn test at 85% on 12 drives of 64 zones got ENOSPC with a node down. Cleaning moves all data to the other eleven
nodes, where it is 98% of the space outside the reserves. The test now deletes a twelfth first. That run preceded the
fix that stops counting unreadable columns as yield, and was not repeated with it.
