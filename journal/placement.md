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
