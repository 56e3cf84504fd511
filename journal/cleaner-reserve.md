# Keeping the cleaner's reserve

## Problem

With one or two slow nodes at 85% full, 8881a29 refused writes with 10% available, also after the fault. The cleaner avoided the slow nodes, so
every copy took zones from the others and freed some on the slow ones. Copies committed window by window, so the last zones held parts of several
victims, none of which could be finished.

## Decision

A copy reserves its whole destination before it reads, and commits once. A copy that fails thus leaves only garbage. Avoiding a drive is a
preference that a last resort overrides. Rebalancing moves columns to drives with many empty zones while nothing is writable (ade7e29).

Times are from the scale model, as in [stripe-grants.md](stripe-grants.md).

| Question | Tried | Result |
|---|---|---|
| May the reserve be spent on avoiding nodes | Never | With one of 20 nodes 377 times slower, the cleaner wrote to it and stopped: a checkpoint took 113 s, and a write got ENOSPC |
| | If at most one node in eight is avoided | No better by itself, and too strict on emptier clusters. The rule is now that the live data would fit on the other nodes |
| How many copies run | Each shard takes its share among the shards with a comparable victim | A victim that is being copied has no score, so every shard in turn took the whole limit, and the reservations held all writable segments. 9 to 37 s with 64 zones |
| | Shards publish their task counts (5310036) | 0.63 to 0.87 s with 64 zones. With two slow nodes 1.35 and 1.58 s; 0.85 to 1.31 s in 12 faults once slow drives were listed within 0.7 s |
| When rebalancing looks for moves | Every 10 s | With two of 12 nodes paused for 3 s in every 5 s, it found none. They ended with 120 of 145 empty zones, and a simulated writer got ENOSPC |
| | Every 0.5 s while nothing is writable, and no copy runs on a flapping node | The same churn ends after 30 s |
| Whether young victims wait | One copy at a time | The cleaner freed 0.35 segments a second, against 0.9 without the limit (b5a49dc) |

The threshold for generations rose from 12 to 64 free segments for each shard, and sparse bulk segments became tail victims, while the cause of the
64-zone times was unknown. Neither cured them, and neither has been measured by itself since.

## What remained

[stranded-zones.md](stranded-zones.md) has the solutions.

Two nodes that fail again and again exhaust the writable segments of `model-small`: the first two faults gave 1.2 and 1.3 s, the next three 3, 50 and 67 s.
On 20 nodes a quarter of the segments then need urgent repair, which goes before writers. The model's drives are so small that it fills their empty zones within seconds.

With two of 12 nodes faulty at 85% full, the data does not fit on the other ten. On 58b73aa a checkpoint of 0.6 s then took up to 29 s beside drives that were ten
times slower, and once 110 s beside flapping nodes. Writes then got ENOSPC until the flapping ended: the two nodes held 189 of 189 empty zones, and
rebalancing moved almost no column in their intervals of 1 to 3 s. [liveness.md](liveness.md) describes where the empty zones go.
