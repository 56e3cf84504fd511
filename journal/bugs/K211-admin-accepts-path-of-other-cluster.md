# K211: admin commands accept a path of another cluster

## Found by

A model-run test of the admin commands.

## Symptom

On a host with mounts of two clusters, `quota set` and `trash restore` took a directory of one for its copy in the other, and changed the wrong filesystem.

## Cause

A path was identified by its inode number and access time, which can both be equal in copies that keep their times. Those of two roots differ.

## Fix

A mount answers the attribute `system.shinglefs.cluster` with its cluster's id, and the commands compare that too.

## Tests

The `K211` scenario.
