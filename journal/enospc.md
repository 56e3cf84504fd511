# What ENOSPC means

## Problem

Five timeouts decided when a waiting writer got `ENOSPC`: 5 s or 60 s without a victim, 45 s without a commit, 60 s or 105 s without a segment of progress, and 20 s near the end.
Each was added for one stall, and each turned a slow cleaner into a wrong answer ([K232](bugs/K232-enospc-beside-slow-drives.md)). They also hid that `statfs` promised space that no cleaner could return ([K274](bugs/K274-idle-cleaner-at-enospc.md)).

## Decision

`ENOSPC` follows from the state of the segments, and never from the cleaner's speed.

1. Each survey measures the shard's unreclaimable bytes, at full width and without regard to faults. The drives count the zones of metadata copies. The reserve is at least the reserved zones plus both.
2. That is exact only to the tails of active shards and to garbage below one segment per shard. So a remainder of at most a tenth, or a segment per shard, counts as exhausted once nothing is writable or reclaimable, and no node is absent or slow. Its 5 s only let the reports settle.
3. Any other writer waits, and `status` names the cause.

A victim stops counting after five failures for lack of a destination. Failures from timeouts do not count, because all drives can be slow at once, and none is then listed as slow.

| Option | Why not |
|---|---|
| Longer timeouts | Tried in K232. Any value is wrong for a slower drive |
| A static reserve for the worst case | One segment per shard and the minimum yield are 26% of a cluster of 34 segments of seven rows, which is often filled to 85% |
| Count the tails of all shards | A writer would get `ENOSPC` beside its own half-empty segment, and the available bytes would fall in steps of a segment |
| Count an idle shard's garbage below one segment too | A deletion on a full cluster would then free nothing |
| No rule for the remainder | A writer would wait for ever beside a few unusable rows |

## Cost

A defect that stops the cleaner now stalls writers, where it gave them an error after a minute or two. So does a node that stays in maintenance while the other nodes are full.

## Tiny clusters

Five of about 370 simulator seeds on adb774ff ended with `the cluster is full`, all among those that are kept 85% full. There were three causes.

- `status` called any cluster full below 1 MiB, which is 7% of those. The limit is now at most 1% of the capacity.
- A zone of seven rows loses half a row on average: 6.5 kB for each segment of 86 kB in seed 10100096. The reserve was then 11 to 17%, and the clusters were truly full, while the ballast shrank only above 90%.
  It now also shrinks while a reserve of 7 to 20% leaves under 3% available. A stalled cleaner does not raise the reserve, so it still fails a seed. So does a reserve above 20%: one row of seven and the reserved zones explain about 17%.
- In seed 10100306, the writes in flight at the end of the load then added 3.6%. For a time the audit accepted that message above 85% of live data, which is the operating point. Now the ballast shrinks by its own rule after those writes, and the audit has no exception.

A segment above the full width counts as zero overhead, although its overhead is negative.
