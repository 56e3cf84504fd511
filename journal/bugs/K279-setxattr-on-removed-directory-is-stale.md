# K279: `fsetxattr` on a removed directory is stale

## Found by

A model-run test of the clients.

## Symptom

`fsetxattr` and `fremovexattr` on a removed directory fail with `ESTALE` once the shard has deleted its inode.

## Cause

A shard keeps only regular files for their descriptors. The mount allowed for that when it read extended attributes, but not when it changed them.

## Fix

The mount applies a change of a deleted inode to a list in its own node, and answers reads from that list until the kernel forgets the node.

## Why it stays open

The list starts empty: attributes from before the removal are deleted with the inode. Keeping a directory on its shard while it is open has not been tried.

## Cost

16 bytes for each inode that the kernel holds.

## Tests

`K279_setxattr_on_removed_directory_is_stale`. `K279_removed_directory_loses_attributes` is expected to fail.
