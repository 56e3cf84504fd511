# K121: a recovery silently turned a rename into a hard link

## Found by
A model-run test of the operator's procedures, which renamed a file to another shard after the last copy.

## Symptom
Both names were one inode after the recovery, without a notice. Writing the old name destroyed the renamed file.

## Cause
The restored shard had the old name and the intact shard the new one. The repair raised the link count, and described no such change.

## Fix
The recovery replaces one name by a copy of the file. It removes neither name, because a lost `link` leaves exactly the same state as a lost `rename`.

The copy takes the name in the restored shard, in one step and before any link count changes, so a repeated command continues.

## Failed attempts
Copying after the link counts were raised left silent hard links after an interruption, and in `lost+found`. A model-run test found both.

## Cost
The space and time of the copy. A hard link that was made after the source of the recovery is separated too.

## Tests
The regression scenario `K121`.
