# K181: a removed directory passed for the restored one

## Found by

A model-run test of the admin commands.

## Symptom

A process had a directory open, or as its working directory, while `rm -r` on the same mount removed it. After `trash restore`, `fstat` identified it as the restored directory. But it was empty, no file could be created in it, and its exclusive `flock` was granted again through the path.

## Cause

`vfs_rmdir` marks the kernel's inode as dead, and nothing clears that mark. So the restored directory gets another node, with its own locks. Both nodes returned its attributes.

## Fix

The dead node stays a removed directory, as after a restore from a backup: its link count is 0, and its inode number differs from that of the restored one. So the usual comparison of `fstat` with `stat` tells the holder of a lock to open the path again.

## Cost

The inode number of such a descriptor changes with the restore. A process must open the directory again to use it.

## Tests

The `K181` scenario. It first required the descriptor to become the restored directory; it now also accepts a distinct, removed one.
