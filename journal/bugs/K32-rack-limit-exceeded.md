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

## Why it stays open

No placement of full width within the limit exists once the smaller racks are full. Five racks of four nodes at 85% reach that state when one node is lost, because only 75% then fit within the limit.
Writes must continue after that failure, so a hard limit breaks that promise. Narrower segments would fit most of the capacity within the limit, but the cleaner has one width per cluster, and that was not built. `K32_full_unequal_racks_exceed_rack_limit` shows the excess.

## Tests

`allocator::racks`, `simulator::racks`, `move_to_rack_at_its_limit_takes_column_of_that_rack`, and the regression scenarios `K32`.
