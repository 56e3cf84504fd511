# Segments had three or four columns in one rack

## Found by

Model-run tests of the data path and a model-run code review, on real processes.

## Symptom

With one of five racks stopped, up to all 32 fsynced files of a burst returned `EIO`, although `status` had been `healthy` and `fsck` clean.
Bursts on unequal racks, rebalancing to a new drive, and writes during a rack outage each caused it.

## Cause

The limit was only a preference in the placement of new segments and rebuilt columns. A burst took the last unused drives whatever their racks, moves ignored
racks, and the limit rose when a rack was down. Nothing looked at a segment again. The cleaner also ignored racks, so garbage or trash could fill the smallest one.

## Fix

`RackRule` gives the limit from the map, and placement, moves, the commit of a move, repair, `status` and `fsck` all use it.
An outage narrows new segments. The count of writable segments respects racks, so the cleaner keeps space in each. Repair moves excess columns after all other rebuilds.

A hard limit was rejected: it would cut the capacity of racks of 5, 4, 4, 4 and 3 nodes by a quarter, and make a cluster full at its upgrade.
So the limit yields once live data fills 90% of the smaller racks, and applies again below 85%. With one threshold, each checkpoint started and undid moves.
While a segment is above a limit of two, `status` is `degraded` and `fsck` fails.

## Failed attempts

The limit first yielded only to live data. A model-run test lost the trash of a half-empty cluster with racks of 15 nodes and of one node.
Counting the trash too was too late. On unequal racks, a limit that tolerates no rack loss now always yields.

A hard limit was then built and undone. Under a limit of two, the capacity was what fits within it, unless drives were lost or draining, or segments exceeded it already.
Plain writes got `ENOSPC` and never exceeded the limit. But a model-run test found three ordinary operations that then caused `ENOSPC` on a half-empty cluster:

| Operation | Result |
|---|---|
| Two nodes in a new rack join four racks of four | The capacity fell from 793 to 500 MiB |
| One node of five racks of three is drained and removed at 64% | No space after the next restart |
| An upgrade of racks of 4, 3, 3, 3 and 2 nodes at 64% | No space |

## Cost

A burst on unequal racks leaves some drives unused. Segments written without one of five racks are 6+2, take 7% more space, and are copied once more to widen them.
A writer can wait up to 3 s for space in a rack. An upgraded cluster is `degraded` until its excess columns have moved. So is one whose smaller racks are full, and `wait-healthy` does not end there.

## The hard limit

The limit that yielded at 90% let the loss of a rack lose data under default settings. The first hard limit had failed because it kept the width at ten: every segment then needs two zones of the smallest of five racks.
The width was already a free variable for small nodes. It is now the one that stores the most within the limit, and the capacity is that amount.

| Racks | Without a limit | Limit, 8+2 | Limit, best width |
|---|---|---|---|
| 4, 4, 4, 4, 3 | 100% | 79% | 97% at 7+2 |
| 4, 4, 4, 4, 2 | 100% | 56% | 97% at 7+2 |
| 3, 3, 3, 3, 2 | 100% | 71% | 97% at 7+2 |
| 4, 3, 3, 3, 2 | 100% | 67% | 92% at 7+2 |
| 5, 4, 4, 4, 3 | 100% | 75% | 94% at 6+2 |
| 6, 2, 2, 2, 2 | 100% | 71% | 71% at 8+2 |

These are computed for equal nodes. The three operations above now cause no `ENOSPC`, and their scenarios are unchanged. Further parts:

- Existing wide segments hold more of the small rack than the capacity assumes. They are copied only while the limit alone causes a deficit of writable segments (`is_rack_limited`). Copying at once would rewrite a whole cluster for one lost node.
- A segment above the limit whose columns cannot move is copied. A drain copies too, where it used to exceed the limit.
- Placement spends the small rack too early, because it spreads a burst first: the allocator's model alone filled 90% of the capacity of 4, 4, 4, 4, 2. Rebalancing now counts racks when it looks for stranded zones, and recovers the rest. A rack term in the ranking of nodes was not built, because it would change bursts on equal racks.
- The loss of a node in a rack of two raised the limit to three, with only a notice. Lost nodes now count until an operator drains or removes them.
- A limit above two protects no data. It is now only a preference, without moves, counts or errors.
- A lost column may still be rebuilt above the limit. With the column absent, the loss of that rack erases three columns as well.

No switch restores the old behavior. Deleting the nodes' `rack` does, and needs no stored state.

Costs: a narrower width stores less and writes more parity (7+2: 2.9%). The loss of a whole rack of five rebuilds above the limit first, and then copies every segment to 6+2, unless its nodes are drained. An upgraded cluster whose data does not fit within the limit is full.

## Tests

`allocator::racks`, `simulator::racks`, `move_to_rack_at_its_limit_takes_column_of_that_rack`, `drain_narrows_segment_if_rack_limit_leaves_no_node`, and the regression scenarios `K32`.
`racks/exceeded_limit_is_not_healthy` now assigns the racks after its writes, since no write reaches its state any more.
