# K674: defragmentation and the cleaner separate new clones

## Found by

An independent model-run test of trees and clones.

## Symptom

After a clone of files that were queued for defragmentation, the live bytes rose from 98 to as much as 164 MB without a write. A clone during cleaning stored 4% to 7% of its tree twice.

## Cause

By reading: only the planner checks for shared bytes, and `defragment_file` does not check again. `copy_extents` drops its pieces before `move_remaining_extents`, so a full destination is sealed before the late clones move.

## Fix

It is open, and no fix was tried.

## Tests

`tests/regressions/run -m K674`, which are marked.
