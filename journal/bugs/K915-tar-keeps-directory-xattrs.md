# K915: a restore with GNU tar kept a directory's removed attribute

## Found by

An independent model-run test of backups.

## Symptom

After a chain of incremental archives, a directory still had an extended attribute that had been removed between two exports. `import` was right.

## Cause

GNU tar sets the attributes of a member and removes none. It creates a changed file anew, but keeps an existing directory.

## Fix

The archives were complete, and the manual's commands were wrong. Each archive has all directories with all their attributes, so the commands now clear those before each archive. That also works for existing archives.

Rejected without a trial: making tar replace the directory. Leaving it out of its parent's `dumpdir` would need its whole tree in the archive again, and rename records would need support in `import`. Neither reaches the top directory.

## Cost

One walk of the restored tree for each archive, and Python on that host.

## Tests

`exports/tar_restore_removes_directory_xattrs` runs the manual's commands, and fails without the clearing.
