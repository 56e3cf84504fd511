# K15: `EXDEV` inside a tree during `quota set`

## Found by

A documented limit, which model-run tests of tenants and of recorded histories reproduced.

## Symptom

`rename` and `link` between two directories of a tree failed while it got its first quota. An `O_TMPFILE` from before the quota could never be linked.

## Cause

The check compared tree ids, which the scan raises one level at a time. No scan reaches a file without a name.

## Fix

A command names the last tree whose scan its leader has seen complete on all shards. A difference that involves a later tree is not recorded: the leader waits for the scans and retries.
Before the retry of a link, a file that has never had a name joins the directory's tree, if that lies inside its own and has the space.

## Failed attempts

Finding a directory's tree by a walk to the root was rejected on paper: a concurrent move would assign a directory to a tree that it has left.

## Cost

Such a call waits for all scans. Every `EXDEV` takes two attempts.

## Tests

`links_and_renames_succeed_inside_a_tree_that_is_being_scanned`, `unnamed_files_join_a_later_tree_and_keep_its_inode_limit`, and the regression scenario.
