# K279: `fsetxattr` on a removed directory is stale

## Found by

A model-run test of the clients.

## Symptom

`fsetxattr` and `fremovexattr` on a removed directory fail with `ESTALE` once the shard has deleted its inode.

## Cause

A shard keeps only regular files for their descriptors. The mount allowed for that when it read extended attributes, but not when it changed them.

## Fix

`OPENDIR` registers a handle on the shard, which keeps a removed directory and its attributes as it keeps a file. A working directory, an `O_PATH` descriptor and a FIFO send no open.
Once their inode is deleted, calls on their extended attributes fail with `ESTALE`.

## Failed attempts

The first fix applied changes to a list in the mount's node. That list started empty, so earlier attributes vanished without an error. Fetching them before an `rmdir` would miss another mount's removal.

## Cost

A removed directory counts as an inode until its last descriptor is closed.

## Tests

The `K279` scenarios.
