# K109: opens failed with `ESTALE` on a mount in its own pid namespace

## Found by

A model-run test of the clients.

## Symptom

Some opens below a moved directory failed while callers used both an old working directory and the new path.

## Cause

The directory had two nodes, and lookups through them in turn passed for moves.

## Fix

Locations are compared by their parent's inode, not its node. The directory also [keeps its node](K6-stale-parent-directory.md).

## Cost

None.

## Tests

`names/unknown_caller_opens_below_renamed_directory.py`.
