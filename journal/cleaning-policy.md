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

## First model, without lifetime prediction

This is `crates/maintenance/examples/cleaning_model.rs` at commit 61086c8; [a later section](#lifetime-prediction) has the
current one. It calls the production policy functions. It has 2,450 segments of which 42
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

## First choice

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

## The first choice on a real cluster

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

Retention was repeated on `capacity` with 256 zones a drive, once per row, at a load average of 140 to 300:

| Before the first round | WA by round |
|---|---|
| Filled to 85% | 1.00 in all eight rounds |
| Filled, then skewed churn of the free space | 1.43, 1.17, 1.05, 1.05, 1.03, 1.00 |

So the 1.70 is consistent with a one-time cost: the cleaner compacts earlier garbage and charges it to the first
checkpoints. **Retention meets its target in steady state.** Neither run had churn beside the checkpoints.

## Lifetime prediction

A mount cannot know at `create` which file a temporary one will replace. The shard knows at `rename`, which is in time
for the first copy. Predicting earlier would gain little: a tenth of the traffic in a stream of its own is staged, and
so copied once anyway.

The shard keeps one bit per inode: whether the replaced data was *old*. Its clock is the bytes written to the shard, on
which the mean lifetime equals the live bytes. So "older than half of that, or in the oldest generation" needs no setting
and no timestamp per file. The cleaner copies marked files, and all of an old victim, straight to the oldest generation.

Variants in a **model** at 85.4% with 30 empty segments, skewed churn, one seed. Unlike the first model, it has the
benchmark's static tenth of the data. Runs marked * were shorter; the same policy gave 1.91 and 1.92 in the two lengths.

| Variant | Generations | WA |
|---|---|---|
| No prediction | 3 | 2.08 |
| Old victims go to the oldest generation; no bit | 3; 4 | 2.08; 2.10* |
| One bit | 2; 3; **4** | 2.17; 1.98; **1.91** |
| One bit, without the rule for old victims | 4 | 1.94* |
| One bit; unmarked data never enters the oldest generation by copies alone | 3 | 1.91* |
| Either, or both, of the last two replacements; majority of three | 3 | 2.02; 1.99; 1.98 |
| The file's true age instead of its segment's | 3 | 1.96 |
| Threshold at 0.3 or 1.0 of the mean lifetime | 3 | 1.97; 1.98 |
| Score of new segments times 0.7 or 1.4 | 3 | 1.98; 1.98 |
| An oracle that knows the hot files | 2 | 1.87 |
| One bit, 15 empty segments | 4 | 1.86* |

- With three generations, hot files reach the oldest by surviving three copies, die there and mark their successors.
  Barring that route works too, but then the cold data of a workload without replacements would never settle.
- Wrong guess: more bits of history should have helped. One bit is within 0.04 of the oracle.
- What remains is space: each segment that is held idle costs 0.0035.

The current model, with 42 empty segments. WA at 70 / 85 / 92% full; retention is 1.00 throughout.

| Score | Survivors go to | Skewed | Uniform |
|---|---|---|---|
| greedy | the segments of new data | 2.49 / 4.55 / 8.41 | 1.82 / 3.58 / 7.14 |
| cost-benefit | the segments of new data | 2.48 / 4.44 / 8.19 | 1.82 / 3.59 / 7.19 |
| greedy | four generations | 2.04 / 3.96 / 8.01 | 1.83 / 3.65 / 7.49 |
| cost-benefit | four generations | 1.43 / 2.12 / 3.88 | 1.84 / 3.66 / 7.53 |
| space-time | four generations | 1.39 / 2.10 / 3.90 | 1.84 / 3.66 / 7.53 |
| greedy | generations, with prediction | 2.06 / 4.09 / 8.14 | 1.83 / 3.65 / 7.49 |
| cost-benefit | generations, with prediction | 1.39 / 1.94 / 4.11 | 1.83 / 3.66 / 7.54 |
| **space-time** | **generations, with prediction** | **1.31 / 1.92 / 4.17** | **1.83 / 3.66 / 7.53** |

At 92% the prediction loses 0.27. We did not find the cause; probably more hot files reach the oldest generation there.

### On the `capacity` profile

| Change | Effect |
|---|---|
| A burst is forgotten once mounts have written an eighth of the capacity | The target after a fill is 4 or 5 segments, not 71. Its floor, 1.5 segments per ten drives, already holds a first checkpoint |
| Idle target of 1/512 of the segments, not 1/256 | 5 segments |
| Longer batches of small flushes ([small-flush.md](small-flush.md)) | Staged bytes fell from a fifth to about 1% |
| Reserve of 1/512 of the zones, with generations mixed whenever nothing was writable | **Failed:** 2.35 to 2.73 in eleven rounds |
| Generations are mixed only when under three segments of the reserve are left | About 2.05 |
| Reserve of 1/384, one task per 512 segments, fewer tasks on young generations, staging backlog of two | About 10 segments by estimate; not measured singly |

The failure was instructive. Writers at full speed keep the writable segments near zero, so the cleaner was in its
ENOSPC mode in a third of the samples. `shinglefs space` showed it: 600 segments in the young generations, against 90 after the fix.

One cluster at 85% took all these rounds in order, about 30 of skewed churn and then the uniform ones. Its load average was 140 to
2,000 on 32 cores. At low priority, the 512 threads of `bench churn` often got under 10 MB/s. So the later rounds came from a temporary
generator with the same files, distributions and 4 x 128 writers, which called the client library without FUSE.

| Workload | Code | Generator | WA by round | Target |
|---|---|---|---|---|
| Skewed, recovering from the mixed generations | af4cc4b | `bench churn` | 2.58, 2.45, 2.21, 2.04, 2.11 | 2.0 |
| Skewed | c470683 | Client library | 2.07, 2.03, 2.06, 2.01 | 2.0 |
| Skewed | As c922cac | Client library | 2.08, 1.96, 2.03 | 2.0 |
| Uniform | As c922cac | Client library | 3.85, 3.76, 3.75, 3.72 | 4.0 |
| Retention, right after the uniform churn | As c922cac | `bench churn` | 1.07 | 1.1 |

**Uniform churn meets its target. Skewed churn, at a mean of 2.02, misses it by about the spread between rounds.** The model's rounds
vary by 0.05 too, so three rounds cannot settle that. Of 353 segments that live data leaves, about 50 are still idle: 12 empty, 6 in the
tails of mounts, 13 in the tails of survivors, and the rest in staging and padding. The padding of each copy's last stripe is worth
an estimated 0.015, and exists only at this scale.

On a quieter machine, `bench churn` on a new cluster with commit 6dfa8e1 then gave 2.00 in rounds 5 to 8 of skewed churn, and 1.97 in rounds 13 to 16;
[A later section](#write-amplification-in-the-model-and-on-real-processes) lists the rounds. Ten fills at full size took 700 s, and ended at 96.01 to 96.15%.

## Review of two changed space tests

After failures, the churn test had been changed to delete a twelfth of its files before a node is killed, and the refill
test to fill three times instead of ten. A reviewer who wrote neither change restored both. **Both failed.** The runs
used 12 nodes with one drive of 64 zones of 1 MiB, 4 shards and the dev profile, at a load average of 140 to 270.

### Churn at 85% with a node down

The cleaner stopped with 38 of 693 zones empty, 18 MiB of garbage and no victim. ENOSPC followed after 60 s.

The down node's columns do not help. A round leaves about 22% of every segment dead, and a degraded segment occupies
nine reachable zones for data that a copy puts in 7.8. So all data must move to eleven nodes. With Z zones a drive:

| Zones | Formula | Z = 64 | Z = 168 |
|---|---|---|---|
| Data zones of eleven nodes | 11 (Z - 1) | 693 | 1,837 |
| Live data at 85% of raw capacity, with parity, headers and trailers | 10.28 Z | 658 | 1,727 |
| The cleaner's reserve | 22 | 22 | 22 |
| A segment for new writes, and eight temporary files of up to 1 MiB | 20 | 20 | 20 |
| Garbage below one segment, which a shard cannot free | Up to 10 a shard | 40 | 40 |
| Garbage and padding below the minimum yield | Up to 1/64 | 10 | 27 |
| Remainder | | **-57** | 1 |

**Verdict.** At 64 zones, only 13 zones remain beside the live data and the reserve. No cleaning policy makes that enough
while four shards own separate segments. The arithmetic does not exclude every system: one with a single log and a
reserve of one segment would have about five zones to spare. So this is a limit of the design on very small drives.

The deletion alone was not as strict as the original, because no test then kept 85% of all nodes through an outage.
There are now two tests, each at the worst-case bound of the table. Smaller margins may pass, but are not guaranteed to.

| Test | Result |
|---|---|
| The original workload on 168 zones | Passed twice, once in 96 s |
| 64 zones with a twelfth deleted: 603 live zones, against a bound of 601 | Passed twice, once in 56 s |

Tried without success: granting writers segments as narrow as 1+2 while a node is down. The original test then wrote
36 MiB more, and got ENOSPC with 24 zones empty and 20 MiB of garbage spread over the shards.

### Ten fills

The eighth fill got ENOSPC at 93.76%, below the limit of 94%, which three fills did not reach. One defect was that
writers were refused whenever fewer than ten nodes had a zone outside the reserve. They now get a narrower segment
before they get ENOSPC.

| Variant | Fills | Used at ENOSPC |
|---|---|---|
| Full width only | 8 | 93.76 to 95.81% |
| Full width only, 168 zones | 10 | 96.01 to 97.12% |
| Down to 1+2 | 10 | 95.00 to 95.77% |
| **Down to 6+2** | 10, 10 and 4 | 93.85 to 96.00% |

6+2 is the cleaner's own limit. Cleaning a narrower segment would take reserved zones on many nodes and free zones on
few. Ten fills took 281 and 285 s on the loaded machine, so the default stays at three.

**The fix is incomplete.** A third run failed in its fourth fill at 93.85%; the other 23 fills reached at least 94.85%.
The samples are too few to show how much the fix gains. The state at both failures was not captured, so their cause is
inferred: on 64 zones the reserve takes 3.2% and the shards' unfreeable garbage up to 5.3%. Every test that fills such
a cluster can therefore fail. On 168 zones these take 3.2% together.

The 94% limit is specified for drives of 1,024 zones, so the tests that fill a cluster were wrong to apply it to 64. They now apply it to 168
zones. An independent review rejected a first version that dropped the 64-zone runs, so those remain, with the 91.5% that the arithmetic gives, and all
fills must also come within 3 points of the first. The early ENOSPC on 64 zones is not fixed: with one survivor
generation, eight later fills ended at 92.6 to 95.8%. Writers would have to take the tails of survivor segments, which can be the cleaner's reserve.

The open-zone test with 256 mounts and 512 writers passed in 21 s, with 41,278 refused binds and at most 118 open zones.

## After the writers' queue

Commit `6dfa8e1` gave 2.00 for skewed churn in rounds 5 to 8, 1.97 in eight further rounds, and 3.80 for uniform churn. With the queue of
[write-stalls.md](write-stalls.md), commit `dd14e08` gave 2.05 and 2.04 in rounds 5 to 8 of two runs, 2.00 in rounds 9 to 16, and 3.77. Rounds differ by 0.1, so the
difference may be noise. If not, the likely cause is that overdue writers share segments and accept narrower ones.

## Write amplification in the model and on real processes

On drives of 64 zones, ENOSPC comes at 92.5 to 96% full. On 168 zones it came at 96 to 97%, and in ten successive fills of 1,024 zones at 96.0 to 96.2%.

Write amplification, parity excluded, from a **model** of 2,450 segments of which 2% are empty or open
(`cargo run --release -p shinglefs-maintenance --example cleaning_model`):

| Workload | 70% full | 85% full | 92% full |
|---|---|---|---|
| Checkpoint retention | 1.00 | 1.00 | 1.00 |
| Skewed churn: 90% of replacements on 10% of the files | 1.31 | 1.92 | 4.17 |
| Uniform churn | 1.83 | 3.66 | 7.53 |

![Write amplification by fill level](../docs/images/write-amplification.svg)

Measured with `shinglefs bench churn --pattern PATTERN` on the `capacity` profile at 85%, with commit `dd14e08` on a shared machine of 32 cores. One cluster, with
its drives on tmpfs, took the first three rows in order. A result covers the second half of the rounds.

| Pattern | Write amplification by round | Result | Target |
|---|---|---|---|
| `skewed`, after the fill | 1.99, 2.90, 2.51, 2.13, 2.09, 1.99, 2.03, 2.08 | 2.05 | 1.9 |
| `uniform` | 4.04, 3.88, 3.76, 3.86, 3.68, 3.79, 3.86, 3.75 | 3.77 | 3.7 |
| `retention` | 1.32, then 1.00 | 1.00 | 1.02 |
| `skewed --rounds 16`, on a new cluster | From the ninth: 2.08, 2.10, 2.02, 1.94, 1.93, 1.95, 1.98, 2.05 | 2.00 | 1.9 |

With 800 zones per drive, builds near `48da98f` gave 2.02 for `skewed` (`8881a29`: 1.99) and 3.77 for `uniform`. Below about 50 small files a second per mount and shard, flushes are staged, which adds up to 1.
The other fill levels have no measurement.

`cargo test -p shinglefs --test end_to_end space::` tests full drives, the open-zone limit, small files and
defragmentation. `SHINGLEFS_TEST_FULL_SIZE=1` selects 24 GiB of drives and 256 mounts.
