# Rebuild

## Problem

A lost 20 TB drive at 85% holds 17 TB in about 63,000 columns. Rebuilding them at 8+2 reads 136 TB. The target (T7) is
2 h with readers at 90%, and 15 min for the segments that lost two columns. SMR adds that the destination must be
written sequentially. The figures before "Measurements" are arithmetic.

## Options

| Option | Cost | Verdict |
|---|---|---|
| One spare drive | 17 TB at 200 MB/s: 24 h | Misses T7 |
| Re-encode each affected segment, as the cleaner does | Reads 8 columns, writes 10, and remaps every extent | Only for mostly dead segments, and when no spare node exists |
| Zone to zone, spread over all peers | Reads 8 columns, writes 1, and commits one record. 153 TB over 1,900 drives at 25 MB/s each: 0.9 h | Chosen |
| Regenerating codes (Clay, Hitchhiker) | Fewer bytes read, but more and smaller reads, and all survivors needed | Not built: seeks, not bytes, limit these drives |

## Decisions

- **The destination node decodes.** The rebuilt column then never crosses the network, and since placement spreads the
  destinations, a budget per destination node bounds the traffic of all nodes.
- **Cleaning below a utilization of 1/4.** A rebuild moves 9 columns. A copy at utilization u moves about 18u, plus 7u
  for decoding the lost eighth. They break even near 0.36. The threshold is lower because few copy tasks run at once:
  each holds a partly written destination.
- **Two erasures go first**, in their own task slots and memory, without budgets. After one column is back the segment
  is an ordinary repair again. Two nodes that are merely down also count after 5 s: a third failure would make data
  unavailable, and only segments that have both nodes are affected. Maintenance mode exempts a node.
- **Three unreadable columns stop all work on a segment.** A copy could save the files in its readable columns, but the
  rest is not decodable, and every change risks the data that returns with the drives.
- **Damage marks do not count towards that limit.** A mark may stand for one bad block, and three marked columns are
  almost always decodable block by block. After a failure the next attempt takes the next column.
- **One task per two drives.** A task has one request outstanding on each of its eight sources, so this queues about
  four per drive.
- **A full scan, not an index of degraded segments.** Health changes with the cluster map, not with the segment table,
  so an index would be rebuilt on each map change anyway. Scans are spaced by 10 µs per segment: 1.9 s for 190,000
  segments, whose tasks take longer than that, and 20 ms for a small table.

## Measurements

`model-small` (scale model), 50% full, with readers and churn. Single runs at a load average of 170 to 400, with the cluster at a
raised scheduling priority. Each row lost another drive and includes the changes above it. Hours are extrapolations to 17 TB.

| Change | One drive | MB/s | Hours |
|---|---|---|---|
| None | 140 MB in 70.9 s | 1.97 | 2.42 |
| Append a cell while the next is read | 170 MB in 70.4 s | 2.42 | 1.97 |
| Omit the source with the highest recent latency, instead of a random one | 193 MB in 69.0 s | 2.79 | 1.71 |
| Roofline: 27% of every drive | | 8.7 | 0.55 |

The gains are uncertain: all three runs took about 70 s, and only the lost drive's contents grew. A drive has only about 40 columns,
so the slowest task sets the time. A whole node keeps all tasks busy, and gave 1.45 h with both changes; it was not run without them.

**A wrong guess:** that the drives' budget would set the rate. In the node's rebuild they spent about 11% of their time on repair, not 27%.
A step waits for the busiest of eight drives, and where readers are queued, repair gets 8% of the time. Deeper pipelining was not
built: at full size the default `repair_memory` then held seven steps per node, which was already fewer than its tasks.

## On an aged cluster

The aged run had missed T7 with 2.3 h, and even that assumed twice the default memory. These runs followed the changes in
[read-path.md](read-path.md), on one cluster of 36 zones per drive, 83% full and aged. Each node's memory was cut to 6/23, so that a drive had no more of it than
at full size. Only the first run began without a restart; in the others the previous lost drive was being refilled.

| Memory for ordinary rebuilds | Variant | One drive | Hours | Readers: overall, worst 10 s |
|---|---|---|---|---|
| 512 MiB | Unchanged | 137 MB in 48 s | 1.67 | 100%, 98.8% |
| 1.5 GiB | Steps of two cells | 146 MB in 39 s | 1.27 | 100%, 86.0% |
| 1.5 GiB | Two steps in flight | 178 MB in 58 s | 1.54 | 98.9%, 94.8% |
| 1.5 GiB | Steps of two cells; scheduler weight 24 instead of 5.5 | 121 MB in 42 s | 1.67 | 98.5%, 90.6% |

The unchanged code met the target, so none of the variants was kept: they missed the reader guard, whether through the restart or through their load. Why the first
row beats the earlier run is not established; that run also saved checkpoints, and its cleaner copied nine times as much. The default of `repair_memory` rose from 1 to 1.5 GiB, two thirds of it for ordinary
rebuilds. That holds 14 steps for the 12 tasks of a node with 23 drives, so the model at its default settings no longer has more tasks per drive than the deployment.

## Reconciliation

"Unreadable now" must never become "absent". Only a medium error, a wrong header or a failed checksum is reported; a
failed drive ends the pass. A report names the allocation id, and the shard ignores it unless the column is still
there. That one condition covers the races with freeing and replacement, with no lock and no second look. Columns with
no committed block are skipped, because their header is written with the first append.

## Against 8881a29

The release's 1.23 h was measured at scale 64, and the later 1.40 to 1.71 h at scale 256, so they do not compare. Both ran alternately at scale 64 on one machine of 8 cores, with
`--zones-per-drive 40 --fill 0.6 --age 0`. The release gave 1.24, 1.32 and 1.43 h, and cfc4398 gave 1.43, 1.16 and 1.35 h.

## A whole node in 12 hours

A node has 391 TB, so 12 h need 29% of all drives' time with steps of one cell, and 26% with two. The cap allowed 27%. These runs are `shinglefs-sim main-job --lost-drives 6 --fill 25 --checkpoints 2`, with a
checkpoint and its restore every 20 s, and a node's budgets cut to 6/23. The hours are **extrapolated** from the second 20 s; the first, with the detection, gave up to 4.6 h more. Each row is one run.

| Cap | Weight | Prefetches yield unless due in | Cells in a step | Steps of a node | Hours | Repair's share | Readers: worst 10 s; p99 |
|---|---|---|---|---|---|---|---|
| 30% (before; 50% full) | 5.5 | Never | 1 | 3 | 21.9 | 15% | 98%; 0.15 s |
| 30%, with 1.5 times the tasks | 32 | 1 s | 2 | 5 | 13.3 | 23% | 94%; 1.1 s |
| None | 5.5 | Never | 1 | 3 | 14.9 | 23% | 99%; 0.14 s |
| None | 32 | 1.5 s | 1 | 3 | 11.2 | 30% | 97%; 0.47 s |
| None | 32 | 1.5 s | 2 | 1; 3 | 12.7; 9.8 | 24; 30% | 97%; 0.47 s |
| 60% | 32 | Never | 2 | 2 | 11.0 | 27% | 97%; 0.44 s |
| 60% | 5.5 | 1 s | 2 | 2 | 10.0 | 30% | 98%; 0.24 s |
| **60%** | **5.5** | **1.5 s** | **2** | **2** | **11.1** | 27% | 98%; 0.18 s |

The chosen row keeps the weight, so readers that saturate a drive still get 90% of it. Its margin is that of sustained writes. Twice the `repair_bytes_per_second` gave 11.0 h. The slowest checkpoint of any row took 0.74 s.
Two steps for six drives are eight for 23, so the default of `repair_memory` rose to 1.75 GiB. The runs were not aged, so the cleaner took little time, and `bench rebuild` was not repeated.

## Results of release 2004859

These are single runs of the scale model `model-small`, with 128 zones at scale 256, 85% full and aged, on 8 cores. Rates and hours are extrapolated to 1,840 drives.

`shinglefs bench rebuild --checkpoint-interval 20` fails one drive beside readers, churn and checkpoints. The build was `cfc4398`. Directly after the fault runs, it took 1.71 h.

| | Result | Limit |
|---|---|---|
| Time; its **extrapolation** to 17 TB | 147 s for 125 MB; 1.40 h | 1 h |
| Readers: overall; worst 10 s | 100%; 100% | 90% |
| Other nodes' drives that took part | 100% | 80% |
| Busiest drive's repair time in any 10 s | 27.9% | 30% |
| Busiest node's repair traffic, times the mean | 1.21 | 2 |
| Slowest of eight checkpoints | 0.68 s | |

The roofline is 0.55 h: nine transfers of 54 ms for each 8 MiB, in 27% of every drive's time. Each
step waits for the busiest of its drives. The cap is now 60%, with which the simulator [rebuilds twice as fast](rebuild.md#a-whole-node-in-12-hours).

**Two lost drives** share about 300 segments in the deployment, or 0.16 for each surviving drive. With commit `dd14e08`, two lost nodes that shared 0.4 for each
surviving drive were protected again after 24 s, with readers at 75%. A column takes the same drive time at any scale, so the **extrapolation** is under a minute.
