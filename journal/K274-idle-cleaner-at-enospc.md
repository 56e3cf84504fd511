# K274: ENOSPC beside an idle cleaner

## Found by

The simulator, with seed 10300602 of 04a95b5.

## Symptom

Ten nodes with 30 zones of 32 KiB each are being filled. After the faults have ended, no segment is writable, and no maintenance task starts for 60 s. A write then gets `ENOSPC`, although 18% of the capacity is available.

## Cause

`Candidates::fill_queues` selects no victim while a shard has less garbage than one destination, here 10 zones. Each shard applies that limit alone. A replay that printed the segment tables showed all four just below it, with 35 zones in all:

| Shard | Reclaimable zones | Where |
|---|---|---|
| 0 | 9.6 | Six sealed segments, 78 to 84% live |
| 1 | 9.0 | An idle, open segment of nine columns, without a live byte |
| 2 | 8.3 | An idle, open survivor segment of nine columns |
| 3 | 7.8 | The same |

The exceptions for a stalled cleaner need a faulty node or one without an empty zone. Every node had its two reserved zones, and only three had more.

Shard 0 had 11 further zones of garbage in two open segments. They did not count, because they were not idle, even after 60 s. What kept them in use is not known; ten writes were waiting on that shard.

## Why it stays open

No fix has been tried, and it has not been shown on real processes. A stalled cleaner could free an idle segment without live bytes, which needs no destination.

## Tests

None. Only that commit replays the seed.
