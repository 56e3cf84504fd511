# K407: the mount helper refused a foreign mount point, and nested memory limits were ignored

## Found by

A model-run audit.

## Symptom

`mount -t shinglefs` exited with 32 on a tmpfs, as it would on the trigger of `x-systemd.automount`. A unit's `MemoryMax=` or a Slurm job's limit did not lower the default memory.

## Cause

The helper compared device numbers only. The limit came from the root of the cgroup namespace, in version 2 only.

## Fix

The helper refuses, and waits for, a FUSE mount only, as `shinglefs mount` did. The limit is the lowest of the process's group and its ancestors, in either version.

## Tests

The `K407` scenario on tmpfs, and a unit test in `memory_limit.rs`. autofs was not run.
