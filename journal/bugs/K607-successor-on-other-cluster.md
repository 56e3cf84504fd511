# K607: a successor continued descriptors on another cluster

## Found by

An independent test of worker replacement.

## Symptom

After `mount.toml` was changed to name another cluster, an upgrade succeeded. An open descriptor read and overwrote that cluster's file with the same inode number.

## Cause

Each worker reads the configuration again, and nothing recorded which cluster the inode ids belong to.

## Fix

The first unit of the records has the cluster id. It never changes, so a new worker can read it while the old one serves, and fails before the drain. Release 7321e86e ignores that word and leaves it 0. Its worker is asked through the cluster's extended attribute instead.

The supervisor's `ConnectionInfo` was no option: a supervisor keeps its binary, and so would never send the id.

## Cost

If a worker dies while the file names another cluster, six starts fail and the mount ends. A rollback to 7321e86e has no such check.

## Tests

`mounts/successor_refuses_other_cluster`.
