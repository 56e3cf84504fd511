# K222: a drive that returns during a restore resets moved columns

## Found by

A model's review of the fix for K218.

## Symptom

A drive returned between the survey of a recovery and the restored shard's election. It reset its moved columns without offering them.

## Cause

A node offered only zones below the shard's minimum term in the map, which records a restore only after the election.

## Fix

A node also asks the shard, and offers all orphans while the repair after its restore is not finished. It does so before the drive counts as verified.

## Cost

One more request for each batch of orphan zones, and for each shard when a drive starts.

## Tests

`moved_columns_of_drives_that_return_during_the_restore_are_found` in the simulator.
