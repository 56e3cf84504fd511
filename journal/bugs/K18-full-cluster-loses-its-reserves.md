# A full cluster lost the reserves of the cleaner and of repair

## Found by

Simulator seed 7301592 and others, and a model-run review that repeated it on real processes.

## Symptom

Rebuilds and writes waited over 200 s for a zone. Every copy failed with "0 nodes can take a column", although a fifth of the capacity was garbage. Only the deletion of whole segments ended that.

## Causes and fixes

| Cause | Fix |
|---|---|
| A copy cut its stripes for the width of its first destination. After an outage that was a 1+2 segment, so the copy filled one data column of the wider ones that followed, and took three times its reservation | Where widths may differ, the writer cuts the stripes as they are granted. A reservation includes the padding of its last row |
| A copy of a staging, narrow or degraded victim took the last zone of ten nodes and returned fewer | A copy takes a node's reserve only if its victim has a column there, and only if it fits that one segment |
| The lost zones were then in tails, which count as too little garbage to clean | A stalled cleaner copies the emptiest segments of the nodes without an empty zone. After 3 s it may use any node's reserve, for no more zones than it frees |
| A victim had to yield two rows, so on zones of 32 KiB the cleaner left up to 29% of garbage | One row suffices. Zones from 512 KiB are not affected |
| Mounts borrowed the zones of repair while any copy ran, also if no garbage was left to return them | They borrow only what the garbage can refill, and nothing once repair has stalled for 10 s |
| Repair yielded to waiting writers without a limit | It still takes one zone a second |
| The last rebuilds asked for a zone only every 30 s, and copies and moves took each one in between | Their backoff is 0.2 s for each waiting rebuild |
| A copy accepted two columns less than the full width whatever its yield. The cleaner thus copied full 2+2 segments into 2+2 segments for ever (seeds 10000213 and 10001039 on 5349e9c) | No destination is narrower than the victim's yield permits, and a victim is scored at the width that it can get |
| The nodes report a freed segment's zones one after another, and waiting copies and mounts took the first few as a narrow segment | `Placer::check_reserve_use` lets reserved zones narrow no data |
| Mounts borrowed against the surplus parity of narrow segments, which the cleaner reclaims only with the borrowed zones | Only garbage that the cleaner's own reserve can reclaim counts |
| Each row that was committed or deleted restarted the timers of `ENOSPC` (seed 10000000) | After 60 s of waits with less than one segment of progress, writers get `ENOSPC`. Beside a faulty node that takes 105 s, as without any progress |
| A staging segment fits three nodes and ignored the order of waits, so small flushes took each freed zone, and large writes waited up to 60 s (seed 10100174) | Staging waits for its turn too |
| A narrow victim has a yield only at a greater width. If the further node lost its zone after the survey, the copy held its shard's only task for 15 s, and all shards could wait that way (seed 10100297) | Such a copy fails after 1 s, and the next survey omits the victim |

## Seeds

| Build | Result |
|---|---|
| 7cfbc5e | 10100174 and 10100297 failed by the last two causes. 10100039 and 10100750 failed by [a wrong expectation about the trash](K12-failure-destroys-trash.md) |
| With all fixes | Those four pass, and so do the 162 seeds from 10200000 to 10204999 that have a ballast and a network latency of 10 or 30 ms. `fault-test run full-cluster` passed in its one run |

Of the liveness seeds 0 to 49, [38](K19-writers-stall-beside-slow-nodes.md) still fails. Two very slow drives can still take the reserve ([K232](K232-enospc-beside-slow-drives.md)).

## Cost

While a large write waits for the cleaner, small flushes that need a new segment wait behind it. Near `ENOSPC`, writers wait for the cleaner earlier, and a cluster that frees less than one segment a minute refuses writes. A copy of a degraded victim into the last zones gets a narrower destination.

## Limit

A copy pads its last row, so up to one row of each segment is never reclaimed. On the simulator's zones of seven rows, `ENOSPC` therefore comes at 92%, or earlier on 50 zones. Zones from 512 KiB are not affected.

## Tests

`copy_that_starts_in_a_narrow_segment_keeps_the_reserve` has the seed's situation. `copy_takes_the_last_zones_only_where_its_victim_returns_them`,
`mounts_borrow_no_more_than_the_garbage_can_refill`, `padding_of_one_row_is_reclaimed_on_small_zones`, `starved_repair_gets_zones_although_writers_wait`, and the scenario `K18`.

The last six causes have `copy_opens_no_segment_that_is_too_narrow_for_a_yield`, `full_narrow_segment_is_a_victim_only_if_further_nodes_have_zones`,
`reserved_zones_are_not_bound_until_all_nodes_have_reported_a_freed_segment`, `small_commits_and_deletions_do_not_defer_no_space`,
`staging_takes_no_zones_that_an_earlier_writer_waits_for` and `narrow_victim_reaches_a_greater_width_only_with_zones_outside_the_reserve`.

The simulator's ballast kept 85% of the original capacity after a node was lost or drained, which is 93 to 97% of the rest, and the seed then required a status without `ENOSPC`
(10000594, 10000694, 10001045). It now shrinks to 85% of the rest, but only above 90% and 20 s after `statfs` has shown no space. Repair must then end within the same limit.
