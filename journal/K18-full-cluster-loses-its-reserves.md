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

## Cost

Near `ENOSPC`, writers wait for the cleaner earlier. A copy of a degraded victim into the last zones gets a narrower destination.

## What remains

The cleaner can still lose its reserve. Seed 7301592 passed on two builds with these fixes and failed on a third: only three of five nodes had an empty zone, no victim fitted a segment
of three columns, and writes waited 186 s without `ENOSPC`. Just before, a copy had committed and left 332 bytes in its victim, which thus returned no zone. That this is the cause is not shown.

## Tests

`copy_that_starts_in_a_narrow_segment_keeps_the_reserve` has the seed's situation. `copy_takes_the_last_zones_only_where_its_victim_returns_them`,
`mounts_borrow_no_more_than_the_garbage_can_refill`, `padding_of_one_row_is_reclaimed_on_small_zones`, `starved_repair_gets_zones_although_writers_wait`, and the scenario `K18`.
