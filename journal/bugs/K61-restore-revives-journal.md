# K61: `trash restore` revived a database's journal

## Found by

Model-run tests of the trash.

## Symptom

After `trash restore DIR`, SQLite rolled back a committed transaction of a database that had never been removed.

## Cause

The restore undid the last removal of every missing name. The unlink of a rollback journal is its transaction's commit.

## Fix

`classify_removals` holds back a file that shows signs of a program's normal work, and the command names it and exits with 1. The operator restores it by its path, or with
`--all`. The signs are evidence, not proof: in a directory that was removed as a whole, a marker
file that was removed once, and whose name extends no other, still returns.

## Failed attempts

Rejected on paper: recording the process of each removal. One program can both commit transactions and delete checkpoints by mistake.

The first version ignored temporary files when it chose the last deletion. A model-run test showed that it then undid an older, deliberate one.

## Cost

A directory in which a job was writing needs a second command. The restore reads the attributes of all entries in each directory that has removals.

## Tests

`tests/regressions/run -m K61`, which fails on 2004859, and `restore_names_ambiguous_removals_and_undoes_them_on_request`.
