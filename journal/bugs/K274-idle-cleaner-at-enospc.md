# K274: ENOSPC beside an idle cleaner

## Found by

The simulator, with seed 10300602 of 04a95b5. A model-run test then showed it on real processes.

## Symptom

Ten nodes with 30 zones each are being filled. No segment is writable, and no maintenance task starts for 60 s. A write then gets `ENOSPC`, although 18% of the capacity is available. With 12 shards on 31 segments, it came at 57% full.

## Cause

`Candidates::fill_queues` selects no victim while a shard has less garbage than one destination, here 10 zones. Each shard applies that limit alone. In the seed all four were just below it:

| Shard | Reclaimable zones | Where |
|---|---|---|
| 0, with the waiting writers | 9.6 | Six sealed segments, 78 to 84% live |
| 1 | 9.0 | An idle, open segment of nine columns, without a live byte |
| 2 and 3 | 8.3 and 7.8 | An idle, open survivor segment of nine columns |

An open segment of the oldest generation is never a victim either, even without a live byte. It was sealed only after 10 minutes.

## Partial fix

- While nothing is writable and only other shards' writers wait, a shard seals its idle segments that have no live byte.
- While over a tenth of the capacity is available, a shard with a waiting writer cleans any amount of garbage, and lends the resulting tail. It already did so beside a faulty node.
- In both cases the other shards do the same once a writer has waited for 5 s. Without that, `churn_continues_on_small_drives_at_85_percent_with_a_node_down` got `ENOSPC` after an unrelated change of timing, with all four cleaners idle.

## Cost

The trash in such a segment is released earlier.

## The remainder

A segment belongs to one shard, so each shard with a live byte keeps one, whose tail no other shard can use. That takes over a tenth of the capacity only with fewer than ten segments per shard. Sharing a segment needs another stored format, and was not tried.

Seed 10600274 of 676ce60a gets `ENOSPC` with 924 kB or 12% available, on four shards and 34 segments of seven rows. An instrumented replay showed no victim for 58 s:

| Unused bytes | Where | Why they stay |
|---|---|---|
| 0.4 MB | The only segments of two idle shards | As above. Without them, less than a tenth would be available |
| 0.6 MB | 31 sealed segments, 85 to 97% live | A copy would free less than one row, which is a seventh of such a segment |
| 0.1 MB | The writers' open segment of the oldest generation, fully written and half live | It is no victim until it is sealed. No fix was tried |

## Fix of the remainder

All three rows are space that no copy can return, like the rounding to blocks of another filesystem. The wrong answer was that `statfs` showed it as available. Each survey now measures it, and it is [part of the reserve](../enospc.md).
A waiting writer makes its shard clean any amount of garbage at every fill level.

| Other option | Why not |
|---|---|
| Refuse a shard count above a tenth of the segment count | Lost drives reach the same state later, and padding is not covered |
| Reserve one segment per shard, always | 12% of the simulator's smallest clusters, of which half is usable |
| Copy an idle shard's last bytes to a 1+2 segment | Saves 0.7 segments per shard, which matters on no real cluster, and needs a rule against converting them back |

Twelve shards on 31 segments thus still stored little more than half of the capacity, and `df` said so beforehand. The third option [was built later](../backed-credit.md).

## Garbage that became a tail

`less_than_a_segment_of_garbage_…` failed for 5 of 16 seeds. The cleaner had turned the garbage into the tail of its last survivor segment. Nothing was writable or reclaimable after that, so 5 s later
the cluster was exhausted and refused credit, while the writer got one stripe of that tail every 3 s. A shard now grants credit for its own tails on an exhausted cluster too, and lends them before it takes the rebuilds' reserve.

## Tests

`empty_open_segments_are_freed_for_a_writer_of_another_shard`, `less_than_a_segment_of_garbage_is_reclaimed_while_much_space_is_available`, and the scenario `space/empty_open_segments_cause_no_enospc`.
`available_bytes_exclude_the_segments_of_idle_shards` and `space/statfs_counts_segments_of_idle_shards` compare what fits with what `statfs` showed. The latter used to demand 75% of the capacity. The seed was not replayed, since it reaches that state only with its own commit.
