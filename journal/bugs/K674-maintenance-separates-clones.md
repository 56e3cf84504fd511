# K674: defragmentation and the cleaner separate new clones

## Found by

An independent model-run test of trees and clones.

## Symptom

After a clone of files that were queued for defragmentation, the live bytes rose from 98 to as much as 164 MB without a write. A clone during cleaning stored 4% to 7% of its tree twice.

## Cause

By reading: only the planner checks for shared bytes, and `defragment_file` does not check again. `copy_extents` drops its pieces before `move_remaining_extents`, so a full destination is sealed before the late clones move.

## Fix

A cleaning task keeps its pieces until the late clones have moved, and the planner checks a file again when its defragmentation starts.

**One case stays open:** a file that is cloned while its own task runs is stored twice. That is one file for each shard; the scenario's excess was 160 KiB.
Moving the clones too would list every extent of each source segment for each file. A commit that is conditional on unshared bytes needs a new rule of the log, and was not built.

## Cost

A full destination is sealed only when its task ends.

## Tests

`clones::files_that_are_cloned_while_queued_for_defragmentation_stay_shared` in the simulator, and the scenario `cleaner_keeps_concurrent_clones_shared`, which passed three runs. `cleaner::clone_during_a_copy_moves_to_a_full_destination` also passes without the fix.
The scenario `defragmentation_keeps_clones_shared` now allows no excess, and is marked for the open case.
