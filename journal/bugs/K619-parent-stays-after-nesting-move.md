# K619: `../file` was created in the former parent

## Found by

An independent model-run test of mounts.

## Symptom

Another mount moved the working directory `run` to `run/previous`. A create of `../file` took 5 s, and succeeded in the former parent.

## Cause

To move the dentry, the mount resolves the new parent's path. Its lookup of `run` found another inode, and so tried to restore the old directory's dentry before it replied. That resolved the same path, and waited for the lookup until both timed out.

## Fix

A restoration gives up at once if the new path leads through a lookup that waits for a restoration. The first version checked only its own lookup, and an independent test showed a cycle of two with crossed moves. The outer move then completes, as does the next one after an application's own lookup.

## Tests

`names/parent_follows_move_below_former_name` and `names/parent_follows_crossed_moves`.
