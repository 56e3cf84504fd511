# Placement: greedy choice instead of copysets

## Problem

A checkpoint ends when its slowest rank does, and that rank waits for the most loaded drive. Two
writers on one drive roughly double its time. The first design drew segments from copysets, made by
200 shuffles of the drives, to keep the number of drive triples that can lose data small. One shuffle
partitions the drives, so a burst taken from one shuffle is disjoint. But at 85% full many drives
have no empty zone, and a copyset needs all ten.

## Options

1. **Copysets:** among all sets of 200 shuffles, the one whose busiest drive has the fewest writers,
   then the one with the most free space.
2. **Random:** uniform among the nodes and drives that have space.
3. **Greedy:** the cheapest drive of each of the ten cheapest nodes, by load and then free space.

## Numbers

These come from a seeded **model**, `crates/cluster/examples/compare_placement.rs` of commit `8881a29`. Its greedy column
runs the production placer. It has no I/O, no deletions and exact drive reports. Bursts use 80 x 23
drives and 20 seeds; the other rows use one seed.

| | Greedy | Copysets | Random |
|---|---|---|---|
| Writers on the busiest drive, burst of 128 segments (median, worst) | 1, 1 | 2, 2 | 5, 8 |
| The same with 20% of the drives out of empty zones | 1, 1 | 2, 2 | 5, 7 |
| Burst of 256 segments (2 is the minimum) | 2, 2 | 3, 3 | 7, 9 |
| Fill when no 8+2 segment is left, 12 x 2 drives of 1,023 zones | 98.5% | 98.5% | 97.7% |
| The same, 20 x 6 drives of 63 zones | 96.8% | 96.8% | 96.2% |
| Empty zones per drive at 85% on those 20 x 6 drives | 9 to 10 | 9 to 10 | 2 to 29 |
| Drives that one drive's rebuild reads from, of 1,817, after 200,000 segments | 1,811 | 1,148 | 1,806 |
| Its busiest source relative to the mean, without choosing among survivors | 2.6 | 6.3 | 3.0 |
| Drive triples that share a segment, after 200,000 segments | 2.288% | 0.425% | 2.288% |
| The same at 12 million segments (extrapolated) | 72% | 0.4% | 72% |

The rebuild ratios of greedy and random are sampling noise at 5 segments per drive pair, and fall as
segments are added. The ratio of copysets is structural. One greedy placement took 55 us on a loaded
machine, the model's bookkeeping included.

## Decision

Greedy. It is the only option that keeps a burst disjoint, it spreads a rebuild over all drives, and
it needs no table that must change when a drive is added or lost.

The price is in the last row: most triples of simultaneous drive failures lose something, where
copysets would rarely lose much. The expected loss in bytes is equal. Two failed drives share only
about 300 segments, so redundancy returns quickly, and by the arithmetic of `docs/reference/durability.md` an
unreadable block during that repair is ten times likelier than a third drive. Copysets do not
reduce that risk's expected size.

## Wrong guesses, and what was not tried

- Copysets were expected to balance free space worse. They do as well as greedy in this model.
  Even random placement fills almost as far, but at 85% some of its drives are already at their
  reserve, which is what makes bursts overlap.
- Copysets that take a whole burst from one shuffle were not modelled. They would be disjoint on
  idle drives. With 20% of the drives full only 0.8^10 = 11% of a shuffle's sets are usable, about
  20 of the 128 needed.
- The weights were derived, not tuned: the tie-breakers sum to less than one writer, so they cannot
  outweigh a shared drive. Their separate effects were not measured.
- The greedy noise term was a concern, since a deterministic rule could reuse the same drive sets
  and concentrate rebuilds. Its triple count equals that of random placement.

## Balancing leaders

The first rule moved a shard's leadership only to a voter that led at least two fewer groups. A test
that adds two nodes to five stalled: the busiest leader shared no group with the idle nodes. The rule
now also makes a neutral move when that frees a voter of the busiest leader's shard.

## Estimate of durability

A segment survives any two lost columns, and a Raft group any two lost voters. This section estimates
how often a third failure arrives in time to lose data. **All figures are arithmetic, not measurements.**

### Assumptions

| Quantity | Value |
|---|---|
| Nodes; data drives | 80; 1,920, as if the 80 metadata drives were additional, of 74,508 zones of 256 MiB, 85% written |
| Columns per drive; segments | 63,300; 12.2 million |
| Drive failures | 26 per year, independent |
| Drive throughput with 8 MiB requests | 155 MB/s |
| Unreadable bits | 1 in 10^15 |

### What failures share

There are no fixed copysets, so over time a segment's drives are close to a uniform choice on ten
distinct nodes (allocation.md). Each segment contains 45 pairs and 120 triples.

| Failed set | Possible sets | Segments that each set shares |
|---|---|---|
| Two drives on different nodes | 1.82 million | 300 |
| Three drives on different nodes | 1.14 billion | 1.3 on average; at least one for 72% of the sets |
| Two nodes | 3,160 | 173,000 |
| Three nodes | 82,160 | 17,800 |

Drives of one node share no segment, except a moved drive until its repair. With five or more racks of two nodes, a rack holds at most two columns
of a segment, also when the cluster is full.

### Repair time

A rebuild reads eight columns and writes the missing ones, spread over all surviving drives.
Segments that lack two columns go first, and without a budget once one of the two is lost.

| Repair | Bytes moved | Time of each drive | Elapsed |
|---|---|---|---|
| One drive | 153 TB | 8.6 min | 1.4 h at 10% of drive time |
| Segments that two drives share | 0.8 TB | 3 s | Bound by detection and scheduling |
| One node | 3.7 PB | 3.5 h | 35 h at 10% of drive time |
| Segments that two nodes share | 465 TB | 27 min | 27 min if nothing else runs |

The measured rebuild of one drive takes as long, with a larger share of the busiest drive. A failed drive is rebuilt at once, and a silent node after `node_settings.grace_period` (10 minutes).

### Chance of loss

The table assumes slower repairs than those above: 2 h for a drive, and
15 minutes for the segments that lack two columns.

| Event | Calculation | Per year |
|---|---|---|
| A second drive fails during a rebuild | 26 x 26 x 2 h / 8,766 h | 0.15 |
| A third fails before the shared segments are repaired | 0.15 x 26 x 0.25 h / 8,766 h | 1.1 x 10^-4 |
| The three share a segment | x 72% | **8 x 10^-5** |
| Instead, one of the 0.64 TB read for the shared segments is unreadable | 0.15 x 0.5% | **8 x 10^-4** |

The first kind of loss affects about two segments, or 1.1 GiB of file data. The second affects at
most three blocks per unreadable block. Scrubbing lowers it by repairing bad blocks beforehand.
In both cases reads of those ranges return EIO (P5), and all other data stays readable. After the second, the rest of the segment
regains its redundancy.

Copysets from 200 shuffles would lower the 72% to 0.4%, and raise the size of each loss by the same
factor. The expected number of lost bytes is the same.
