# K52: a rename replaced another user's file in a sticky directory

## Found by

A model-run test of the mount.

## Symptom

A create with `O_EXCL` and another user's rename onto that name both succeeded, and the created file was gone.

## Cause

Only the kernel applied the sticky rule, to the inode that its lookup had found. The shard changed whatever the name held later.

## Fix

In a sticky directory of another user, the mount checks the owner of each entry that a rename or removal changes, and sends the inodes with the request. If the shard finds another, the mount checks again.

## Cost

One lookup for each such name, which a lease usually answers.

## Tests

`permissions/sticky_directory_protects_remote_file.py` and `rename_replaces_only_expected_target`.
