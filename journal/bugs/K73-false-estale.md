# K73: valid calls failed with `ESTALE`

## Found by

A model-run test of the mount.

## Symptom

It hit a reopened `O_PATH` descriptor after a rename, opens beside an exchange of directories, `O_CREAT` of a group's lock file, and `fstat` of an unlinked FIFO.

## Cause

Any lookup of a moved file could return an alias, which cannot be opened. A create that lost a race ignored the caller's groups. Only directories kept their attributes after their deletion.

## Fix

Aliases of files are [limited to renames](K65-two-mounts-win-one-rename.md). The create checks the caller's credentials. The mount keeps the last attributes of every inode that is no regular file.

For an unknown caller, a hard link that its mount had removed passed for the source of a rename, so a busy directory gave the file an alias. A removal now ends those records, because its caller holds the directory's lock.

## Why it stays open

A caller outside the mount's pid namespace that needs a supplementary group gets `ESTALE` if its create loses twice. The kernel checks no permission after a successful `CREATE`, and repeats an open only once. The request names at most the directory's group, from Linux 6.3 on. So the mount could only open the file for a caller who may lack the permission. It cannot answer the repetition with the file of the first attempt, because that lookup looks like any other caller's. `names/o_creat_of_unknown_caller_uses_its_groups.py` shows the case.

## Cost

None.

## Tests

The other `K73_*.py` scenarios, `supplementary_group_opens_file_of_concurrent_create` and `path_descriptor_of_moved_file_can_be_reopened`.
