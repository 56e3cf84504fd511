# Granting stripes instead of leasing segments

## Problem

In 8881a29 each mount leased whole segments, two for a burst, and the map leader placed them. So the number of mounts decided how many drives a
checkpoint used, how many zones were open, and how many unwritten tails it left. That fitted 64 mounts and no other count. 512 mounts that each
flushed a small file used up the open zones.

All times are from the scale model: `model-small` with `--scale 256 --zones-per-drive 128`, 85% full and aged, on an 8-core virtual machine.
Each is the worst and the median of 3 to 6 checkpoints unless stated. Variants ran on different machines and not alternately, so a difference
below about 0.05 s is noise.

| Shape | Leases (3e4d3d7) | Grants (25ec77f) |
|---|---|---|
| `standard` | 0.89, 0.86 s | 0.81, 0.71 s |
| `directory` | 1.97, 1.90 s | 0.76, 0.75 s; 1 s of the gain is from [recalled leases](lease-recall.md) |
| `wide` | 2.75, 1.30 s | 0.82, 0.74 s |
| `narrow` | 3.22, 3.06 s | 1.01, 0.99 s |
| `shared-file` | 1.56, 1.46 s | 1.51, 1.39 s |
| `many-files` | 5.78, 4.86 s | 2.68, 2.58 s |
| `jobs` | 20.0, 5.2 s | 3 to 15 s; 2.87, 2.77 s with the [cleaner's limit](cleaner-reserve.md) |
| `large` | 110, 97 s | 40 to 89 s. It exceeds the writable space of these drives; 7.7 to 8.8 s at 20% full |

## Options

| Question | Option | Result |
|---|---|---|
| Who owns an open segment | A mount (8881a29) | The first column above |
| | The shard's leader, which grants stripes (ade7e29) | Chosen. Open zones follow the backlog |
| | A mount, with a number of leases that follows its demand | Not built. Open zones and tails would still grow with the number of mounts |
| Who writes a small flush | The mount, to its own staging segment (8881a29) | Three open zones for each mount and shard |
| | The mount, to a granted stripe of a shared staging segment (ade7e29) | Chosen. Drives batch the stripes of all mounts into one flush |
| | A node that aggregates flushes into 8+2 stripes | [No faster](burst-latency.md#an-aggregator-of-small-flushes), with a second data path |
| Who places | The map leader chooses drives (8881a29) | One more round trip, and no allocation during its election |
| | The shard's leader chooses nodes, and each node its drive (ade7e29) | Chosen. Only the node has the current load and zone counts |

A shared segment has one new failure: a writer that dies after its grant leaves a gap, behind which the later stripes wait. Hedging already
covers that. A fence then shows whether all columns have the same length, so a new leader can continue its predecessor's segments.

## Each change by itself

| Change | Commit | Before | After |
|---|---|---|---|
| Only segments that share no drive take stripes | 25ec77f | Overlaps left 7 of 12 usable: 1.10 s | 0.71 s |
| Cells of backlog for each segment | ade7e29 | Two: 0.74 to 0.89 s; three: 0.61 to 1.10 s | Five: 0.57 to 0.73 s; eight gained nothing. Four is the default |
| A file is bulk by its shard's backlog too | 07bd1b6 | `wide` 0.94 s | 0.73 s |
| The hedge delay follows the mean append time | e447737 | 42 needless hedges: `large` 9.0 s | 7.7 s |
| Small writes interrupt a burst every 130 ms | 0699c62 | 0.57 to 0.72 s, but a small flush waits for the whole burst | 0.67 to 0.83 s |
| Only staged flushes do | ebfc6c9 | 0.67 to 0.83 s | Worst of 12: 0.745 s |
| Staging columns on a sixth of the drives | 96bbe8a | Light writers' p99 337 to 390 ms | 281 ms |
| The active segments' drives are tracked incrementally | c114168 | `model-full`, 20 checkpoints: 1.27, 1.00 s | 1.31, 0.91 s, together with other commits |
| The backlog is 160 ms of drive time, up to 16 cells | a344927 | 0.75, 0.66 s of 20 | 0.77, 0.67 s. Sixteen cells [gain 20% on tmpfs](host-cost.md) |

## What failed

- Weights of 1.5 and 2 instead of 3 for class `Bulk` slowed `large` to between 9 and 15 s, and its readers still missed their guard. A readahead of 32 cells helped them little.
- Leaving the staging drives out of a burst gave 0.67 to 0.87 s.
- Half the backlog for segments with a staging drive (61e92fe) gave a worst of 14 of 0.79 s and a median of 0.745 s, against 0.78 and 0.72 s of 20, both with a write buffer of 608 MiB.
- Opening further staging segments only at four cells of backlog, so that flushes share a seek, overloaded three drives.
- A fence after an append timed out succeeds on a very slow drive, which has accepted the blocks. The segment then took stripes again, without end. Now it is sealed.

## Distance to the roofline

| Step of `standard` | Ends after |
|---|---|
| Eight creates on each mount, in turn under the kernel's directory lock. The first rank's stripes leave meanwhile | 0.10 s |
| The transfer on idle drives: the roofline | 0.39 s |
| The last `fsync`. The difference is opening segments, a read in progress, a flush for every two cells, staged flushes, and segments that end unevenly | 0.70 s |
| The last `rename` | 0.71 s |

On `model-full` the medians are 0.57 s for the last `create`, 0.80 s for the last `fsync` and 0.91 s for the last `rename`. Each mount makes 16 serial
round trips for its creates, and they take about 35 ms each. During a checkpoint the shard's leader sent and received 90,000 TCP segments a second, and its
machine had two of three cores busy, of which one ran the node. Before c114168, about a fifth of the node's samples were in the allocator or in B-tree searches, so
the first guess was the allocator's lock; that explained at most 0.1 s. Not tried: creating without the lookup, and several stripes in one grant.
In that cluster, some of the cleaner's appends timed out after 15 s without a fault. The cause is unknown.

`many-files` is 16 rounds of eight creates and eight renames for each mount, which the kernel serializes at about 9 ms each.
In `shared-file` the `write` calls stall. The likely cause, not confirmed, is the kernel's inode lock, which another rank's `fsync` holds.
In `large` the drives spend about 57% of their time on writes, 20% on reads and 19% on seeks.
