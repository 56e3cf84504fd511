# K674: defragmentation and the cleaner separate new clones

## Found by

An independent model-run test of trees and clones.

## Symptom

After a clone of files that were queued for defragmentation, the live bytes rose from 98 to as much as 164 MB without a write. A clone during cleaning stored 4% to 7% of its tree twice.

## Cause

By reading: only the planner checks for shared bytes, and `defragment_file` does not check again. `copy_extents` drops its pieces before `move_remaining_extents`, so a full destination is sealed before the late clones move.

## Fix

A cleaning task keeps its pieces until the late clones have moved, and the planner checks a file again when its defragmentation starts.

A file that was cloned while its own task ran was still stored twice, which was 160 KiB in the scenario. From protocol version 10 on, the commit of a defragmentation sets `skips_shared_bytes`, and the shard applies no move whose source has a shared byte. A clone is thus either before a move and prevents it, or after it and shares its copy.

Moving the clones too was rejected, because it lists every extent of each source segment for each file. A check by the leader misses a clone that is proposed and not yet applied.

## Cost

A full destination is sealed only when its task ends. A skipped move leaves its copy as garbage.

## Tests

`clones::files_that_are_cloned_while_queued_for_defragmentation_stay_shared` in the simulator, and the scenario `cleaner_keeps_concurrent_clones_shared`, which passed three runs. `cleaner::clone_during_a_copy_moves_to_a_full_destination` also passes without the fix.
The scenario `defragmentation_keeps_clones_shared` and the simulator's test allow no excess.
