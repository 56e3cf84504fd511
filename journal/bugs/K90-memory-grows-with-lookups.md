# K90: a mount's memory grew with every file that it had looked up

## Found by

A model-run test of the mount.

## Symptom

After a scan of 200,000 files, a mount with a limit of 128 MiB held 224 MiB.

## Cause

It keeps a node until the kernel forgets the inode, which happens only when the host is short of memory.

## Fix

The nodes get an eighth of `mount_settings.memory`. Above that, the mount asks the kernel to prune half of them. An older kernel lacks that notification, so the mount remounts itself without a change, which drops all unused inodes and needs root. Invalidating names instead would detach mounts and break `getcwd`.

## Cost

An evicted file loses its cached pages.

## Tests

`mounts/memory_stays_within_cap.py` and `eviction_is_repeated_only_after_further_growth`.
