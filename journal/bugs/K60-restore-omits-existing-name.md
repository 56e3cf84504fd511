# K60: `trash restore` silently omitted names that existed again

## Found by

Model-run tests of the trash.

## Symptom

After `rm -rf run/*` and `mkdir run/checkpoints`, the restore exited with 0 without the checkpoints. Restoring one of them said that it was not in the trash.

## Cause

The plan dropped each removal whose name existed, and a path was only searched below its deepest existing directory.

## Fix

Such removals are named, and the exit status is 1. A path is also searched in the removed predecessors of its existing directories.

## Cost

A restore beside a job that replaces files by `rename` names those too.

## Tests

`tests/regressions/run -m K60`, which fails on 2004859, and `restore_names_ambiguous_removals_and_undoes_them_on_request`.
