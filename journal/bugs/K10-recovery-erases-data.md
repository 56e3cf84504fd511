# K10: a recovery erased moved columns, and old replicas erased recovered files

## Found by
Two documented limits, which a model-run test of the operator's procedures showed to be worse than stated.

## Symptom
- After eight drives were drained between a copy and a recovery, 30 of 30 unchanged files failed with `EIO`, and their only columns were reset.
- Five voters that had been named as destroyed started again. They served the old state, or reset the zones of files that were fsynced after the recovery.

## Cause
The restored table had the old locations, so the new ones were orphans. A complete old group elected its own leader, and so never learned of its successor.
The new leader could also add an old replica as a learner, which gave the old group the higher term.

## Fix
- The recovery lists the shard's zone headers, and corrects the table in the snapshot that it uploads. It adopts a zone only if its last committed block is valid.
  So the shard never runs with an old location, and no command changes.
- The restored table lacks the losses of later rebuilds, so `fsck` missed them. Each adopted zone is therefore read whole, and its placeholders are recorded as lost blocks.
- A drive that was absent then offers its orphans from before the restore to the shard, which adopts those whose columns are missing, damaged or placeholders.
  No bytes of such a segment are given up until every drive has offered its orphans or is removed.
- A restore raises the term by 4,096. The map leader records a rise of over 2,048 in `ClusterMap::min_terms`, so an interrupted command, or a recovery by an earlier release, gets its fence too.
- With that map, a node deletes superseded replicas, its drives refuse their resets, and callers drop routes to them. `CreateReplica` never returns one.
  A superseded map leader learns of its successor from the replies to its announcements.

## Cost
- A shard's recovery reads every zone header that is not in memory, at a seek each, and the command holds the shard's headers in memory.
- The map has a new field and a new command.
- It also reads each column that has moved since its source, which takes about as long as writing them did.
- Each orphan zone from before a restore is read whole before its reset, if its segment exists.
- Old voters of the map that reach no other node cannot know of the recovery.

## Tests
`columns_that_moved_after_an_export_are_found` and `whole_group_from_before_a_recovery_deletes_itself` in the simulator; `routes_reach_drive_and_signal_changes`; the regression scenarios `K10`.
