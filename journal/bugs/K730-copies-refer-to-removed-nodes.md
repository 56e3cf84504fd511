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

An independent test showed that `remove` then failed on a full cluster. The fix of K669 narrowed that, but one of three later runs still found no zone for a copy. The fix of [K831](K831-metadata-copies-find-no-zone.md) replaces a copy without an empty zone, and `recovery/drained_node_is_removed_from_full_cluster` then passed five of five runs. In the simulator, `command_replaces_all_copies_of_a_full_cluster_and_two_always_remain` fails without it.

A later full test run showed that one full node also failed `drain --wait`, if it happened to hold a copy (`trash/does_not_block_drain_beside_full_spare_node`). A recovery uses the most recent copy, so the commands now accept a full holder once each group has a new copy on another node, and name its drive. That group has fewer than three new copies until the holder has space. Taking the cleaner's reserve was rejected, because a node's first copy would never return it.

A review found two further cases by reading, and a simulator test of each fails without its fix:

- The drain failed if its target had a copy and another holder was full from the start. The handover now accepts a full holder as the commands do (`drain_of_a_holder_ends_beside_a_holder_without_space`, which also covers `drain_ends_beside_full_copy_holder` without its race).
- A periodic copy that began before the last move counted as new. A copy now counts if it has the log position of the command's start (`copy_that_began_before_the_last_change_does_not_count_as_new`).

The first version chose the nodes by the command's cached map, so `remove` sometimes asked the node that had just stopped, and failed (`administration/drain_keeps_metadata_copies`). It now uses the leader's map.
