# K700: `rename` gives false errors after an ancestor's remote move

## Found by

An independent model-run test of mounts.

## Symptom

With the working directory `old/job/work`, another mount moved `job` out of `old`. Renames of `old` and onto it then kept giving `EINVAL` and `ENOTEMPTY`.

## Cause

By reading: `attach_node` checks the location of a directory, but not those of its ancestors. The kernel refuses the rename by its own dentries.

## Fix

It is open, and no fix was built. A check of all ancestors at each `GETATTR` of a directory would add one lookup for each level to every relative path.

## Tests

`names/rename_follows_moved_ancestor`, which is marked.
