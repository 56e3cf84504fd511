# K501, K430: slow checkpoints beside a failing shard leader

## Found by

The runs with faults on [the full topology](../time-breakdown.md#with-faults-88db1097) (K501), and a test of [partial partitions](../slow-links.md#a-successor-that-the-mounts-cannot-reach) (K430).

## Symptom

A checkpoint took 5.5 s after the leader's metadata drive died, with commits of 115 to 340 ms during the voter's replacement. After a handover, one took 1.9 s and wrote to 300 segments at once.
In the simulator, a few stripes waited 0.6 to 1.0 s for one drive that had no fault.

## Causes

**The transfer of a snapshot was not paced.** Its writes [take turns](../metadata-drive-pacing.md) with the commits, but the leader read it as fast as the learner took it. So its log paid two seeks for each flush,
and beside a lost voter every commit needs that log.

**The backlog was limited for each segment, and not for each drive.** Each fault leaves open segments beside their replacements, and a new leader does not know which of them were disjoint.
At the limit of open segments, all of them take stripes. In one trace, 35 segments on 120 drives were granted the whole checkpoint within 0.2 s. In another, one drive wrote for 1.4 s without a pause.

Both are reproduced on small clusters. They do not explain the figures [at full size](../full-size-runs.md#with-faults): with both fixes, a dead metadata drive still gave 6.5 s, before the fix of [K830](K830-root-failover-repeats.md). After it, 15 kills and pauses gave 1.05 to 5.18 s.

## Fix

The leader reads a snapshot in the same turns of 4 MiB (8b2d7f81). With a snapshot of 55 MB and one serial caller, the slowest 17 commits take 231 instead of 588 ms.

While segments overlap, a stripe goes to the segment whose drives have the least to write in total, and the limit of four cells applies to each drive (0c68527a).

The figures are from `shinglefs-sim main-job --background-mounts 0 --shards 1 --interval 8 --fault-every 1`, with two faults in each checkpoint.

- *Partitions:* `--checkpoints 24 --fault pause,partition-from-mounts --fault-target shard-leader,shard-follower --fault-start-ms 0 --seed 1`
- *Mixed:* `--checkpoints 30 --fault-target shard-leader,shard-leader,node --seed 7`, with ten kinds of faults of processes, links and metadata drives.

| Variant | Partitions: mean; the slowest three, in ms | Mixed |
|---|---|---|
| 25603602 | 1,321; 1,695, 1,684, 1,598 | 1,007; 1,524, 1,409, 1,381 |
| **The least sum, and four cells for each drive** | 1,272; 1,695, 1,446, 1,427 | 945; 1,409, 1,355, 1,338 |
| Six cells for each drive | 1,268; 1,695, 1,427, 1,425 | 957; 1,409, 1,355, 1,338 |
| Six cells, and the least maximum or the least sum of squares | 1,272 and 1,273 | |
| Five cells, also while the disjoint segments use most drives | | 1,050; 1,597, 1,597, 1,534 |
| No limit of open segments instead | 1,263; 1,695, 1,418, 1,411 | 925; 1,355, 1,306, 1,295 |

The last row is as fast, but its tails are the [space that the limit saves](../cleaner-throughput.md).

Two further seeds of *Partitions*, 11 and 12 with `--interval 11`, were not used for the choice. 4bff1de1 also has other changes to reads and space.

| Build | Means in ms | Over 1.5 s, of 48 | Worst |
|---|---|---|---|
| 25603602 | 1,227 and 1,317 | 7 | 2.16 s |
| 4bff1de1 | 1,200 and 1,181 | 1 | 1.62 s |

`no_call_stalls_beside_slow_nodes_while_the_cleaner_runs` failed with these changes on 62dda20f, in seed 33, and passes on b5df1abd. Its log had the first remaining cause of [K19](K19-writers-stall-beside-slow-nodes.md):
copies held all empty zones when a drive became slow. No segment was writable, so the new rule probably changed only the timing.

## A failed attempt

A mount finds a second silent node only 225 to 400 ms after its first append, and each stripe on that node is written twice: 49 of 115 in one trace.
So a mount whose call to the shard had just been repeated probed each node with its first append (d41130fb). A checkpoint with the same faults then wasted 16.
But in 72 checkpoints of *Partitions*, the mean was 1,219 ms with it and 1,218 without, and two exceeded 1.5 s either way. It was not kept.

## Checks of the paths in each term

A mount whose leader is silent checks its paths to the followers. It did so at most every 10 s, so a second failover within that time added the search for a relay to the election.
The interval now starts at 2 s in each term, and doubles up to 10 s. These are the eight checkpoints of the ignored test, with seeds 0 to 5:

| Interval | Over 1.5 s, of 48 | Worst |
|---|---|---|
| 10 s | 10 | 1.99 s |
| Always 2 s, which would cost an overloaded leader's followers five times the pings | 3 | 1.61 s |
| **2 s in a new term, then doubling** | 3 | 1.61 s |

Those three were not traced.

## What remains

- **K430.** An election takes 0.4 s, a search for a relay ends after 0.6 s, and the transfer on the other nodes then takes 0.65 to 0.8 s. Most such checkpoints take 1.2 to 1.45 s, so a few exceed 1.5 s.
- The pause of 2.6 s at full size was on a machine with 76% steal, and the 25 handovers without a fault were on such machines. Neither was reproduced or changed.
- A leader whose metadata drive has failed refuses calls at once, but its followers still wait for its lease, 0.36 s. Not tried: a handover from a replica that has stopped.
- A new leader's fences on its silent predecessor hold their drives for 0.2 s. Not tried: avoiding that node from the start of the term.

## Cost

That transfer takes 2.5 instead of 2.2 s. While segments overlap, each grant visits the columns of all open segments of its stream.

## Tests

`snapshot_transfer_leaves_most_of_the_drive_time_to_commits` and `backlog_of_each_drive_is_bounded_however_many_segments_share_it` fail without the fixes. In the second, a drive had up to 16 cells queued.

`path_checks_back_off_within_a_term_and_resume_in_the_next` checks the intervals. The ignored test of K430 in `leader_links.rs` is the only one that shows a slow checkpoint beside a failing leader; none has the size of K501.
