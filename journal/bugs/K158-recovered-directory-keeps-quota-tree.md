# K158: a recovered directory stayed in its quota tree

## Found by

A model-run test of the operator's tools.

## Symptom

A directory that a recovery put in `lost+found` counted for its old tree wherever it was moved, and so did its new files. That tree got a false `EDQUOT`, and `fsck` was clean.

`quota remove` also printed "Removed the quota" for a subject that had none.

## Cause

The tree id of an inode and the parent of a nested tree could only rise. `fsck` accepted the stored tree of every inode.

## Fix

The recovery compares each inode's tree with those of its entries, corrects it, and repeats until nothing differs. The parent of a tree has a version, so that a lower one spreads.
`fsck` no longer accepts the stored tree of a directory. `quota remove` says that there was no quota, and still exits with 0.

On a cluster that an earlier release recovered, `fsck` can now report such a tree. `metadata recover --accept-loss` corrects it, and restores no group that has a quorum.

## Cost

A recovery of a cluster with quotas lists the namespace once more, and again after each round of corrections.

## Tests

`tests/regressions/run -m K158`, `repair_takes_an_unnamed_directory_and_its_nested_tree_out_of_their_tree` and `quotas_limit_a_tree_and_a_user`.
