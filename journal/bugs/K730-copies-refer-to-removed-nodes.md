# K730: after drains, a recovery from a copy lost every unchanged file

## Found by

An independent model-run test of the operator's tools.

## Symptom

Three of ten nodes were drained and removed. A recovery from the metadata copy then gave `EIO` for all 40 files.

## Cause

The drains had rewritten the data into narrower segments. The copies referred to the old ones for up to one more period, and no drain waits for those.

## Fix

`drain --wait` replaces all copies after the last column has moved, and `remove` does so for a drained node or drive. Both fail if that fails.

Rejected: waiting until no pinned segment is on the drive. That takes two periods, which are two hours by default.

## Cost

One more copy of all metadata for each of those commands. An export file from before a drain still refers to the old segments.

## Tests

`recovery/recovery_after_drains_keeps_unchanged_files`, and `recovery/drain_ends_beside_full_copy_holder`, which failed one of three runs without its fix.

An independent test showed that `remove` then failed on a full cluster. The fix of K669 narrowed that, but one of three later runs still found no zone for a copy. That is open (`recovery/drained_node_is_removed_from_full_cluster`, marked). The command could skip copies that are newer than the last moved column.

A later full test run showed that one full node also failed `drain --wait`, if it happened to hold a copy (`trash/does_not_block_drain_beside_full_spare_node`). A recovery uses the most recent copy, so the commands now accept a full holder once each group has a new copy on another node, and name its drive. That group has fewer than three new copies until the holder has space. Taking the cleaner's reserve was rejected, because a node's first copy would never return it.

By a review's reading, two cases remain. The drain still fails if its target has a copy and another holder is full from the start. And a periodic copy that began before the last move can count as new.

The first version chose the nodes by the command's cached map, so `remove` sometimes asked the node that had just stopped, and failed (`administration/drain_keeps_metadata_copies`). It now uses the leader's map.
